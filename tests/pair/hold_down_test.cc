#include "pair/hold_down.h"

#include <gtest/gtest.h>

namespace hitless::pair {
namespace {

class StandbysAddress : public testing::Test {
 protected:
  StandbysAddress() { hold_down_.Begin(/*mate_gave_way=*/false); }

  // Returns how long the address stays where it is, up to two minutes.
  Duration Stays() {
    const bool withheld = hold_down_.withholds();
    const Instant began = now_;
    while (hold_down_.withholds() == withheld && now_ < began + kForGood) Step();
    return now_ - began;
  }
  void Step() {
    watch_.Advance(now_ += 1ms);
    hold_down_.Step(on_segment_, standby_, needs_mate_, does_better_);
  }
  void MissSomePeers() {
    standby_.reach = Reach::kAnswered;
    Step();
    standby_.misses_peers = true;
    Step();
  }

  static constexpr Duration kForGood = 2min;
  Instant now_{1s};
  Watch watch_{now_, 4ms};
  Config config_;
  HoldDown hold_down_{config_, watch_};
  PeerReach standby_;
  bool on_segment_ = true;
  bool needs_mate_ = false;
  bool does_better_ = true;
};

TEST_F(StandbysAddress, IsAdoptedWhileItMissesPeersAndLentForATrialEveryFewSeconds) {
  MissSomePeers();
  for (int trial = 0; trial < 8; ++trial) {
    ASSERT_TRUE(hold_down_.withholds());
    EXPECT_EQ(Stays(), 3500ms);
    EXPECT_EQ(Stays(), 400ms);
  }
  Stays();
  standby_.misses_peers = false;
  EXPECT_EQ(Stays(), kForGood);
  EXPECT_FALSE(hold_down_.withholds());
}

TEST_F(StandbysAddress, StaysAwayFromAMateThatHasGivenWayThoughThisNodeHadYetToBlameIt) {
  standby_.reach = Reach::kAnswered;
  hold_down_.Begin(/*mate_gave_way=*/true);
  EXPECT_EQ(Stays(), 3500ms);
  EXPECT_EQ(Stays(), kForGood);
}

// A peer with RFC 9260's timers would time out a second time, after which it waits 4 s.
TEST_F(StandbysAddress, IsLentToAPortThatStillLosesPacketsForLessThanThePeersTimeout) {
  standby_.half_works = true;
  MissSomePeers();
  if (!hold_down_.withholds()) Stays();
  Stays();
  const Instant lent_at = now_;
  for (int step = 1; !hold_down_.withholds(); ++step) {
    if (step % 60 == 0) ++standby_.lost;  // two probes in five
    Step();
  }
  EXPECT_LT(now_ - lent_at, 500ms);
}

TEST_F(StandbysAddress, StaysWhileAPeerMayOnlyHaveForgottenItsAssociation) {
  standby_.half_works = true;
  MissSomePeers();
  if (!hold_down_.withholds()) Stays();
  Stays();
  const Instant lent_at = now_;
  while (!hold_down_.withholds()) {
    ++standby_.failed_paths;
    ++standby_.lost;
    Step();
  }
  EXPECT_GE(now_ - lent_at, 300ms);
  EXPECT_LT(now_ - lent_at, 500ms);
}

// The verdict comes just after the peer's first timeout, and the trial just as its second is due.
TEST_F(StandbysAddress, IsNotLentAgainWhileAMissedPeerMayStillBeBackingOff) {
  MissSomePeers();
  EXPECT_GT(Stays(), 3s);
}

TEST_F(StandbysAddress, StaysForAWholeTrialThoughAnOldVerdictFollowsAGoodOne) {
  MissSomePeers();
  Stays();
  standby_.misses_peers = false;
  MissSomePeers();
  EXPECT_EQ(Stays() + 2ms, 400ms);
}

TEST_F(StandbysAddress, IsGivenTheTimeThatItTakesToMove) {
  config_.address_move = 5s;
  standby_.reach = Reach::kCutOff;
  EXPECT_EQ(Stays(), 5400ms);
  EXPECT_EQ(Stays(), 25s);
  EXPECT_EQ(Stays(), 5400ms);
}

TEST_F(StandbysAddress, GoesBackAtOnceToAStandbyThatThePrimaryNeeds) {
  MissSomePeers();
  needs_mate_ = true;
  EXPECT_EQ(Stays(), 1ms);
  EXPECT_EQ(Stays(), kForGood);
}

TEST_F(StandbysAddress, GoesBackOnceThePeersThatItMissesAreDeadAndUntilTheyReturn) {
  MissSomePeers();
  does_better_ = false;
  EXPECT_EQ(Stays(), 1500ms);
  EXPECT_EQ(Stays(), kForGood);
  does_better_ = true;
  EXPECT_EQ(Stays(), 1ms);
}

TEST_F(StandbysAddress, DoesNotWaitLongerEachTimeThatThePeersWhichItMissesComeAndGo) {
  MissSomePeers();
  for (int outage = 0; outage < 4; ++outage) {
    does_better_ = false;
    standby_.reach = Reach::kUntested;  // It cannot probe without its address.
    Stays();
    standby_.reach = Reach::kAnswered;
    for (int step = 0; step < 1000; ++step) Step();
    does_better_ = true;
    Stays();
  }
  ASSERT_TRUE(hold_down_.withholds());
  EXPECT_EQ(Stays(), 3500ms);
}

TEST_F(StandbysAddress, DoesNotGoBackToAPortThatLosesPacketsBecauseAPeerHasDied) {
  standby_.half_works = true;
  MissSomePeers();
  if (!hold_down_.withholds()) Stays();
  does_better_ = false;
  EXPECT_GT(Stays(), 3s);
}

TEST_F(StandbysAddress, StaysOnTrialUntilAPeerThatIgnoresItIsThereToClearItsPort) {
  standby_ = {.half_works = true, .may_be_ignored = true};
  EXPECT_EQ(Stays(), kForGood);
  EXPECT_FALSE(hold_down_.withholds());
}

TEST_F(StandbysAddress, IsNotHeldDownAfterTheWholeSegmentWasLost) {
  MissSomePeers();
  standby_.reach = Reach::kCutOff;
  on_segment_ = false;
  EXPECT_LT(Stays(), 200ms);
  on_segment_ = true;
  for (int step = 0; step < 600; ++step) Step();
  EXPECT_FALSE(hold_down_.withholds());
  standby_ = {.reach = Reach::kAnswered};
  EXPECT_EQ(Stays(), kForGood);
}

TEST_F(StandbysAddress, IsAdoptedFromANewStandbyThatHearsTheSegmentButNoPeer) {
  standby_.reach = Reach::kCutOff;
  EXPECT_EQ(Stays(), 700ms);
}

}  // namespace
}  // namespace hitless::pair
