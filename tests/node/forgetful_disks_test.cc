// Both machines lose power, and both disks forget the last moment.
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

TEST_F(TwoDisks, ThatWereBothPutBackAreNotResumedAfterAPowerCut) {
  pair.RunFor(2s);
  const std::array earlier = {pair.wal(Side::kA), pair.wal(Side::kB)};
  pair.arbiter_away = true;
  ASSERT_TRUE(IsSackedWithin(30ms));
  KillBoth();
  for (const Side side : kSides) pair.wal(side) = earlier[Index(side)];
  StartBoth(20s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart) << "a log that lacks SACKed messages is served";
  EXPECT_GT(pair.spooled_bytes, 0U);
  EXPECT_EQ(pair.exact_spools, 0U);
}

}  // namespace
}  // namespace hitless::node
