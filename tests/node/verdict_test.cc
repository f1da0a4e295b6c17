// A pair that says "protected" carries traffic, and would go on doing so on either machine alone.

#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

class Verdict : public testing::Test {
 protected:
  bool IsSacked(Side side) {
    const size_t before = pair.sacks;
    for (int i = 0; i < 2; ++i) {
      pair.FromPeer(side, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    }
    pair.RunFor(200ms);
    return pair.sacks > before;
  }
  void Restart(Side side) {
    pair.Kill(side);
    pair.RunFor(2s);
    pair.Start(side);
    pair.RunFor(3s);
  }
  void ResumeFromTheWalAndBeginToPair() {
    pair.Form();
    tag = pair.Open(Side::kA).value();
    pair.Kill(Side::kB);
    pair.RunFor(1s);
    pair.Kill(Side::kA);
    pair.Start(Side::kA);
    pair.RunFor(500ms);
    pair.Start(Side::kB);
  }
  void ExpectProtected(bool expected) {
    for (const Side side : kSides) {
      const Status status = pair.node(side).status();
      EXPECT_EQ(status.is_protected, expected) << status.why_unprotected;
    }
  }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
  uint32_t tsn = 0;
};

class ChangeOfTimers : public Verdict, public testing::WithParamInterface<std::pair<int, int>> {};
INSTANTIATE_TEST_SUITE_P(, ChangeOfTimers, testing::Values(std::pair(20, 100), std::pair(20, 400), std::pair(400, 20)));

TEST_P(ChangeOfTimers, KeepsTrafficAndTheStandbyAtEachStep) {
  const auto [before, after] = GetParam();
  pair.suspect_after = before * 1ms;
  pair.Form();
  tag = pair.Open(Side::kA).value();
  pair.suspect_after = after * 1ms;
  for (const Side side : {Side::kB, Side::kA}) {
    Restart(side);
    ASSERT_EQ(pair.node(side).role(), Role::kStandby);
    ASSERT_TRUE(IsSacked(Other(side)));
    ASSERT_EQ(pair.Switchover(Other(side)), std::nullopt);
    pair.RunFor(2s);
    ASSERT_TRUE(IsSacked(side));
    ASSERT_EQ(pair.node(Other(side)).role(), Role::kStandby);
  }
  EXPECT_LT(pair.node(Side::kA).status().suspects_after, after * 1ms + 10ms) << "the old timer does not linger";
}

TEST_F(Verdict, StandbyInFailsafeModeDoesNotSayProtected) {
  pair.Form();
  ExpectProtected(true);
  pair.arbiter_away = true;
  pair.RunFor(3s);
  pair.arbiter_away = false;
  pair.without_arbiter = Side::kA;
  pair.RunFor(10s);
  ExpectProtected(false);
}

TEST_F(Verdict, FullDiskIsAFlawUntilThereIsRoom) {
  pair.Form();
  pair.disk_full = true;
  pair.RunFor(1100ms);
  ExpectProtected(false);
  EXPECT_TRUE(pair.node(Side::kA).status().verdict.Fails(Side::kB, pair::Check::kDisk));
  EXPECT_TRUE(pair.node(Side::kB).status().verdict.Fails(Side::kA, pair::Check::kDisk));
  pair.disk_full = false;
  pair.RunFor(3s);
  ExpectProtected(true);
}

TEST_F(Verdict, ResumptionHoldsUpNoSwitchover) {
  ResumeFromTheWalAndBeginToPair();
  pair.RunFor(3s);
  ASSERT_TRUE(IsSacked(Side::kA));
  EXPECT_TRUE(pair.node(Side::kA).status().verdict.AllowsSwitchover());
  pair.RunFor(2s);
  ExpectProtected(true);
}

TEST_F(Verdict, DiskThatHangsIsAFlaw) {
  pair.Form();
  pair.disk_hangs = true;
  pair.RunFor(3100ms);
  ExpectProtected(false);
}

class VerdictOnDisk : public Verdict {
 protected:
  void FormWithBadDiskOnA() {
    pair.wal_always = true;
    pair.sound_disk = Side::kB;
    pair.Form();
    tag = pair.Open(Side::kA).value();
    pair.RunFor(2s);
    ExpectProtected(true);
  }
  void RunUnderLoad(Duration duration, std::optional<bool> is_protected = std::nullopt) {
    for (; duration > 0s && !HasFailure(); duration -= 20ms) {
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
      pair.RunFor(20ms);
      if (is_protected) ExpectProtected(*is_protected);
    }
  }
  // Too slow for the load, but not for the self-test.
  void SlowDown() {
    pair.sound_disk = Side::kA;
    pair.sound_sync_takes = 150ms;
    RunUnderLoad(3s);
    ASSERT_FALSE(pair.node(Side::kA).status().disk_unfit);
  }
};

TEST_F(VerdictOnDisk, ThatStaysTooSlowIsAFlawThroughoutAndMovesNoRole) {
  FormWithBadDiskOnA();
  SlowDown();
  RunUnderLoad(8s, false);
  for (const Side side : kSides) EXPECT_TRUE(pair.node(side).status().verdict.Fails(Side::kA, pair::Check::kDisk));
  EXPECT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
  pair.sound_sync_takes = 1ms;
  RunUnderLoad(10s);
  ExpectProtected(true);
}

TEST_F(VerdictOnDisk, ThatStaysTooSlowAllowsASwitchoverAndIsAFlawOfTheStandby) {
  FormWithBadDiskOnA();
  SlowDown();
  ExpectProtected(false);
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(2s);
  EXPECT_TRUE(IsSacked(Side::kB));
  ExpectProtected(false);
}

TEST_F(VerdictOnDisk, ThatFreezesOnceIsAFlawOnlyForAWhile) {
  FormWithBadDiskOnA();
  pair.disk_hangs = true;
  RunUnderLoad(800ms);
  ExpectProtected(false);
  pair.disk_hangs = false;
  RunUnderLoad(6500ms);
  RunUnderLoad(3s, true);
}

TEST_F(VerdictOnDisk, ThatStaysTooSlowIsAFlawWithinASecond) {
  FormWithBadDiskOnA();
  pair.sync_takes = 150ms;
  RunUnderLoad(1s);
  ExpectProtected(false);
}

TEST_F(VerdictOnDisk, OfTheStandbyThatFreezesEveryFewSecondsIsAFlawThroughout) {
  FormWithBadDiskOnA();
  pair.sound_disk = Side::kA;
  for (int freeze = 0; freeze < 3; ++freeze) {
    pair.disk_hangs = true;
    RunUnderLoad(800ms);
    pair.disk_hangs = false;
    RunUnderLoad(4s, false);
  }
  EXPECT_TRUE(pair.node(Side::kA).status().verdict.Fails(Side::kB, pair::Check::kDisk));
}

TEST_F(VerdictOnDisk, ThatHiccupsForLessThanThePeersBearIsNoFlaw) {
  FormWithBadDiskOnA();
  for (int hiccup = 0; hiccup < 3; ++hiccup) {
    pair.disk_hangs = true;
    RunUnderLoad(160ms, true);
    pair.disk_hangs = false;
    RunUnderLoad(1500ms, true);
  }
}

TEST_F(VerdictOnDisk, ThatIsOptionalIsNoFlawIfItWouldBeGivenUp) {
  pair.configure = [](pair::Config& config) { config.wal_optional = true; };
  FormWithBadDiskOnA();
  pair.sync_takes = 600ms;
  RunUnderLoad(5s, true);
  pair.disk_hangs = true;
  RunUnderLoad(3s, true);
}

TEST_F(VerdictOnDisk, ThatIsOptionalIsAFlawIfALonePrimaryWouldWaitForIt) {
  pair.configure = [](pair::Config& config) { config.wal_optional = true; };
  FormWithBadDiskOnA();
  SlowDown();
  RunUnderLoad(3s, false);
}

TEST_F(VerdictOnDisk, PairAtRestStaysProtectedAndWritesItsRecordOnlyForANewMark) {
  FormWithBadDiskOnA();
  const pair::Record before = pair.arbiter().record.value();
  pair.RunFor(20s);
  ExpectProtected(true);
  EXPECT_EQ(pair.arbiter().record.value().sequence, before.sequence);
  RunUnderLoad(100ms);
  EXPECT_GT(pair.arbiter().record.value().wal.position, before.wal.position);
}

TEST_F(Verdict, NamesTheFlawsWhateverElseIsWrong) {
  pair.Form();
  pair.disk_full = pair.arbiter_away = true;
  pair.RunFor(3s);
  const auto expect_both = [&](Side side, const char* other_trouble) {
    const Status status = pair.node(side).status();
    EXPECT_TRUE(status.verdict.Fails(Side::kA, pair::Check::kDisk));
    for (const char* words : {other_trouble, "the primary's disk"}) {
      EXPECT_NE(status.why_unprotected.find(words), std::string::npos) << status.why_unprotected;
    }
  };
  for (const Side side : kSides) expect_both(side, "arbiter");
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  expect_both(Side::kA, "silent");
}

}  // namespace
}  // namespace hitless::node
