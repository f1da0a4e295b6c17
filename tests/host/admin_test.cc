#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <httplib.h>

#include <thread>

#include "host/admin/client.h"
#include "host/admin/request.h"
#include "host/admin/seal.h"
#include "host/admin/server.h"
#include "host/authenticator.h"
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
    server_.AddCommand("/mailbox/echo", [](const AdminRequest& request) { return AdminReply{.body = request.body}; });
    server_.AddCommand("/refuse", [](const AdminRequest&) { return AdminReply::Error(409, "not now"); });
    EXPECT_EQ(server_.Start(config_), absl::OkStatus());
  }

  AdminClient Remote(const Key& key) {
    Config config = config_;
    config.key = key;
    return AdminClient::Remote(config, config.self());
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

TEST_F(AdminTest, CommandThatCarriesMessagesCrossesTheNetworkOnlySealed) {
  EXPECT_EQ(Remote(config_.key).Command("/mailbox/echo", "secret").value(), "secret");
  EXPECT_EQ(AdminClient::Local(config_).Command("/mailbox/echo", "secret").value(), "secret");
  const auto post = [&](const std::string& body) {
    const std::string challenge = Remote(config_.key).Query("/challenge").value();
    const httplib::Headers signature = {
        {kSignatureHeader, *SignCommand(config_.key, challenge, "/mailbox/echo", body)}};
    httplib::Client client(config_.self().management.ToString(), config_.ports.admin);
    return client.Post("/mailbox/echo", signature, body, "application/json").value();
  };
  EXPECT_EQ(post("secret").status, 400);
  const httplib::Response answer = post(absl::Base64Escape(Seal(AdminKey(config_.key).ForSealing(), {}, "secret")));
  EXPECT_EQ(answer.status, 200);
  EXPECT_EQ(answer.body.find("secret"), std::string::npos);
}

TEST_F(AdminTest, PeerOnASharedInterfaceCannotReadTheStatus) {
  Config config = ConfigOf(Side::kB);
  config.node.sctp.peers = {{.name = "switch", .addresses = {*IpNetwork::Parse("127.0.0.1")}}};
  AdminServer server(config.key, log_);
  server.AddQuery("/status", [](const AdminRequest&) { return AdminReply{}; });
  ASSERT_EQ(server.Start(config), absl::OkStatus());
  EXPECT_FALSE(AdminClient::Remote(config, config.self()).Query("/status").ok());
}

TEST_F(AdminTest, MonitorsAloneReadOnceTheyAreNamedThoughOneIsAPeer) {
  const auto is_answered = [&](const Config& reloaded) {
    server_.SetReaders(reloaded);
    return Remote(config_.key).Query("/echo?word=hi").ok();
  };
  const IpNetwork caller = *IpNetwork::Parse("127.0.0.1");
  Config config = config_;
  config.node.sctp.listeners = {{.allow = {*IpNetwork::Parse("127.0.0.0/8")}}};
  EXPECT_TRUE(is_answered(config));
  config.node.sctp.dials = {{.addresses = {caller.address}}};
  EXPECT_FALSE(is_answered(config));
  config.monitors = {caller};
  EXPECT_TRUE(is_answered(config));
  config = config_;
  config.monitors = {*IpNetwork::Parse("203.0.113.0/24")};
  EXPECT_FALSE(is_answered(config));
  EXPECT_TRUE(Readers(config).Include(config.mate().management, /*may_be_peer=*/true));
}

TEST_F(AdminTest, PeerThatNoSettingNamesCannotReadTheStatusOnASharedInterface) {
  Config config = config_;
  config.node.sctp.listeners = {{.port = 2905}};
  EXPECT_FALSE(Readers(config).Include(*IpAddress::Parse("192.0.2.100"), /*may_be_peer=*/true));
}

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
    EXPECT_EQ(ScreenedRequest::Of("GET /echo HTTP/1.1\r\n" + head + "\r\n\r\n").state,
              ScreenedRequest::State::kRefused);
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

// Someone without the key answers on the mate's admin port, and passes what it is given on to our server.
class ImpostorTest : public AdminTest {
 protected:
  ImpostorTest() {
    impostor_.Get("/challenge", [this](const httplib::Request&, httplib::Response& response) {
      response.set_content(Remote({}).Query("/challenge").value() + added_to_challenge_, "text/plain");
    });
    impostor_.Post(".*", [this](const httplib::Request& request, httplib::Response& response) {
      const std::string body =
          added_to_challenge_.empty() ? request.body : fmt::format("{{}}\n{}\n{}", request.path, request.body);
      httplib::Client(config_.self().management.ToString(), config_.ports.admin)
          .Post("/count", {{kSignatureHeader, request.get_header_value(kSignatureHeader)}}, body, "application/json");
      response.status = 401;
    });
    impostor_.set_socket_options([](int socket) {  // An earlier test may have left connections in TIME_WAIT there.
      const int on = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    });
    EXPECT_TRUE(impostor_.bind_to_port(config_.mate().management.ToString(), config_.ports.admin));
    thread_ = std::jthread([this] { impostor_.listen_after_bind(); });
    while (!impostor_.is_running()) std::this_thread::yield();
  }
  ~ImpostorTest() override { impostor_.stop(); }

  // A client that means our server, but whose way there leads through the impostor.
  AdminClient Intercepted() {
    Machine machine = config_.self();
    machine.management = config_.mate().management;
    return AdminClient::Remote(config_, machine);
  }

  std::string added_to_challenge_;
  httplib::Server impostor_;
  std::jthread thread_;
};

TEST_F(ImpostorTest, ChallengeCannotCarryACommandOfItsOwn) {
  added_to_challenge_ = "\n/count\n{}";
  EXPECT_FALSE(Intercepted().Command("/refuse").ok());
  EXPECT_EQ(count_, 0);
}

TEST_F(ImpostorTest, CommandCannotBeMovedToTheOtherMachine) {
  EXPECT_FALSE(AdminClient::Remote(config_, config_.mate()).Command("/count").ok());
  EXPECT_EQ(count_, 0);
}

TEST_F(ImpostorTest, CommandThatIsSaidToBeRefusedIsNotSignedAgain) {
  EXPECT_FALSE(Intercepted().Command("/count").ok());
  EXPECT_EQ(count_, 1);
}

// It signed whatever it was given as a challenge.
std::string SignAsFirstVersion(std::string_view challenge, std::string_view path, std::string_view body) {
  const std::string message = fmt::format("{}\n{}\n{}", challenge, path, body);
  return fmt::format("{:02x}", fmt::join(Authenticator(Key{}.Derive("admin")).Sign(AsBytes(message)), ""));
}

TEST(ChallengerTest, FormOfTheFirstVersionIsNeitherAdmittedNorSigned) {
  Challenger challenger(Key{});
  const Instant now;
  EXPECT_FALSE(challenger.Admit(now, SignAsFirstVersion(challenger.Current(now), "/drain", "{}"), "/drain", "{}"));
  const std::string tricked = SignAsFirstVersion(challenger.Current(now) + "\n/block\n{}", "/settings", "{}");
  EXPECT_FALSE(challenger.Admit(now, tricked, "/block", "{}\n/settings\n{}"));
  EXPECT_EQ(SignCommand({}, challenger.Current(now).substr(0, 32), "/drain", "{}", "pair/a"), std::nullopt);
}

TEST(ChallengerTest, CommandsThatCrossDoNotUseUpEachOthersChallenge) {
  Challenger challenger(Key{});
  const Instant now;
  const std::string first = *SignCommand({}, challenger.Current(now), "/drain", "{}");
  const std::string second = *SignCommand({}, challenger.Current(now + 10s), "/drain", "{}");
  challenger.Current(now + 11s);
  EXPECT_TRUE(challenger.Admit(now + 11s, second, "/drain", "{}"));
  EXPECT_TRUE(challenger.Admit(now + 11s, first, "/drain", "{}"));
}

TEST(ChallengerTest, SignatureIsGoodOnceBrieflyAndForItsOwnCommand) {
  const Key key;
  Challenger challenger(key);
  const Instant now;
  const std::string signature = *SignCommand(key, challenger.Current(now), "/drain", "{}");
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
