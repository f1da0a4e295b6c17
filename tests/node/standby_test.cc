#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

TEST(Standby, DoesNotVouchForItsAddressWhileTheLogIsStuck) {
  fuzz::SmallPair pair;
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  const sim::Chunk heartbeat{sim::ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes};
  // As A's turn ends. These ticks are so long that B's lease lapses between two.
  const auto probe = [&] {
    bool probed = false;
    pair.on_heartbeat = [&](Bytes&) {
      if (!std::exchange(probed, true)) pair.FromPeer(Side::kB, tag, heartbeat);
    };
    pair.RunFor(1ms);
    pair.on_heartbeat = [](Bytes&) {};
  };
  const uint64_t& answered = pair.node(Side::kB).counters().heartbeats_answered;
  probe();
  ASSERT_EQ(answered, 1);

  pair.on_link = [](Bytes& bytes) { bytes.clear(); };
  pair.FromPeer(Side::kA, tag, fuzz::DataChunk(1, fuzz::kWholeMessage, 4));
  pair.RunFor(120ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kStandby);
  probe();
  EXPECT_EQ(answered, 1);
}

}  // namespace
}  // namespace hitless::node
