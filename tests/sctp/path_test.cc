#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Paths : public EngineTest {
 protected:
  void ConnectMultihomed() {
    peer.other_addresses = {kPeerSecond};
    Connect();
    peer.AnswerHeartbeat();
    ProveStandbysPaths();
  }
  const IpAddress& DestinationOf(wire::ChunkType type) {
    peer.Take();
    return peer.LastPacketWith(type).route.remote;
  }
};
INSTANTIATE_TEST_SUITE_P(, Paths, ::testing::Bool(), NameOfRun);

TEST_P(Paths, SecondAddressGetsNoDataUntilItReturnsOurNonce) {
  peer.other_addresses = {kPeerSecond};
  Connect();
  EXPECT_EQ(peer.LastPacketWith(kHeartbeat).route.remote, kPeerSecond);
  const ByteView info = peer.Last(kHeartbeat).value();
  Bytes forged(info.begin(), info.end());
  forged[22] ^= 1;
  peer.Send(peer.Plain(kHeartbeatAck, forged));
  MaybeHandOver();
  Send(1);
  gateway.Advance(600ms);
  EXPECT_EQ(Status().paths[1].state, PathState::kUnconfirmed);
  EXPECT_EQ(DestinationOf(kData), kPeer);
  peer.Send(peer.Sack(1));
  peer.AnswerHeartbeat();
  EXPECT_EQ(Status().paths[1].state, PathState::kActive);
  MaybeHandOver();
  EXPECT_TRUE(gateway.store().table().Find(id)->addresses.list[1].confirmed);
}

TEST_P(Paths, FirstTimeoutMovesAllDataAndAnAnsweredHeartbeatMovesItBack) {
  ConnectMultihomed();
  MaybeHandOver();
  Send(1);
  EXPECT_EQ(DestinationOf(kData), kPeer);
  gateway.Advance(500ms);
  EXPECT_EQ(Status().paths[0].state, PathState::kPotentiallyFailed);
  peer.Send(peer.Sack(1));
  Send(1);
  EXPECT_EQ(DestinationOf(kData), kPeerSecond);
  EXPECT_EQ(peer.LastPacketWith(kHeartbeat).route.remote, kPeer);
  peer.AnswerHeartbeat();
  Send(1);
  EXPECT_EQ(DestinationOf(kData), kPeer);
}

TEST_P(Paths, DeadSecondPathIsReportedAndDoesNotFailTheAssociation) {
  ConnectMultihomed();
  MaybeHandOver();
  for (int step = 0; step < 6000; ++step) {
    gateway.Advance(100ms);
    for (const SentPacket& packet : std::exchange(gateway.sent, {})) {
      peer.taken = {packet};
      if (packet.route.remote == kPeer) peer.AnswerHeartbeat();
    }
  }
  EXPECT_EQ(Status().paths[0].state, PathState::kActive);
  EXPECT_EQ(Status().paths[1].state, PathState::kInactive);
  EXPECT_EQ(gateway.counters.path_failures, 1u);
}

TEST_P(Paths, IdleAndSilentPeerFails) {
  Connect();
  MaybeHandOver();
  gateway.Advance(29s);
  EXPECT_EQ(peer.Take(), Lines{});
  gateway.Advance(10min);
  EXPECT_EQ(peer.Take(kHeartbeat).size(), 11u);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerUnreachable));
}

class Stranded : public ::testing::Test, protected GatewayAndPeer {
 protected:
  std::set<IpAddress> SourcesOfCookieAcks() {
    std::set<IpAddress> sources;
    for (const SentPacket& packet : std::exchange(gateway.sent, {})) {
      if (wire::Packet::Parse(packet.bytes)->chunks.Find(kCookieAck)) sources.insert(packet.route.local);
    }
    return sources;
  }
  void AnswerOnlyHeartbeatsFor(Duration length) {
    for (const Instant end = gateway.now() + length; gateway.now() < end;) {
      gateway.Advance(100ms);
      peer.AnswerEveryHeartbeat();
      gateway.sent.clear();
    }
  }
};

TEST_F(Stranded, PeerThatIsSilentAfterItsCookieEchoGetsTheCookieAckByEveryPath) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  Send(1);
  gateway.Advance(100ms);
  gateway.sent.clear();
  gateway.Advance(1500ms);
  EXPECT_EQ(SourcesOfCookieAcks(), std::set({kSideA, kSideB}));
  peer.Send(peer.Heartbeat());
  EXPECT_EQ(peer.Take(kCookieAck).size(), 1u) << "as for any peer that sends heartbeats and no DATA";
  gateway.Advance(5s);
  EXPECT_TRUE(SourcesOfCookieAcks().empty());
}

TEST_F(Stranded, SackThatWentThroughTheMateIsRepeatedWhenTheMateLeaves) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  gateway.Advance(1s);
  peer.AnswerEveryHeartbeat();
  gateway.Advance(5s);
  peer.route.local = kSideB;
  peer.Send(peer.Data(1, "last words"), Arrival::kRelayed);
  ASSERT_EQ(peer.Take(kSack), Lines{"SACK 1"});
  ASSERT_EQ(peer.LastPacketWith(kSack).route.local, kSideB);
  gateway.engine().SetMateServes(gateway.now(), false);
  gateway.Advance(10ms);
  ASSERT_EQ(peer.Take(kSack), Lines{"SACK 1"});
  EXPECT_EQ(peer.LastPacketWith(kSack).route.local, kSideA);
}

TEST_F(Stranded, AddressThatWasNeverConfirmedIsProbedAgainWhenAPacketComesFromIt) {
  peer.other_addresses = {kPeerSecond};
  Connect();
  for (int step = 0; step < 3000; ++step) {
    gateway.Advance(100ms);
    peer.AnswerEveryHeartbeat([](const Route& route) { return route.remote == kPeer; });
  }
  gateway.sent.clear();
  ASSERT_EQ(Status().paths[1].state, PathState::kUnconfirmed);
  peer.route.remote = kPeerSecond;
  peer.Send(peer.Heartbeat());
  peer.AnswerEveryHeartbeat();
  EXPECT_EQ(Status().paths[1].state, PathState::kActive);
}

TEST_F(Stranded, PeerWhoseSacksGoToTheDeadMachineIsKeptUntilItCanHaveProbedUs) {
  group().rto_max = 1s;
  Connect();
  gateway.HandOver();
  peer.route.local = own_address();
  Send(1);
  AnswerOnlyHeartbeatsFor(100s);
  EXPECT_TRUE(inbox().downs.empty());
  AnswerOnlyHeartbeatsFor(40s);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerUnreachable));
}

TEST_F(Stranded, PeerWhoseSacksGoToAMateThatHasLostItIsKeptToo) {
  group().rto_max = 1s;
  Connect();
  gateway.HandOver();
  gateway.engine().SetMateServes(gateway.now(), true);
  peer.route.local = own_address();
  Send(1);
  for (int step = 0; step < 1000; ++step) {
    gateway.Advance(100ms);
    peer.AnswerEveryHeartbeat([&](const Route& route) { return route.local == own_address(); });
    gateway.sent.clear();
  }
  EXPECT_TRUE(inbox().downs.empty());
}

// Until that path's next heartbeat, up to 30 s later, the association would count as exposed.
TEST_F(Stranded, PeerThatReturnsJustAfterAHeartbeatIsAskedOnThatPathAgain) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  AnswerOnlyHeartbeatsFor(2s);
  while (Status().reaches[0] || Status().reaches[1]) gateway.Advance(100ms);
  gateway.sent.clear();
  Send(1);
  peer.Send(peer.Sack(1));
  peer.AnswerEveryHeartbeat();
  EXPECT_EQ(Status().reaches, (std::array{true, true}));
}

TEST_P(Paths, SackGoesBackToWhereTheDataCameFrom) {
  ConnectMultihomed();
  MaybeHandOver();
  peer.route.remote = kPeerSecond;
  peer.Send(peer.Data(1, "x"));
  EXPECT_EQ(DestinationOf(kSack), kPeerSecond);
}

TEST_P(Paths, HeartbeatIsAnsweredFromTheAddressProbedButSacksLeaveFromOurOwn) {
  Connect();
  MaybeHandOver();
  peer.route.local = own_address() == kSideA ? kSideB : kSideA;
  peer.Send(peer.Heartbeat() + peer.Data(1, "x"), Arrival::kRelayed);
  peer.Take();
  EXPECT_EQ(peer.LastPacketWith(kHeartbeatAck).route, peer.route);
  EXPECT_EQ(peer.LastPacketWith(kSack).route.local, own_address());
}

TEST_P(Paths, UdpPortIsLearntOnlyFromFreshPacketsWithTheRightTag) {
  Connect();
  peer.route.remote_udp_port = 1111;
  peer.Send(peer.Heartbeat());
  peer.route.remote_udp_port = 2222;
  peer.SendWithTag(peer.gateway_tag.next(), peer.Heartbeat());
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(gateway.sent.back().route.remote_udp_port, 2222);
  peer.Send(peer.Heartbeat(), Arrival::kReplayed);
  MaybeHandOver();
  Send(1);
  EXPECT_EQ(gateway.sent.back().route.remote_udp_port, 1111);
}

}  // namespace
}  // namespace hitless::sctp::testing
