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

}  // namespace
}  // namespace hitless::node
