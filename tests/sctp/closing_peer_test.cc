#include <set>

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

// The peer has sent SHUTDOWN, and its primary address has died. Like usrsctp, it answers DATA with a SHUTDOWN to that
// address, and with a SACK that we hear only if there is a gap.
class PeerClosesAfterACrash : public ::testing::Test, protected GatewayAndPeer {
 protected:
  PeerClosesAfterACrash() {
    Connect();
    gateway.HandOver();
    peer.route.local = own_address();
    gateway.Advance(1200ms);
    peer.AnswerEveryHeartbeat();
    gateway.sent.clear();
  }

  uint32_t cumulative() const {
    uint32_t number = 0;
    while (received.contains(number + 1)) ++number;
    return number;
  }

  void Listen() {
    while (!gateway.sent.empty()) {
      for (const SentPacket& packet : std::exchange(gateway.sent, {})) {
        const std::vector<SentPacket> later = std::exchange(gateway.sent, {packet});
        const Lines chunks = peer.Take(kData);
        gateway.sent = {packet};
        peer.AnswerEveryHeartbeat();
        std::erase_if(gateway.sent, [&](const SentPacket& each) { return each.bytes == packet.bytes; });
        gateway.sent.insert(gateway.sent.begin(), later.begin(), later.end());
        for (const std::string& chunk : chunks) received.insert(std::stoul(chunk.substr(sizeof "DATA")));
        if (chunks.empty() || *received.rbegin() == cumulative()) continue;
        const auto offset = static_cast<uint16_t>(*received.rbegin() - cumulative());
        peer.Send(peer.Sack(cumulative(), {{offset, offset}}));
      }
    }
  }

  std::set<uint32_t> received;
};

TEST_F(PeerClosesAfterACrash, OneShutdownThatWeHearLetsOutTheWholeQueue) {
  Send(200, 1000);
  Listen();
  peer.Send(peer.Shutdown(cumulative()));
  Listen();
  EXPECT_EQ(cumulative(), 200u);
}

TEST_F(PeerClosesAfterACrash, QueueBeyondItsWindowFollowsWithoutAnotherShutdown) {
  peer.window = 16 * kKiB;
  peer.Send(peer.Sack(0));
  Send(200, 1000);
  Listen();
  peer.Send(peer.Shutdown(cumulative()));
  Listen();
  EXPECT_EQ(cumulative(), 200u);
}

TEST_F(PeerClosesAfterACrash, NoSendWaitsThreeSecondsThoughWeHearNoShutdownAtAll) {
  constexpr uint32_t kPerSecond = 50;
  for (uint32_t sent = 1; sent <= 20 * kPerSecond; ++sent) {
    Send(1, 250);
    gateway.Advance(1000ms / kPerSecond);
    Listen();
    ASSERT_LT(sent - cumulative(), 3 * kPerSecond);
  }
}

class PeerClosesOnAFailedPath : public ::testing::Test, protected GatewayAndPeer {};

TEST_F(PeerClosesOnAFailedPath, ShutdownThatHasLeftItsUsualWayLetsOutTheWholeQueue) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  gateway.Advance(1s);
  peer.AnswerEveryHeartbeat();
  peer.Send(peer.Data(1, "x"));
  Send(40, 1000);
  ASSERT_LT(peer.Take(kData).size(), 10u);
  peer.Send(peer.Shutdown(0));
  ASSERT_EQ(peer.Take(kData), Lines{}) << "an ordinary close heeds the congestion window";
  peer.route.local = kSideB;
  peer.Send(peer.Shutdown(0), Arrival::kRelayed);
  gateway.Advance(10ms);
  EXPECT_GT(peer.Take(kData).size(), 30u);
}

}  // namespace
}  // namespace hitless::sctp::testing
