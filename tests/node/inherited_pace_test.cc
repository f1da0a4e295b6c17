#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// Whether the successor's very first turn is that of a heavy load.
bool BeginsHeavyAfter(uint32_t messages_per_ms) {
  fuzz::SmallPair pair;
  pair.tick = 1ms;
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value_or(0);
  pair.RunFor(100ms);
  for (uint32_t tsn = 1; tsn <= 10 * messages_per_ms; ++tsn) {
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, 1));
    if (tsn % messages_per_ms == 0) pair.RunFor(pair.tick);
  }
  pair.PowerOff(Side::kA);
  for (int turns = 0; turns < 1000 && pair.node(Side::kB).role() != Role::kPrimary; ++turns) pair.RunFor(pair.tick);
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  return pair.node(Side::kB).pace().heavy;
}

TEST(Successor, BeginsAtThePaceThatTheLogHasShown) {
  EXPECT_FALSE(BeginsHeavyAfter(30));
  EXPECT_TRUE(BeginsHeavyAfter(400));
}

}  // namespace
}  // namespace hitless::node
