#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// The standby's host may be far behind with what it was given to forward.
TEST(Fence, ClosesOnBothMachinesBeforeANewEpochSpeaks) {
  fuzz::SmallPair pair;
  pair.suspect_after = 400ms;  // No lease runs out meanwhile.
  pair.Form();
  pair.Converse(Side::kA).value();
  pair.RunFor(2s);
  std::array<bool, 2> closed{};
  int packets = 0;
  pair.on_fence = [&](Side side, Instant deadline) {
    closed[Index(side)] |= deadline == kLongAgo && (side == Side::kA || pair.node(side).role() == Role::kPrimary);
  };
  pair.on_packet = [&](Side from, const sim::Packet&) {
    if (pair.node(Side::kB).role() != Role::kPrimary) return;
    EXPECT_TRUE(closed[Index(from)]);
    ++packets;
  };
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(1s);
  EXPECT_GT(packets, 0);
}

}  // namespace
}  // namespace hitless::node
