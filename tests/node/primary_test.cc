#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

TEST(Primary, HolesThatFillAtOnceAreAssembledOverSeveralTurns) {
  constexpr uint32_t kMessages = 16;
  constexpr uint32_t kFragments = 100;
  fuzz::SmallPair pair;
  pair.Start(Side::kA);
  pair.Start(Side::kB);
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kA).role(), Role::kPrimary);
  const uint32_t tag = pair.Open(Side::kA).value();
  const auto send = [&](uint32_t message, uint32_t fragment) {
    const uint8_t flags = sim::kUnordered | (fragment == 0 ? sim::kFirstFragment : 0) |
                          (fragment == kFragments - 1 ? sim::kLastFragment : 0);
    Bytes value = sim::Writer{}.U32(1 + message * kFragments + fragment).U16(0).U16(0).U32(3).bytes;
    value.resize(value.size() + 1000);
    pair.FromPeer(Side::kA, tag, {sim::ChunkType::kData, flags, value});
  };
  const uint64_t& assembled = pair.node(Side::kA).counters().sctp.messages_received;

  for (uint32_t message = 0; message < kMessages; ++message) {
    for (uint32_t fragment = 1; fragment < kFragments; ++fragment) send(message, fragment);
  }
  pair.RunFor(100ms);
  ASSERT_EQ(assembled, 0);

  for (uint32_t message = 0; message < kMessages; ++message) send(message, 0);
  pair.RunFor(1ms);  // one turn
  EXPECT_GT(assembled, 0);
  EXPECT_LT(assembled, kMessages / 2);
  pair.RunFor(100ms);
  EXPECT_EQ(assembled, kMessages);
}

TEST(Primary, SuccessorDoesNotReuseAnIdThatItsPredecessorGaveOutAlone) {
  fuzz::SmallPair pair;
  pair.Start(Side::kA);
  pair.Start(Side::kB);
  pair.RunFor(1s);
  pair.Open(Side::kA);  // Its last packet is read, but the turn never ends.
  const AssociationId unreplicated = pair.node(Side::kA).Describe({}, 1).at(0).id;
  pair.Kill(Side::kA);
  pair.RunFor(1s);
  pair.Open(Side::kB);
  EXPECT_NE(pair.node(Side::kB).Describe({}, 1).at(0).id, unreplicated);
}

}  // namespace
}  // namespace hitless::node
