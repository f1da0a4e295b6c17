// Peers behind NATs and firewalls, and addresses that lead elsewhere.

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Nat : public ::testing::Test, protected GatewayAndPeer {
 protected:
  void RejectByAbort(const Route& route) {
    gateway.Receive(route, peer.Build(peer.tag, peer.Plain(kAbort, {}, wire::kTagReflected)));
    gateway.Flush();
  }
  void RejectByIcmp(const SentPacket& packet) {
    gateway.engine().OnProtocolUnreachable(gateway.now(), {packet.route, packet.bytes});
    gateway.Flush();
  }
  void TakeOverAndAdopt() {
    gateway.HandOver();
    gateway.engine().SetHoldsMatesAddress(gateway.now(), true);
    gateway.Flush();
  }
  SentPacket Next(wire::ChunkType type) {
    peer.Take();
    return peer.LastPacketWith(type);
  }
  std::vector<IpAddress> AddressesInInitAck() {
    peer.SendWithTag({}, peer.Init());
    peer.Take();
    const wire::Init init = *wire::Init::Parse(peer.Last(kInitAck));
    std::vector<IpAddress> named;
    for (const wire::Parameter parameter : init.parameters) {
      if (const auto address = wire::ParseAddress(parameter)) named.push_back(*address);
    }
    return named;
  }
};

TEST_F(Nat, RejectionOfAPathThatHasNeverWorkedEndsNothing) {
  Connect();
  gateway.HandOver();
  Send(1);
  const SentPacket data = Next(kData);
  RejectByIcmp(data);
  RejectByAbort(data.route);
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_F(Nat, StrangerAtAListedAddressCannotEndTheAssociation) {
  peer.other_addresses = {kPeerSecond};
  Connect();
  RejectByAbort(peer.LastPacketWith(kHeartbeat).route);
  Send(1);
  EXPECT_EQ(Next(kData).route, peer.route);
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_F(Nat, RejectionOfAPathThatWasOutOfUseIsCheckedOnThePathInUse) {
  Connect();
  ProveStandbysPaths();
  gateway.Advance(10s);
  gateway.engine().SetMateServes(gateway.now(), true);
  gateway.Flush();
  peer.Take();
  Route idle = peer.route;
  idle.local = kSideB;
  RejectByAbort(idle);
  EXPECT_TRUE(inbox().downs.empty());
  EXPECT_EQ(Next(kHeartbeat).route, peer.route);
  RejectByAbort(peer.route);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
}

TEST_F(Nat, RejectionThatAnAnswerHasOvertakenIsCheckedOnThePathInUse) {
  Connect();
  ProveStandbysPaths();
  Route opened = peer.route;
  opened.local = kSideB;
  RejectByAbort(opened);
  EXPECT_TRUE(inbox().downs.empty());
  RejectByAbort(peer.route);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
}

TEST_F(Nat, RejectionThatASuccessorReplaysEndsNothing) {
  Connect();
  ProveStandbysPaths();
  Route walled = peer.route;
  walled.local = kSideB;
  gateway.HandOver();
  gateway.Receive(walled, peer.Build(peer.tag, peer.Plain(kAbort, {}, wire::kTagReflected)), Arrival::kReplayed);
  gateway.Flush();
  EXPECT_TRUE(inbox().downs.empty());
  RejectByAbort(walled);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
}

// With shadowing both machines hear it, and the link may hold the standby's copy up until the wall has opened.
TEST_F(Nat, LateCopyOfARejectionEndsNothing) {
  Connect();
  ProveStandbysPaths();
  gateway.Advance(40ms);
  Route opened = peer.route;
  opened.local = kSideB;
  gateway.Receive(opened, peer.Build(peer.tag, peer.Plain(kAbort, {}, wire::kTagReflected)), Arrival::kOverheard);
  gateway.Flush();
  EXPECT_TRUE(inbox().downs.empty());
  RejectByAbort(opened);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
}

class NatBeforeTheStandby : public Nat {
 protected:
  void RejectStandbysPath(Arrival arrival) {
    Connect();
    gateway.engine().SetMateServes(gateway.now(), true);
    gateway.Flush();
    peer.AnswerEveryHeartbeat();
    gateway.Advance(2s);
    peer.AnswerEveryHeartbeat();
    gateway.Advance(500ms);
    peer.Take();
    Route opened = peer.route;
    opened.local = kSideB;
    gateway.Receive(opened, peer.Build(peer.tag, peer.Plain(kAbort, {}, wire::kTagReflected)), arrival);
    gateway.Flush();
  }
};

TEST_F(NatBeforeTheStandby, FreshRejectionEndsTheAssociation) {
  RejectStandbysPath(Arrival::kDirect);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
}

TEST_F(NatBeforeTheStandby, RejectionThatHasWaitedInTheLinkIsCheckedOnThePathInUse) {
  RejectStandbysPath(Arrival::kRelayed);
  EXPECT_TRUE(inbox().downs.empty());
  EXPECT_FALSE(peer.Take(kHeartbeat).empty());
  EXPECT_GT(std::ranges::count(peer.taken, peer.route, &SentPacket::route), 0);
  RejectByAbort(peer.route);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
}

// journal/bug-nat-passes-only-heartbeats.md
class NatWithStaleTags : public Nat {
 protected:
  NatWithStaleTags() {
    gateway.config.listeners[0].transport = peer.route.transport = Transport::kIp;
    peer.route.remote_udp_port = 0;
    Connect();
    ProveStandbysPaths();
    TakeOverAndAdopt();
    peer.AnswerEveryHeartbeat();
    gateway.Advance(2s);
    peer.Take();
  }
};

TEST_F(NatWithStaleTags, RejectionOfTheSecondPathIsCheckedOnThatOfTheHandshake) {
  Send(1);
  const SentPacket data = Next(kData);
  ASSERT_EQ(data.route.local, kSideB);
  RejectByIcmp(data);
  RejectByAbort(data.route);
  ASSERT_TRUE(inbox().downs.empty());
  peer.AnswerEveryHeartbeat();
  Send(1);
  const SentPacket next = Next(kData);
  EXPECT_EQ(next.route.local, kSideA);
  RejectByIcmp(next);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
}

TEST_F(NatWithStaleTags, RejectionEndsNothingWhileTheFormerPrimaryDoesNotServeYet) {
  for (int there_and_back = 0; there_and_back < 2; ++there_and_back) gateway.HandOver();
  Send(1);
  const SentPacket data = Next(kData);
  RejectByIcmp(data);
  EXPECT_TRUE(inbox().downs.empty());
  gateway.Advance(1s);
  RejectByIcmp(data);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerAborted));
}

TEST_F(NatWithStaleTags, DataLeavesAPathThatAnswersOnlyHeartbeats) {
  int lost = 0;
  for (uint32_t number = 1; number <= 10; ++number) {
    Send(1);
    for (SentPacket data = Next(kData); data.route.local == kSideB; data = peer.LastPacketWith(kData)) {
      ++lost;
      while (peer.Take(kData).empty()) gateway.Advance(10ms);
    }
    peer.Send(peer.Sack(number));
    for (int step = 0; step < 100; ++step, peer.AnswerEveryHeartbeat()) gateway.Advance(10ms);
  }
  EXPECT_EQ(lost, 2);
}

// If an earlier association closed on that path, the NAT forgets it after 10 s of quiet, and only the peer can reopen
// it.
TEST_F(NatWithStaleTags, QuietSecondPathIsKeptOpen) {
  Instant used_at = gateway.now();
  for (int step = 0; step < 1200; ++step, gateway.Advance(100ms)) {
    peer.AnswerEveryHeartbeat([&](const Route& route) {
      if (route.local == kSideB) used_at = gateway.now();
      return true;
    });
    ASSERT_LT(gateway.now(), used_at + 8s) << "the NAT forgets the path";
  }
}

TEST_F(NatWithStaleTags, DataFollowsARepeatedShutdownToThePathOfTheHandshake) {
  Send(1);
  ASSERT_EQ(Next(kData).route.local, kSideB);
  for (int repeats = 0; repeats < 2; ++repeats, gateway.Advance(40ms)) peer.Send(peer.Shutdown(0));
  ASSERT_FALSE(peer.Take(kData).empty()) << "the close waits for our timeout";
  EXPECT_EQ(peer.LastPacketWith(kData).route.local, kSideA);
}

// Earlier chunks of the flight may have taken the other path.
TEST_F(NatWithStaleTags, RepeatedShutdownDrawsOverdueDataOnThePathOfTheHandshakeToo) {
  Send(1);
  peer.Take();
  for (int repeats = 0; repeats < 2; ++repeats) peer.Send(peer.Shutdown(0));
  ASSERT_EQ(Next(kData).route.local, kSideA);
  peer.Send(peer.Shutdown(0));
  EXPECT_EQ(peer.Take(kData), Lines{}) << "that may be on its way";
  gateway.Advance(gateway.config.listeners[0].group.rto_min * 3 / 4);
  ASSERT_EQ(peer.Take(kData), Lines{});
  peer.Send(peer.Shutdown(0));
  EXPECT_FALSE(peer.Take(kData).empty());
}

TEST_F(Nat, PacketWhosePortWasTranslatedDrawsNoAbort) {
  Connect();
  ++peer.port;
  peer.Send(peer.Data(1, "x"));
  EXPECT_EQ(peer.Take(), Lines{});
  peer.SendWithTag(peer.gateway_tag.next(), peer.Data(1, "x"));
  EXPECT_EQ(peer.Take(), Lines{"ABORT"});
}

TEST_F(Nat, SurvivorUsesTheAdoptedAddressIfOnlyThatHasEverWorked) {
  Connect();
  TakeOverAndAdopt();
  peer.Take();
  peer.Send(peer.Data(1, "x"));
  EXPECT_EQ(Next(kSack).route.local, kSideA);
  Send(1);
  EXPECT_EQ(Next(kData).route.local, kSideA);
}

TEST_F(Nat, EachMoveOfTheMatesAddressIsFollowedByAHeartbeatFromIt) {
  Connect();
  ProveStandbysPaths();
  TakeOverAndAdopt();
  EXPECT_EQ(Next(kHeartbeat).route.local, kSideA);
  peer.AnswerHeartbeat();
  gateway.Advance(2s);
  EXPECT_EQ(peer.Take(kHeartbeat), Lines{});
  gateway.engine().SetMateServes(gateway.now(), true);
  gateway.Flush();
  EXPECT_EQ(Next(kHeartbeat).route.local, kSideA);
}

TEST_F(Nat, WithShadowingTheHeartbeatOfAMoveWaitsForTheBacklog) {
  Connect();
  ProveStandbysPaths();
  peer.Take();
  gateway.HandOver({.missed_no_packets = true});
  gateway.engine().SetHoldsMatesAddress(gateway.now(), true);
  gateway.Flush();
  EXPECT_EQ(peer.Take(kHeartbeat), Lines{});
  gateway.Advance(35ms);
  EXPECT_EQ(peer.Take(kHeartbeat).size(), 1u);
}

TEST_F(Nat, SuccessorKnowsTheUdpPortOfEachPath) {
  Connect();
  ProveStandbysPaths();
  const Route first = peer.route;
  const Route second{kSideB, kPeer, 40000, Transport::kUdp};
  for (const Route& route : {second, first}) {
    peer.route = route;
    peer.Send(peer.Heartbeat());
  }
  for (const Route& route : {second, first, second}) {
    gateway.HandOver();
    Send(1);
    EXPECT_EQ(Next(kData).route, route);
  }
}

class SecondUdpPort : public Nat {
 protected:
  SecondUdpPort() {
    Connect();
    other.route.remote_udp_port = 40000;
    other.tag = peer.tag.next();
    other.SendWithTag({}, other.Init());
    other.Take();
  }
  ScriptedPeer other{gateway};
};

TEST_F(SecondUdpPort, DoesNotEndAnAssociationThatAnswers) {
  for (int tries = 0; tries < 5; ++tries) {
    other.Send(other.CookieEcho());
    peer.AnswerEveryHeartbeat();
    gateway.Advance(1s);
  }
  EXPECT_TRUE(inbox().downs.empty());
  EXPECT_EQ(inbox().ups.size(), 1u);
}

TEST_F(SecondUdpPort, RestartsAnAssociationThatIsSilent) {
  other.Send(other.CookieEcho());
  gateway.Advance(3s);
  other.Send(other.CookieEcho());
  EXPECT_TRUE(EndedBy(CloseReason::kPeerRestarted));
  EXPECT_EQ(inbox().ups.size(), 2u);
}

TEST_F(Nat, HandshakeNamesThePublicAddresses) {
  const IpAddress public_a = Ip("198.18.0.1"), public_b = Ip("198.18.0.2");
  gateway.config.public_addresses = {{kSideA, public_a}, {kSideB, public_b}};
  EXPECT_EQ(AddressesInInitAck(), (std::vector{public_a, public_b}));
}

TEST_F(Nat, UselessAddressesTakeNoneOfAPeersPlaces) {
  gateway.config.ignored_addresses = {{Ip("172.17.0.0"), 16}};
  for (size_t count = 1; count <= kMaxPeerAddresses; ++count) {
    peer.other_addresses.push_back(Ip("2001:db8::" + std::to_string(count)));
    peer.other_addresses.push_back(Ip("172.17.0." + std::to_string(count)));
  }
  peer.other_addresses.push_back(kPeerSecond);
  Connect();
  const PeerAddresses& kept = gateway.store().table().Find(id)->addresses;
  ASSERT_EQ(kept.list.size(), 2u);
  EXPECT_EQ(kept.list[1].ip, kPeerSecond);
}

}  // namespace
}  // namespace hitless::sctp::testing
