#include "wal_fixture.h"

namespace hitless::node {
namespace {

class CutOffPrimary : public WalOnDisk {
 protected:
  CutOffPrimary() {
    pair.wal_always = true;
    pair.configure = [](pair::Config& config) { config.cold_start_after = pair::Config().cold_start_after; };
    pair.Form();
    tag = pair.Open(Side::kA).value();
    pair.Kill(Side::kB);
    pair.RunFor(1s);
    pair.without_arbiter = Side::kA;
  }
};

// No spool of its lineage is offered until it has handed its copy in, so whatever it takes will be delivered.
TEST_F(CutOffPrimary, TakesMessagesAndCallsForAnAbsentApplication) {
  pair.RunFor(1min);
  EXPECT_TRUE(IsSackedWithin(100ms));
  ++pair.peer_port;
  EXPECT_TRUE(pair.Open(Side::kA));
}

TEST_F(CutOffPrimary, DeliversTheMessagesThatItsMateHadToo) {
  pair.without_arbiter.reset();
  pair.Start(Side::kB);
  pair.RunFor(2s);
  ASSERT_TRUE(IsSackedWithin(100ms));
  pair.PowerOff(Side::kB);
  pair.RunFor(2s);
  pair.arbiter_away = true;
  pair.RunFor(1min);
  pair.Bid(Side::kA, {1}, 65536);
  pair.RunFor(1s);
  EXPECT_EQ(pair.messages_delivered, 2U);
}

TEST_F(CutOffPrimary, GoesOnServingAnApplicationThatItHears) {
  pair.RunFor(1min);
  pair.Greet(Side::kA, "echo");
  pair.RunFor(100ms);
  EXPECT_TRUE(IsSackedWithin(100ms));
}

TEST_F(CutOffPrimary, GoesOnBesideAMateThatHasNoArbiterEither) {
  pair.arbiter_away = true;
  pair.Start(Side::kB);
  pair.RunFor(20s);
  EXPECT_TRUE(IsSackedWithin(100ms));
}

}  // namespace
}  // namespace hitless::node
