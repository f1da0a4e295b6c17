// Paths that drop large packets without a word.

#include <absl/algorithm/container.h>

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class BlackHole : public ::testing::Test, protected GatewayAndPeer {
 protected:
  BlackHole() {
    gateway.config.probes_path_mtu = true;
    group().rto_max = 1s;
  }

  // The peer answers whatever passes the path.
  void Run(Duration duration) {
    for (const Instant end = gateway.now() + duration; gateway.now() < end; gateway.Advance(10ms)) {
      std::erase_if(gateway.sent, [&](const SentPacket& packet) {
        if (packet.route.local == spared) return false;
        return packet.mtu != 0 ? drops_fragments || packet.mtu > mtu : packet.bytes.size() > PacketSizeFor(mtu);
      });
      const bool had_data = NoteData();
      peer.AnswerEveryHeartbeat();
      if (had_data) peer.Send(peer.Sack(received));
    }
  }
  void Open() {
    peer.SendWithTag({}, peer.Init());
    peer.Take();
    peer.Send(peer.CookieEcho());
    id = inbox().ups.at(0).id;
    Run(100ms);
  }
  bool AllAcknowledged() const { return gateway.store().table().Find(id)->outbound.all_acknowledged(); }
  bool Logged(std::string_view event) const { return absl::c_linear_search(gateway.events, event); }

  uint16_t mtu = 1500;
  bool drops_fragments = true;
  std::optional<IpAddress> spared;  // the path from this address
  uint32_t received = 0;

 private:
  bool NoteData() {
    return std::erase_if(gateway.sent, [&](const SentPacket& packet) {
      const wire::Chunks chunks = wire::Packet::Parse(packet.bytes)->chunks;
      for (const wire::Chunk chunk : chunks) {
        if (chunk.type() != kData) continue;
        received += wire::Data::Parse(chunk)->tsn.value == peer.gateway_initial_tsn.value + received;
      }
      return chunks.Find(kData).has_value();
    });
  }
};

TEST_F(BlackHole, SoundPathCostsTwoProbes) {
  Open();
  Run(60s);
  EXPECT_FALSE(Logged("path_is_narrow"));
  EXPECT_LE(gateway.counters.packets_sent, 6u);  // with the handshake's two, and two regular heartbeats
}

TEST_F(BlackHole, PeersOwnProbeIsAnsweredWithoutComplaint) {
  Open();
  peer.Send(peer.Heartbeat() + peer.Plain(kPad, Bytes(1000)));
  EXPECT_EQ(peer.Take(kHeartbeatAck), Lines{"HEARTBEAT-ACK"});
  EXPECT_FALSE(Logged("unrecognized_chunk"));
}

TEST_F(BlackHole, IsFoundBeforeTheFirstLargeMessageWhoseFragmentsASuccessorKeeps) {
  mtu = 1400;
  Open();
  Send(3, 3000);
  gateway.sent.clear();
  gateway.HandOver();
  peer.route.local = own_address();
  Run(1s);
  EXPECT_TRUE(AllAcknowledged());
  EXPECT_EQ(gateway.store().table().Find(id)->path_mtu(), 1400);
}

TEST_F(BlackHole, ThatOpensLaterOnlyDelaysSmallMessages) {
  Open();
  Run(1s);
  mtu = 1280;
  Send(40, 100);
  Run(3s);
  EXPECT_TRUE(AllAcknowledged());
  EXPECT_EQ(gateway.counters.narrow_paths, 1u);
}

TEST_F(BlackHole, ThatOpensUnderALargeMessageIsPassedByIpFragments) {
  Open();
  Run(1s);
  mtu = 1400;
  drops_fragments = false;
  Send(5, 3000);
  Run(3s);
  EXPECT_TRUE(AllAcknowledged());
  EXPECT_FALSE(Logged("message_cannot_pass"));
}

// Each chunk then times out only once, and the next returns to the narrow path, which has answered a heartbeat.
TEST_F(BlackHole, IsFoundThoughEveryChunkThatItSwallowsIsResentOnAnotherPath) {
  Open();
  gateway.engine().SetMateServes(gateway.now(), true);
  Run(1s);
  mtu = 1400;
  drops_fragments = false;
  spared = kSideB;
  Send(50, 1400);
  Run(3s);
  EXPECT_TRUE(Logged("path_is_narrow"));
  EXPECT_TRUE(AllAcknowledged());
}

TEST_F(BlackHole, MessageThatCannotPassIsReportedAndFailsItsAssociationOnAPair) {
  Open();
  gateway.engine().SetMateServes(gateway.now(), true);
  Run(1s);
  mtu = 1400;
  Send(1, 3000);
  Run(15s);
  EXPECT_TRUE(Logged("message_cannot_pass"));
  EXPECT_TRUE(EndedBy(CloseReason::kPeerUnreachable));
  EXPECT_EQ(inbox().failed_sends.size(), 1u);
}

TEST_F(BlackHole, IsInTheReplicatedStateBeforeAnyLargeMessageIsSent) {
  mtu = 1400;
  Open();
  EXPECT_EQ(gateway.store().table().Find(id)->path_mtu(), 1400);
}

TEST_F(BlackHole, ThatIsMendedIsForgotten) {
  mtu = 1280;
  Open();
  mtu = 1500;
  Run(11min);
  gateway.sent.clear();
  Send(12, 100);
  ASSERT_FALSE(gateway.sent.empty());
  EXPECT_GT(gateway.sent.front().bytes.size(), PacketSizeFor(1280));
}

}  // namespace
}  // namespace hitless::sctp::testing
