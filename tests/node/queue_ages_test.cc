#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// The application reads nothing. The peer's first TSN is 1.
class InboundAge : public ::testing::Test {
 protected:
  InboundAge() {
    pair.Form();
    tag = pair.Open(Side::kA).value();
  }
  void SendUnordered(uint32_t tsn, uint8_t flags) { pair.FromPeer(Side::kA, tag, fuzz::DataChunk(tsn, 4 | flags, 10)); }
  sctp::AssociationStatus After(Duration duration, Side primary = Side::kA) {
    pair.RunFor(duration);
    return pair.node(primary).Describe({}, 1).at(0);
  }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
};

TEST_F(InboundAge, IsThatOfTheOldestUnreadMessageAlsoAfterATakeover) {
  EXPECT_EQ(After(1s).inbound_age, 0s);
  SendUnordered(1, /*flags=*/3);
  pair.RunFor(2s);
  SendUnordered(2, /*flags=*/3);
  pair.RunFor(100ms);
  pair.Kill(Side::kA);
  const Duration age = After(900ms, Side::kB).inbound_age;
  EXPECT_TRUE(age >= 2400ms && age <= 3s) << age / 1ms;
}

TEST_F(InboundAge, CountsTheWaitForALostChunk) {
  SendUnordered(2, /*flags=*/1);
  const sctp::AssociationStatus status = After(2s);
  EXPECT_GE(status.inbound_age, 1400ms);
  EXPECT_EQ(status.unread_bytes, 0u);
}

}  // namespace
}  // namespace hitless::node
