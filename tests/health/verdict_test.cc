#include "health/verdict.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "health/giving_way.h"

namespace hitless::health {
namespace {

using pair::ApplicationSet;
using pair::kChecks;
using pair::Watch;
using Failures = std::vector<Check>;
using testing::ElementsAre;

// A is the primary.
Verdict Judged(const Failures& of_primary, const Failures& of_standby) {
  std::array<Findings, 2> findings;
  for (const Check check : of_primary) findings[0].Note(check, false);
  for (const Check check : of_standby) findings[1].Note(check, false);
  return Verdict({Side::kA, std::nullopt, findings});
}

TEST(Checks, PassCountsOnlyWithinItsAge) {
  std::array<Findings, 2> findings;
  findings[1].Note(Check::kRoute, true, 63s, 63s);
  EXPECT_TRUE(Verdict({Side::kA, std::nullopt, findings}).is_redundant());
  findings[1].Note(Check::kRoute, true, 64s, 63s);
  const Verdict verdict({Side::kA, std::nullopt, findings});
  EXPECT_FALSE(verdict.is_redundant());
  EXPECT_EQ(verdict.of(Side::kB)[Check::kRoute].result(), Result::kUntested);
  EXPECT_THAT(verdict.FlawNames(), ElementsAre("standby-route"));
}

TEST(Checks, OneThatOnlyALaterVersionKnowsCountsOnThisNodeToo) {
  std::array<Findings, 2> findings;
  findings[0].Note(Check::kDisk, true);
  findings[0].list().emplace_back(Result::kFailed, 0s, 0s);
  Bytes sent;
  Encoder{sent}(Verdict({Side::kA, std::nullopt, findings}).judgement());
  pair::Judgement received;
  Decoder{sent}(received);
  const Verdict repeated(received);
  EXPECT_FALSE(repeated.is_redundant());
  EXPECT_THAT(repeated.WhyUnprotected(), testing::HasSubstr("later version"));
}

TEST(Checks, SwitchoverNeedsAStandbyThatCouldCarryTheTraffic) {
  for (const Check check : {Check::kPeers, Check::kSomePeers, Check::kLightLoss, Check::kDisk, Check::kLimits}) {
    EXPECT_FALSE(Judged({}, {check}).AllowsSwitchover());
    EXPECT_TRUE(Judged({check}, {}).AllowsSwitchover());
  }
  EXPECT_TRUE(Judged({Check::kDisk}, {Check::kDisk, Check::kFence, Check::kUnsavedSpool}).AllowsSwitchover());
}

TEST(Checks, MachineMayStopOnlyIfItsMateLacksNothing) {
  for (const Check check : {Check::kDisk, Check::kFence, Check::kRoute, Check::kSomePeers}) {
    EXPECT_TRUE(Judged({check}, {}).AllowsStopping(Side::kA));
    EXPECT_FALSE(Judged({check}, {}).AllowsStopping(Side::kB));
    EXPECT_FALSE(Judged({}, {check}).AllowsStopping(Side::kA));
  }
  EXPECT_FALSE(Judged({}, {Check::kUnsavedSpool}).AllowsStopping(Side::kB));
  EXPECT_TRUE(Judged({}, {Check::kUnsavedSpool}).AllowsStopping(Side::kA));
  const Verdict alone({Side::kA, "the mate is catching up", {}});
  EXPECT_FALSE(alone.AllowsStopping(Side::kA));
  EXPECT_TRUE(alone.AllowsStopping(Side::kB));
}

class TheRole : public testing::Test {
 protected:
  bool Moves(const Failures& of_primary, const Failures& of_standby, bool adopts = false) {
    return GivingWay(watch_).IsDue(Judged(of_primary, of_standby), adopts, 0, 1);
  }
  // The cause is there all the time, and the role comes straight back.
  int MinutesToMove(Check check, ApplicationSet missed) {
    int minutes = 0;
    for (; !giving_way_.IsDue(Judged({check}, {}), true, /*heard=*/4, missed); ++minutes)
      watch_.Advance(watch_.now() + 1min);
    giving_way_.OnGaveWay();
    return minutes;
  }

  Watch watch_{Instant{1000s}, 1min};
  GivingWay giving_way_{watch_};
};

TEST_F(TheRole, MovesOnlyToAStandbyThatWouldLackLess) {
  EXPECT_TRUE(Moves({Check::kApplication}, {}));
  EXPECT_FALSE(Moves({Check::kApplication}, {Check::kListeners}));
  EXPECT_FALSE(Moves({Check::kApplication}, {Check::kPeers}));
  EXPECT_TRUE(Moves({Check::kPeers}, {Check::kApplication}));
  EXPECT_FALSE(Moves({Check::kPeers}, {Check::kPeers}));
}

TEST_F(TheRole, IsNotKeptOnABrokenPrimaryByAPeerThatIgnoresTheStandby) {
  for (const Check broken : {Check::kApplication, Check::kLoss}) {
    EXPECT_TRUE(Moves({broken}, {Check::kSomePeers}));
    EXPECT_FALSE(Moves({Check::kSomePeers}, {broken}, /*adopts=*/true));
  }
}

TEST_F(TheRole, MovesForSomePeersOnlyWithAdoption) {
  EXPECT_FALSE(Moves({Check::kSomePeers}, {}));
  EXPECT_TRUE(Moves({Check::kSomePeers}, {}, /*adopts=*/true));
  EXPECT_FALSE(Moves({Check::kSomePeers}, {Check::kSomePeers}, /*adopts=*/true));
}

TEST_F(TheRole, MovesForNothingElse) {
  EXPECT_FALSE(Moves({Check::kLightLoss, Check::kDisk, Check::kFence, Check::kAddress, Check::kRoute}, {}, true));
}

TEST_F(TheRole, WaitsTwiceAsLongForTheSameApplicationEachTimeAndNotForAnother) {
  for (const int minutes : {0, 1, 2, 4, 8, 16, 32, 64}) EXPECT_EQ(MinutesToMove(Check::kApplication, 1), minutes);
  EXPECT_EQ(MinutesToMove(Check::kApplication, 2), 0);
  EXPECT_EQ(MinutesToMove(Check::kApplication, 1), 128);
}

TEST_F(TheRole, WaitsTwiceAsLongForSomePeersEachTime) {
  for (const int minutes : {0, 10, 20, 40, 80, 160}) EXPECT_EQ(MinutesToMove(Check::kSomePeers, 0), minutes);
}

class AfterARepair : public testing::TestWithParam<Check> {
 protected:
  // Returns whether the role moves when the fault returns.
  bool MovesAfter(Duration time, bool is_repaired = true) {
    for (; time > 0s; time -= 500ms) {
      watch_.Advance(watch_.now() + 500ms);
      giving_way_.NoteRepairs(is_repaired ? Judged({}, {}) : Judged({}, {GetParam()}), is_repaired ? 0 : 1);
    }
    const bool moves = giving_way_.IsDue(Judged({GetParam()}, {}), true, /*heard=*/4, 1);
    giving_way_.NoteRepairs(Judged({GetParam()}, {}), 1);
    if (moves) giving_way_.OnGaveWay();
    return moves;
  }

  Watch watch_{Instant{1000s}, 1min};
  GivingWay giving_way_{watch_};
};
INSTANTIATE_TEST_SUITE_P(, AfterARepair, testing::Values(Check::kSomePeers, Check::kApplication));

TEST_P(AfterARepair, TheSameFaultMovesTheRoleAtOnceHoweverOftenItReturns) {
  EXPECT_TRUE(MovesAfter(0s));
  EXPECT_FALSE(MovesAfter(30s, /*is_repaired=*/false));
  EXPECT_TRUE(MovesAfter(2s));
  for (int fault = 0; fault < 30; ++fault) EXPECT_TRUE(MovesAfter(61s));
}

TEST_P(AfterARepair, ThatLastsAnHourTheRoleMovesAgainThoughItHadStopped) {
  for (int hour = 0; hour < 2; ++hour) {
    EXPECT_TRUE(MovesAfter(1h));
    for (int fault = 0; fault < 2; ++fault) MovesAfter(500ms);
    for (int fault = 0; fault < 2; ++fault) EXPECT_FALSE(MovesAfter(500ms));
  }
}

TEST_P(AfterARepair, ThatNeverLastsASecondTheRoleStopsMoving) {
  for (int fault = 0; fault < 5; ++fault) EXPECT_TRUE(MovesAfter(3s));
  for (int fault = 0; fault < 30; ++fault) EXPECT_FALSE(MovesAfter(500ms));
}

}  // namespace
}  // namespace hitless::health
