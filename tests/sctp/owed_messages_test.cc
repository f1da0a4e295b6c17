// A hole before a long queue is filled, while the pace lets nothing be released.

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class OwedMessages : public ::testing::Test, protected GatewayAndPeer {
 protected:
  static constexpr uint32_t kQueued = 60;

  OwedMessages() {
    gateway.format_level = FormatLevel::k3_1;
    Connect();
    for (uint32_t number = 2; number <= kQueued; ++number) peer.Send(peer.Data(number, std::string(1000, 'x')));
    gateway.engine().paces().deliveries.Charge(gateway.now() + 10s, 0, 0);
    peer.Take();
    peer.Send(peer.Data(1, "filler"));
  }
};

TEST_F(OwedMessages, AreAcknowledgedAtOnceAndDeliveredInTheirOrder) {
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 60"});
  peer.Send(peer.Data(kQueued + 1, "last"));
  ASSERT_TRUE(inbox().messages.empty());
  gateway.Advance(11s);
  ASSERT_EQ(inbox().messages.size(), kQueued + 1);
  EXPECT_EQ(gateway.store().held_bytes(), 0U);
}

TEST_F(OwedMessages, ComeBeforeAGracefulEndThatMissesNothing) {
  peer.Send(peer.Shutdown(0));
  peer.Send(peer.Plain(kShutdownComplete));
  gateway.Advance(11s);
  EXPECT_EQ(inbox().messages.size(), kQueued);
  ASSERT_TRUE(EndedBy(CloseReason::kShutdown));
  EXPECT_FALSE(inbox().downs[0].inbound_may_be_missing);
}

TEST_F(OwedMessages, DoNotHoldUpThePeersPartOfOurClose) {
  gateway.engine().Shutdown(id);
  gateway.Flush();
  peer.Send(peer.Plain(kShutdownAck));
  EXPECT_EQ(peer.Take(kShutdownComplete).size(), 1U);
  gateway.Advance(5s);
  EXPECT_EQ(peer.Take(kShutdown), Lines{}) << "the peer would abort that";
  ASSERT_TRUE(inbox().messages.empty());
  gateway.Advance(6s);
  EXPECT_EQ(inbox().messages.size(), kQueued);
  EXPECT_TRUE(EndedBy(CloseReason::kShutdown));
}

TEST_F(OwedMessages, DoNotPassForChunksThatMakeNoMessage) {
  constexpr uint32_t kMany = 3 * ReceivedTsns::kMaxAhead;
  for (uint32_t number = kQueued + 1; number <= kMany; ++number) peer.Send(peer.Data(number, "x"));
  EXPECT_TRUE(inbox().downs.empty());
  EXPECT_EQ(inbox().messages.size(), kMany);
}

TEST_F(OwedMessages, AreFoundByASuccessor) {
  gateway.HandOver({.has_predecessor = true});
  gateway.Advance(100ms);
  EXPECT_EQ(inbox().messages.size(), kQueued);
}

}  // namespace
}  // namespace hitless::sctp::testing
