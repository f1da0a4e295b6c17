#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// The peer sends its DATA once. Its timer may have backed off, as it has just lost DATA at that very address.
TEST(ReturningStandby, PassesOnDataThatCameAtAnyMomentOfItsReturn) {
  constexpr uint32_t kMessages = 150;
  fuzz::SmallPair pair;
  pair.tick = 2ms;
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value_or(0);
  pair.RunFor(100ms);
  pair.Kill(Side::kB);
  pair.RunFor(1s);

  pair.Start(Side::kB);
  for (uint32_t tsn = 1; tsn <= kMessages; ++tsn) {
    pair.FromPeer(Side::kB, tag, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, 10));
    pair.RunFor(pair.tick);
  }
  pair.RunFor(500ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kStandby);
  EXPECT_EQ(pair.node(Side::kA).counters().sctp.messages_received, kMessages);
}

}  // namespace
}  // namespace hitless::node
