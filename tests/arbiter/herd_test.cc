// Whatever makes a whole fleet log in at once must pass by itself. etcd checks passwords at its default cost here.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <deque>

#include "host/system/clock.h"
#include "servers.h"

namespace hitless::host::arbiter {
namespace {

// Fifty pairs for each of etcd's cores, as the guide sizes it.
constexpr size_t kGatewaysPerCore = 100;
constexpr Duration kFleetRecoversWithin = 45s;

// Each gateway reads once a second, as a node does, and again whether or not it has had an answer.
class Herd : public testing::Test {
 protected:
  explicit Herd(bool tls = false) : has_tls_(tls) {}

  void SetUp() override {
    etcd_.ConfineToOneCore();
    etcd_.Start();
    // A token from late in the log, which a restored cluster will not soon reach.
    const auto writer = Must(Connect(etcd_.ConfigFor("pair")));
    pair::Reading reading = Must(writer->Read());
    for (uint32_t epoch = 1; epoch <= 500; ++epoch) reading = Must(TrySwap(*writer, reading, RecordOfEpoch(epoch)));
    etcd_.Run(fmt::format("{0} user add root:root; {0} auth enable", etcd_.Etcdctl()));
  }

  void StartGateways(size_t count, const std::string& password = "root") {
    Config config = etcd_.ConfigFor("pair");
    config.user = "root";
    config.password = password;
    while (count-- > 0) gateways_.emplace_back().arbiter = Must(Connect(config));
  }

  // Returns as soon as each has had an answer to a read that it made since this call.
  bool AllAreAnsweredWithin(Duration limit) {
    const Instant since = Now();
    const auto is_answered = [&](const Gateway& each) { return each.answered_read_of.load() >= since; };
    for (size_t turn = 0; !std::ranges::all_of(gateways_, is_answered); ++turn) {
      if (Now() > since + limit) return false;
      Gateway& gateway = gateways_[turn % gateways_.size()];
      gateway.arbiter->Ask({}, [&gateway, asked_at = Now()](const absl::StatusOr<pair::Reading>& reading) {
        if (reading.ok()) gateway.answered_read_of = std::max(gateway.answered_read_of.load(), asked_at);
      });
      std::this_thread::sleep_for(Duration(1s) / gateways_.size());
    }
    return true;
  }

  struct Gateway {
    std::atomic<Instant> answered_read_of = kLongAgo;
    std::unique_ptr<Arbiter> arbiter;
  };

  const bool has_tls_;
  Etcd etcd_{3, has_tls_, "--heartbeat-interval 10 --election-timeout 150 --pre-vote"};  // the guide's timers
  std::deque<Gateway> gateways_;
};

TEST_F(Herd, FleetLogsInAfterAColdStartAndAfterARestore) {
  StartGateways(kGatewaysPerCore);
  ASSERT_TRUE(AllAreAnsweredWithin(kFleetRecoversWithin));
  etcd_.RestoreFromCopy();
  EXPECT_TRUE(AllAreAnsweredWithin(kFleetRecoversWithin));
}

struct HerdOverTls : Herd {
  HerdOverTls() : Herd(/*tls=*/true) {}
};

// Twice the guide's fleet. It takes minutes, and needs four cores to itself.
TEST_F(HerdOverTls, DISABLED_HalfOfTheFleetAndAMemberComeBackAtOnce) {
  while (gateways_.size() < 2 * kGatewaysPerCore) {
    StartGateways(20);
    ASSERT_TRUE(AllAreAnsweredWithin(kFleetRecoversWithin));
  }
  etcd_.KillMember(0);
  gateways_.resize(kGatewaysPerCore);
  ASSERT_TRUE(AllAreAnsweredWithin(kFleetRecoversWithin));
  etcd_.StartMember(0);
  StartGateways(kGatewaysPerCore);
  EXPECT_TRUE(AllAreAnsweredWithin(kFleetRecoversWithin));
}

TEST_F(Herd, OutageMakesNobodyLogIn) {
  StartGateways(5);
  ASSERT_TRUE(AllAreAnsweredWithin(kFleetRecoversWithin));
  const uint64_t before = etcd_.CountLogins();
  for (size_t member = 0; member < 3; ++member) etcd_.Signal(member, SIGSTOP);
  ASSERT_FALSE(AllAreAnsweredWithin(7s));
  for (size_t member = 0; member < 3; ++member) etcd_.Signal(member, SIGCONT);
  ASSERT_TRUE(AllAreAnsweredWithin(kFleetRecoversWithin));
  EXPECT_EQ(etcd_.CountLogins(), before);
}

TEST_F(Herd, WrongPasswordIsTriedEverMoreRarelyAndSaysWhatIsWrong) {
  StartGateways(1, "guess");
  const uint64_t before = etcd_.CountLogins();
  absl::Status status;
  for (const Instant end = Now() + 4s; Now() < end; std::this_thread::sleep_for(50ms))
    status = gateways_.front().arbiter->Read().status();
  EXPECT_NE(status.message().find("invalid user ID or password"), std::string::npos) << status;
  EXPECT_LE(etcd_.CountLogins() - before, 8);
}

}  // namespace
}  // namespace hitless::host::arbiter
