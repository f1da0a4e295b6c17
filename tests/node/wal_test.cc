#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

class WalOnDisk : public ::testing::Test {
 protected:
  bool IsSackedWithin(Duration limit) {
    const size_t before = pair.sacks;
    for (int i = 0; i < 2; ++i) {
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    }
    pair.RunFor(limit);
    return pair.sacks > before;
  }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
  uint32_t tsn = 0;
};

// Segment numbers only grow, also over restarts. The rated load uses one every few seconds.
TEST_F(WalOnDisk, ConfirmsWhateverNumberItsSegmentsHaveReached) {
  pair.wal(Side::kA)[uint64_t{1} << 48] = {};  // An empty segment, as a standby leaves one.
  pair.Form();
  tag = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  pair.Kill(Side::kB);
  ASSERT_TRUE(IsSackedWithin(1s));
  pair.Kill(Side::kA);
  pair.Start(Side::kA);
  pair.RunFor(1s);
  EXPECT_TRUE(IsSackedWithin(1s));
}

class WalBesideItsStandby : public WalOnDisk {
 protected:
  WalBesideItsStandby() {
    pair.wal_always = true;
    pair.Form();
    tag = pair.Open(Side::kA).value();
    pair.RunFor(100ms);
  }
};

TEST_F(WalBesideItsStandby, ThatHangsIsGivenUpAndThatIsReported) {
  pair.disk_hangs = true;
  EXPECT_TRUE(IsSackedWithin(500ms));
  EXPECT_TRUE(pair.node(Side::kA).status().wal_given_up);
  EXPECT_EQ(pair.node(Side::kA).counters().wal_give_ups, 1u);
}

TEST_F(WalBesideItsStandby, IsSoonBackAfterEachOfManyHiccupsThatAreFarApart) {
  for (int hiccup = 0; hiccup < 3; ++hiccup) {
    pair.disk_hangs = true;
    ASSERT_TRUE(IsSackedWithin(500ms));
    pair.disk_hangs = false;
    pair.RunFor(600ms);
    ASSERT_EQ(pair.node(Side::kA).status().wal, WalState::kComplete);
    pair.RunFor(61s);
  }
}

}  // namespace
}  // namespace hitless::node
