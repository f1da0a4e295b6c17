#include "node/choke.h"

#include <gtest/gtest.h>

#include "pair/lateness.h"

namespace hitless::node {
namespace {

class ChokedLink : public testing::Test {
 protected:
  static constexpr double kBestRate = 25e6;

  // Returns for how long the standby was kept.
  Duration Carry(double rate, Duration length) {
    constexpr Duration kTurn = 10ms;
    for (Duration passed{}; passed < length; passed += kTurn) {
      awake_ += kTurn;
      link_.carried_at_limit += static_cast<uint64_t>(rate * std::chrono::duration<double>(kTurn).count());
      choke_.Note(awake_, link_, holds_peers_back_, gating_);
      if (lateness_.IsTooMuch(awake_, {.is_choked = choke_.costs_the_standby()})) return passed;
    }
    return length;
  }

  AwakeTime awake_{1000s};
  pair::Config config_;
  pair::Lateness lateness_{config_, awake_};
  transport::Quality link_{.round_trip = 10ms, .first_capacity = kBestRate};
  Choke choke_;
  bool holds_peers_back_ = true;
  bool gating_ = true;
};

TEST_F(ChokedLink, CostsTheStandbyInTimeThoughANewConnectionHasMeasuredIt) {
  Carry(kBestRate, 1s);
  link_.first_capacity = kBestRate / 10;
  EXPECT_NEAR(Milliseconds(Carry(kBestRate / 10, 10s)), 2100, 200);
}

TEST_F(ChokedLink, IsNotOneThatTheLoadHasOutgrown) { EXPECT_EQ(Carry(0.8 * kBestRate, 1min), 1min); }

TEST_F(ChokedLink, IsNotOneThatTheMachinesAreTooBusyToFill) {
  link_.round_trip = 500us;
  EXPECT_EQ(Carry(kBestRate / 10, 1min), 1min);
}

TEST_F(ChokedLink, IsBorneWhileThePeersCatchUpInBetween) {
  for (int second = 0; second < 60; ++second, holds_peers_back_ = !holds_peers_back_)
    ASSERT_EQ(Carry(kBestRate / 10, holds_peers_back_ ? 1s : 2s), holds_peers_back_ ? 1s : 2s);
}

TEST_F(ChokedLink, HoldsNobodyBackUntilTheMateHasKeptUpAndThenHasItsTimeAgain) {
  Carry(kBestRate / 10, 10s);
  gating_ = false;
  EXPECT_EQ(Carry(kBestRate / 10, 1min), 1min);
  EXPECT_FALSE(choke_.is_borne());
  gating_ = true;
  EXPECT_EQ(Carry(kBestRate / 10, 1s), 1s);
  EXPECT_TRUE(choke_.is_borne());
}

}  // namespace
}  // namespace hitless::node
