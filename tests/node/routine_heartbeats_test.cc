// The peers' heartbeats to the standby.

#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

TEST(RoutineHeartbeats, StandbyAnswersEachButRelaysOnlyThoseWithNews) {
  fuzz::SmallPair pair;
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  for (int count = 0; count < 5; ++count) {
    pair.FromPeer(Side::kB, tag, {sim::ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
    pair.RunFor(100ms);
  }
  EXPECT_EQ(pair.node(Side::kB).counters().heartbeats_answered, 5);
  EXPECT_EQ(pair.node(Side::kB).counters().packets_relayed, 1);
  EXPECT_TRUE(pair.node(Side::kA).store().table().At(0).steering.HasReached(Side::kB));
}

}  // namespace
}  // namespace hitless::node
