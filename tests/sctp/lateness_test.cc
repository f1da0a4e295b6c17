// What the engine does while its node is behind; see journal/own-lateness.md.

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class LateNode : public ::testing::Test, protected GatewayAndPeer {
 protected:
  void RunLate(Duration lateness, Duration duration) {
    for (const Instant end = gateway.now() + duration; gateway.now() < end; gateway.Advance(1ms)) {
      gateway.engine().OnLateness(gateway.now(), lateness);
    }
  }
  // Returns the last window that the peer was offered.
  uint32_t SendWhileInputWaits(int messages) {
    for (int count = 0; count < messages; ++count) {
      gateway.engine().SetAllowance({.most_saved = 1});
      peer.Send(peer.Data(++last_number_, std::string(100, 'x')));
      gateway.Advance(70ms);
    }
    peer.Take(kSack);
    return LastWindow();
  }

 private:
  uint32_t last_number_ = 0;
};

TEST_F(LateNode, ResendsNothingWhoseSackMayBeWaitingForIt) {
  Connect();
  Send(1);
  RunLate(600ms, group().rto_initial + 550ms);
  EXPECT_EQ(gateway.counters.retransmission_timeouts, 0U);
  RunLate(600ms, 100ms);
  EXPECT_EQ(gateway.counters.retransmission_timeouts, 1U);
}

TEST_F(LateNode, GivesThePeerTimeToAnswerWhatWasHeldUp) {
  Connect();
  Send(1);
  RunLate(900ms, 900ms);
  RunLate(0ms, 100ms);
  EXPECT_EQ(gateway.counters.retransmission_timeouts, 0U);
}

TEST_F(LateNode, RepeatsNoShutdownWhoseAnswerMayBeWaitingForIt) {
  Connect();
  gateway.engine().Shutdown(id);
  RunLate(600ms, group().rto_initial + 550ms);
  EXPECT_EQ(peer.Take(kShutdown).size(), 1U);
}

TEST_F(LateNode, StillFindsADeadPeer) {
  group().rto_max = 1s;
  Connect();
  Send(1);
  RunLate(1min, 40s);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerUnreachable));
}

TEST_F(LateNode, AnnouncesATakeoverToQuietAssociationsSlowlyButToAll) {
  constexpr uint64_t kAssociations = 8000;
  for (uint16_t port = 1; port <= kAssociations; ++port) {
    ScriptedPeer quiet(gateway);
    quiet.port = port;
    quiet.Connect();
  }
  gateway.HandOver();
  RunLate(50ms, 150ms);
  EXPECT_LT(gateway.counters.associations_resumed, kAssociations * 3 / 4);
  RunLate(50ms, 1s);
  EXPECT_EQ(gateway.counters.associations_resumed, kAssociations);
}

TEST_F(LateNode, KeepsAWindowOpenUntilThePeerHasHadTimeToLeaveADeadAddress) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  ASSERT_LT(SendWhileInputWaits(30), kKiB);
  gateway.engine().SetMateServes(gateway.now(), false);
  EXPECT_GE(SendWhileInputWaits(6), 8 * kKiB);
  EXPECT_LT(SendWhileInputWaits(3), kKiB);
}

}  // namespace
}  // namespace hitless::sctp::testing
