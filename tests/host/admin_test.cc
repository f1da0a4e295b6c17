#include "host/admin/client.h"
#include "host/admin/server.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

class AdminTest : public LoopbackPair {
 protected:
  AdminTest() {
    server_.AddQuery("/echo", [](const AdminRequest& request) {
      return AdminReply{.body = request.parameters.find("word")->second};
    });
    server_.AddCommand("/count", [this](const AdminRequest&) { return AdminReply{.body = std::to_string(++count_)}; });
    server_.AddCommand("/refuse", [](const AdminRequest&) { return AdminReply::Error(409, "not now"); });
    EXPECT_EQ(server_.Start(config_), absl::OkStatus());
  }

  AdminClient Remote(const Key& key) {
    return AdminClient::Remote(config_.self().management, config_.ports.admin, key);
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
