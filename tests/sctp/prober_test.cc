#include "sctp/prober.h"

#include "sctp/multihoming/routes.h"
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Probes : public EngineTest, Random {
 protected:
  uint64_t Next() override { return generator_(); }

  // From the standby. Returns how many the peer got.
  size_t Ask(bool full_size = false) {
    standby_config = gateway.config;
    standby_config.side = Other(gateway.config.side);
    peer.Take();
    const Tcb& tcb = *gateway.standby_store().table().Find(id);
    target = Prober::Target::Of(tcb);
    route = RoutesToProbe(standby_config, standby_config.side, tcb).at(0);
    if (TakesHeartbeats(tcb)) prober.Ask(gateway.standby_store(), tcb, route, gateway.now(), full_size);
    return peer.Take(kHeartbeat).size();
  }
  void AskStatelessly() {
    stateless.clear();
    prober.Ask(target, route, gateway.now(), /*full_size=*/false);
  }
  Bytes Answer() const {
    const ByteView info = peer.Last(kHeartbeat).value();
    return peer.Build(peer.gateway_tag, peer.Sack(0) + peer.Plain(kHeartbeatAck, {info.begin(), info.end()}));
  }
  std::optional<Instant> Judge(const Bytes& packet) {
    const auto answer = prober.Answered(gateway.standby_store(), {peer.route, packet});
    return answer ? std::optional(answer->asked_at) : std::nullopt;
  }

  static Bytes ShutdownComplete(const wire::CommonHeader& asked) {
    Bytes packet;
    wire::BeginPacket(packet, {asked.destination_port, asked.source_port, asked.tag})
        .PutChunk(kShutdownComplete, {}, wire::kTagReflected);
    wire::SealPacket(packet);
    return packet;
  }

  std::vector<wire::CommonHeader> stateless;
  Config standby_config;
  Prober::Target target;
  Route route;
  size_t last_size = 0;
  Prober prober{standby_config, *this, [this](const Datagram& probe) {
                  last_size = probe.packet.size();
                  if (wire::Packet::Parse(probe.packet)->chunks.Find(kShutdownAck))
                    return stateless.push_back(wire::CommonHeader::Read(probe.packet));
                  gateway.sent.push_back({probe.route, Bytes(probe.packet.begin(), probe.packet.end())});
                }};

 private:
  std::mt19937_64 generator_;
};
INSTANTIATE_TEST_SUITE_P(, Probes, ::testing::Bool(), NameOfRun);

TEST_P(Probes, StatelessOneGoesToAPeerWhoseAssociationHasEndedAndCountsOnlyWithItsTag) {
  Connect();
  Ask();
  peer.Send(peer.Plain(kAbort));
  AskStatelessly();
  ASSERT_EQ(stateless.size(), 1u);
  EXPECT_EQ(stateless[0].destination_port, peer.port);
  EXPECT_EQ(Judge(ShutdownComplete(stateless[0])), gateway.now());
  stateless[0].tag.value ^= 2;
  EXPECT_EQ(Judge(ShutdownComplete(stateless[0])), std::nullopt);
}

TEST_P(Probes, StatelessOneComesFromTheServicePortTooIfAFirewallStopsItsOwn) {
  Connect();
  Ask();
  const uint16_t service_port = gateway.standby_store().table().Find(id)->identity.local_port;
  peer.Send(peer.Plain(kAbort));
  for (int unanswered = 0; unanswered < 5; ++unanswered) AskStatelessly();
  ASSERT_EQ(stateless.size(), 2u);
  EXPECT_EQ(stateless[1].source_port, service_port);
  EXPECT_EQ(Judge(ShutdownComplete(stateless[1])), gateway.now());
  Judge(ShutdownComplete(stateless[0]));
  AskStatelessly();
  ASSERT_EQ(stateless.size(), 1u);
  EXPECT_EQ(stateless[0].source_port, Prober::kStatelessPort);
}

// The peer would see a new tag.
TEST_P(Probes, StatelessOneNeverHasThePortsOfAnAssociation) {
  Connect();
  const uint16_t service_port = gateway.standby_store().table().Find(id)->identity.local_port;
  for (int unanswered = 0; unanswered < 12; ++unanswered) {
    if (unanswered == 8) peer.Send(peer.Shutdown(0));
    AskStatelessly();
    ASSERT_FALSE(stateless.empty());
    for (const wire::CommonHeader& header : stateless)
      EXPECT_FALSE(header.source_port == service_port && header.destination_port == peer.port);
  }
}

TEST(ServiceOfAssociation, IsNamedByThePortThatListenedThoughNoListenerHasItNow) {
  Tcb tcb{Image{}};
  tcb.identity = {.local_port = 2905, .peer_port = 40001};
  EXPECT_EQ(Service::Of(Config{}, tcb).port, 2905);
  tcb.connect_context = 1;
  EXPECT_EQ(Service::Of(Config{}, tcb).port, 40001);
}

TEST_P(Probes, FullSizeOneIsAsLargeAsAnyPacketAndItsAnswerIsToldApart) {
  Connect();
  Ask();
  EXPECT_FALSE(prober.Answered(gateway.standby_store(), {peer.route, Answer()}).value().full_size);
  Ask(/*full_size=*/true);
  EXPECT_EQ(last_size, gateway.standby_store().table().Find(id)->max_packet_size());
  EXPECT_TRUE(prober.Answered(gateway.standby_store(), {peer.route, Answer()}).value().full_size);
}

TEST_P(Probes, GoOnWhileAShutdownWaitsForDataAndNoLonger) {
  Connect();
  Send(1);
  gateway.engine().Shutdown(id);
  gateway.Flush();
  MaybeHandOver();
  EXPECT_EQ(Ask(), 1u);
  peer.Send(peer.Sack(1));
  EXPECT_EQ(Ask(), 0u);
}

TEST_P(Probes, AnswerCountsOnlyUnalteredAndForTheMachineThatAsked) {
  Connect();
  MaybeHandOver();
  Ask();
  const Bytes answer = Answer();
  EXPECT_EQ(Judge(answer), gateway.now());
  for (size_t at = 0; at < answer.size(); ++at) {
    Bytes altered = answer;
    altered[at] ^= 1;
    EXPECT_EQ(Judge(altered), std::nullopt);
  }
  Bytes forged = answer;
  forged.back() ^= 1;
  std::fill_n(forged.begin() + 8, 4, 0);
  wire::SealPacket(forged);
  EXPECT_EQ(Judge(forged), std::nullopt);
  standby_config.side = gateway.config.side;
  EXPECT_EQ(Judge(answer), std::nullopt);
}

TEST_P(Probes, PeerThatIgnoresTheStandbysAddressDoesNotLoseItsAssociationToAProbe) {
  Connect();
  const Route known = std::exchange(peer.route, {kSideB, kPeer, 9899});
  peer.SendWithTag(peer.tag, peer.Plain(kAbort, {}, 1), Arrival::kRelayed);
  EXPECT_TRUE(gateway.inbox().downs.empty());
  peer.route = known;
  peer.SendWithTag(peer.tag, peer.Plain(kAbort, {}, 1));
  EXPECT_EQ(gateway.inbox().downs.size(), 1u);
}

TEST_P(Probes, OneThatArrivesAfterAGracefulCloseLeavesItGraceful) {
  Connect();
  peer.Send(peer.Shutdown(0));
  MaybeHandOver();
  peer.SendWithTag(peer.tag, peer.Plain(kAbort, {}, 1));
  ASSERT_EQ(gateway.inbox().downs.size(), 1u);
  EXPECT_EQ(gateway.inbox().downs[0].reason, CloseReason::kShutdown);
}

}  // namespace
}  // namespace hitless::sctp::testing
