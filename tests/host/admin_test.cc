#include "host/admin/client.h"
#include "host/admin/request.h"
#include "host/admin/server.h"
#include "host/system/socket.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

class AdminTest : public LoopbackPair {
 protected:
  AdminTest() {
    server_.AddQuery("/echo", [](const AdminRequest& request) {
      return AdminReply{.body = request.parameters.find("word")->second};
    });
    server_.AddQuery("/large", [](const AdminRequest&) { return AdminReply{.body = std::string(8 * kMiB, 'x')}; });
    server_.AddCommand("/count", [this](const AdminRequest&) { return AdminReply{.body = std::to_string(++count_)}; });
    server_.AddCommand("/refuse", [](const AdminRequest&) { return AdminReply::Error(409, "not now"); });
    EXPECT_EQ(server_.Start(config_), absl::OkStatus());
  }

  AdminClient Remote(const Key& key) {
    return AdminClient::Remote(config_.self().management, config_.ports.admin, key);
  }

  FileDescriptor Begin(std::string_view request) {
    FileDescriptor stranger(socket(AF_INET, SOCK_STREAM, 0));
    const SocketAddress server(config_.self().management, config_.ports.admin);
    EXPECT_EQ(connect(stranger.get(), server.raw(), server.size()), 0);
    EXPECT_TRUE(GoOn(stranger, request));
    return stranger;
  }
  static bool GoOn(const FileDescriptor& stranger, std::string_view more) {
    return send(stranger.get(), more.data(), more.size(), MSG_NOSIGNAL) > 0;
  }

  const Config config_ = ConfigOf(Side::kA);
  std::atomic<int> count_ = 0;
  AdminServer server_{config_.key, log_};
};

TEST_F(AdminTest, QueriesNeedNoKey) { EXPECT_EQ(Remote(Key{{1}}).Query("/echo?word=hi").value(), "hi"); }

TEST_F(AdminTest, CommandsRunOnlyWithThePairsKey) {
  EXPECT_TRUE(absl::IsFailedPrecondition(Remote(Key{{1}}).Command("/count").status()));
  EXPECT_EQ(Remote(config_.key).Command("/count").value(), "1");
  EXPECT_EQ(AdminClient::Local(config_).Command("/count").value(), "2");
}

TEST_F(AdminTest, RefusalCarriesItsReason) {
  EXPECT_EQ(AdminClient::Local(config_).Command("/refuse").status(), absl::FailedPreconditionError("not now"));
}

TEST_F(AdminTest, EndlessRequestIsCutOff) {
  const FileDescriptor stranger = Begin("GET /");
  const std::string more(kMiB, 'a');
  int mebibytes = 0;
  while (mebibytes < 64 && GoOn(stranger, more)) ++mebibytes;
  EXPECT_LT(mebibytes, 64);
}

TEST_F(AdminTest, TrickledRequestIsCutOff) {
  const FileDescriptor stranger = Begin("GET /");
  EXPECT_TRUE(RunUntil([&] { return !GoOn(stranger, "a"); }));
}

TEST_F(AdminTest, RequestThatWouldBeAmplifiedIsRefused) {
  for (const std::string header : {"Content-Encoding: gzip", "Range: bytes=0-,0-"}) {
    const FileDescriptor stranger = Begin("GET /echo?word=hi HTTP/1.1\r\n" + header + "\r\n\r\n");
    std::string reply(12, ' ');
    recv(stranger.get(), reply.data(), reply.size(), MSG_WAITALL);
    EXPECT_EQ(reply, "HTTP/1.1 400");
  }
}

TEST_F(AdminTest, LibraryNeverSeesAHeaderThatItWouldRecurseOn) {
  std::string ranges = "bytes=-";
  while (ranges.size() < 8000) ranges += ",-";
  for (const std::string& head : {"Range: " + ranges, "rAnGe:" + ranges, "Hitless-Signature: x\nRange: " + ranges}) {
    EXPECT_EQ(ScreenedRequest::Of("GET /echo HTTP/1.1\r\n" + head + "\r\n\r\n").verdict,
              ScreenedRequest::Verdict::kRefused);
  }
  EXPECT_EQ(
      ScreenedRequest::Of("POST /a HTTP/1.1\r\nX: y\nRange: " + ranges + "\r\ncontent-length: 2\r\n\r\n{}more").text,
      "POST /a HTTP/1.1\r\nHitless-Signature:\r\nContent-Length: 2\r\n\r\n{}");
}

TEST_F(AdminTest, IdleCallersAndThoseWhoDoNotReadHoldUpNobody) {
  std::vector<FileDescriptor> strangers;
  for (int count = 0; count < 8; ++count) strangers.push_back(Begin("GET /large HTTP/1.1\r\n\r\n"));
  for (int count = 0; count < 300; ++count) strangers.push_back(Begin("G"));
  EXPECT_EQ(Remote(config_.key).Command("/count").value(), "1");
}

TEST(ChallengerTest, SignatureIsGoodOnceBrieflyAndForItsOwnCommand) {
  const Key key;
  Challenger challenger(key);
  const Instant now;
  const std::string signature = SignCommand(key, challenger.Current(now), "/drain", "{}");
  EXPECT_FALSE(challenger.Admit(now, signature, "/switchover", "{}"));
  EXPECT_FALSE(challenger.Admit(now, signature, "/drain", "{ }"));
  EXPECT_FALSE(challenger.Admit(now + 1min, signature, "/drain", "{}"));
  EXPECT_TRUE(challenger.Admit(now, signature, "/drain", "{}"));
  EXPECT_FALSE(challenger.Admit(now, signature, "/drain", "{}"));
  challenger.Current(now);
  EXPECT_FALSE(challenger.Admit(now, signature, "/drain", "{}"));
}

}  // namespace
}  // namespace hitless::host
