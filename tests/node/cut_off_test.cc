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

TEST_F(CutOffPrimary, TakesMessagesForAnAbsentApplicationOnlyWhileNobodyCanHaveGivenItUp) {
  pair.RunFor(12s);
  EXPECT_TRUE(IsSackedWithin(100ms));
  pair.RunFor(1500ms);
  pair.Greet(Side::kA, "other");
  EXPECT_FALSE(IsSackedWithin(1s));
  ++pair.peer_port;
  EXPECT_FALSE(pair.Open(Side::kA));
  --pair.peer_port;

  pair.without_arbiter.reset();
  pair.RunFor(2s);
  EXPECT_TRUE(IsSackedWithin(100ms));
}

TEST_F(CutOffPrimary, TakesNoneAsItWakesFromALongPause) {
  pair.PauseBoth(20s);
  EXPECT_FALSE(IsSackedWithin(1s));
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
