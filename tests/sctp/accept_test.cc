#include "sctp/handshake/recent_tags.h"
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Accept : public EngineTest {};
INSTANTIATE_TEST_SUITE_P(, Accept, ::testing::Bool(), NameOfRun);

TEST_P(Accept, FourPacketsOpenAnAssociation) {
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(peer.Take(), Lines{"INIT-ACK"});
  EXPECT_EQ(gateway.store().table().size(), 0u);
  MaybeHandOver();
  peer.Send(peer.CookieEcho());
  EXPECT_EQ(peer.Take(), Lines{"COOKIE-ACK"});
  ASSERT_EQ(inbox().ups.size(), 1u);
  EXPECT_EQ(inbox().last_application, "echo");
  EXPECT_EQ(inbox().ups[0].peer_addresses, std::vector{kPeer});
  EXPECT_EQ(inbox().ups[0].inbound_streams, 4);
  EXPECT_EQ(inbox().ups[0].outbound_streams, 4);
}

TEST_P(Accept, InitAckNamesBothSidesAndLeavesFromTheAddressWrittenTo) {
  MaybeHandOver();
  peer.route.local = kSideB;
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  const wire::Init init = *wire::Init::Parse(peer.Last(kInitAck));
  std::vector<IpAddress> named;
  for (const wire::Parameter parameter : init.parameters) {
    if (const auto address = wire::ParseAddress(parameter)) named.push_back(*address);
  }
  EXPECT_EQ(named, (std::vector{kSideB, kSideA}));
  EXPECT_EQ(peer.taken[0].route, peer.route);
}

TEST_P(Accept, DataMayRideWithTheCookie) {
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  MaybeHandOver();
  peer.Send(peer.CookieEcho() + peer.Data(1, "early"));
  EXPECT_EQ(peer.Take(), (Lines{"COOKIE-ACK", "SACK 1"}));
  EXPECT_EQ(inbox().texts(), Lines{"early"});
}

TEST_P(Accept, WorksOverIpv6AndDirectlyOverIp) {
  gateway.config.addresses = {{{Ip("2001:db8::a")}, {Ip("2001:db8::b")}}};
  gateway.config.listeners[0].transport = Transport::kIp;
  peer.route = {Ip("2001:db8::a"), Ip("2001:db8::1"), 0, Transport::kIp};
  Connect();
  MaybeHandOver();
  Send(1);
  EXPECT_EQ(peer.Take(), Lines{"DATA 1"});
  EXPECT_EQ(peer.taken[0].route,
            (Route{Ip(GetParam() ? "2001:db8::b" : "2001:db8::a"), peer.route.remote, 0, Transport::kIp}));
}

TEST_P(Accept, PeerOutsideTheAllowListIsAbortedBehindTheBarrier) {
  gateway.config.listeners[0].allow = {*IpNetwork::Parse("203.0.113.0/24")};
  MaybeHandOver();
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(peer.Take(), Lines{"ABORT"});
  EXPECT_TRUE(peer.taken[0].after_barrier);
  EXPECT_EQ(wire::Packet::Parse(peer.taken[0].bytes)->header.tag, peer.tag);
}

TEST_P(Accept, FirstListenerThatAllowsThePeerOwnsIt) {
  gateway.config.listeners[0].allow = {*IpNetwork::Parse("203.0.113.0/24")};
  gateway.config.listeners.push_back({.port = kServicePort, .application = "second"});
  MaybeHandOver();
  Connect();
  EXPECT_EQ(inbox().last_application, "second");
}

TEST_P(Accept, FullGatewayRefuses) {
  gateway.config.max_associations = 1;
  Connect();
  MaybeHandOver();
  ++peer.port;
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(peer.Take(), Lines{"ABORT cause 4"});
}

TEST_P(Accept, InvalidInitIsAbortedOrIgnored) {
  MaybeHandOver();
  peer.SendWithTag({1}, peer.Init());
  peer.SendWithTag({}, peer.Init() + peer.Heartbeat());
  EXPECT_EQ(peer.Take(), Lines{});
  peer.extra_parameters = [](wire::Writer& writer) {
    writer.PutParameter(wire::ParameterType::kHostName, AsBytes("a"));
  };
  peer.SendWithTag({}, peer.Init());
  peer.streams = 0;
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(peer.Take(), (Lines{"ABORT cause 5", "ABORT cause 7"}));
}

TEST_P(Accept, UnknownParametersAreTreatedAsTheirHighBitsSay) {
  peer.extra_parameters = [](wire::Writer& writer) {
    for (const uint16_t type : {0x8100, 0xc101, 0x4102, 0xc103}) writer.PutParameter(wire::ParameterType{type}, {});
  };
  MaybeHandOver();
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  const wire::Init init = *wire::Init::Parse(peer.Last(kInitAck));
  std::vector<uint16_t> reported;
  for (const wire::Parameter parameter : init.parameters) {
    if (parameter.type() == wire::ParameterType::kUnrecognized) reported.push_back(wire::Load16(parameter.value(), 0));
  }
  EXPECT_EQ(reported, (std::vector<uint16_t>{0xc101, 0x4102}));
}

TEST_P(Accept, OnlyAFewAddressesInScopeAreKept) {
  peer.other_addresses = {Ip("127.0.0.1"), Ip("224.0.0.1"), Ip("fe80::1"), Ip("0.0.0.0"), kSideB};
  for (int i = 0; i < 100; ++i) peer.other_addresses.push_back(Ip("10.0.0." + std::to_string(i)));
  MaybeHandOver();
  Connect();
  ASSERT_EQ(inbox().ups[0].peer_addresses.size(), kMaxPeerAddresses);
  EXPECT_EQ(inbox().ups[0].peer_addresses[1], Ip("10.0.0.0"));
}

TEST_P(Accept, ForgedOrMisdirectedCookieIsIgnored) {
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  MaybeHandOver();
  peer.SendWithTag(peer.gateway_tag.next(), peer.CookieEcho());
  EXPECT_EQ(peer.Take(), Lines{});
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  peer.cookie[20] ^= 1;
  peer.Send(peer.CookieEcho());
  EXPECT_EQ(peer.Take(), Lines{});
  EXPECT_EQ(gateway.counters.cookies_refused, 2u);
}

TEST_P(Accept, CookieOfALostLineageIsAbortedAfterAColdStart) {
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  gateway.HandOver({.expects_leftovers = true});
  peer.cookie.back() ^= 1;  // The new lineage has another secret.
  peer.Send(peer.CookieEcho());
  ASSERT_EQ(peer.Take(kAbort).size(), 1u);
  EXPECT_TRUE(peer.LastPacketWith(kAbort).after_barrier);
}

TEST_P(Accept, CookieOfALostLineageIsAbortedByTheColdStartsSuccessorToo) {
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  gateway.HandOver({.expects_leftovers = true});
  gateway.HandOver({.has_predecessor = true});
  peer.cookie.back() ^= 1;
  peer.Send(peer.CookieEcho());
  EXPECT_EQ(peer.Take(kAbort).size(), 1u);
}

TEST_P(Accept, StaleCookieIsReported) {
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  MaybeHandOver();
  gateway.Advance(61s);
  peer.Send(peer.CookieEcho());
  EXPECT_EQ(peer.Take(), Lines{"ERROR cause 3"});
  EXPECT_TRUE(inbox().ups.empty());
}

TEST_P(Accept, RepeatedCookieIsAcknowledgedAgainAndChangesNothing) {
  Connect();
  peer.Send(peer.Data(1, "once"));
  MaybeHandOver();
  peer.Take();
  peer.Send(peer.CookieEcho() + peer.Data(1, "once"));
  EXPECT_EQ(peer.Take(), (Lines{"COOKIE-ACK", "SACK 1 again 1"}));
  EXPECT_EQ(inbox().ups.size(), 1u);
  EXPECT_EQ(inbox().texts(), Lines{"once"});
}

TEST_P(Accept, CookieNeverReopensAClosedAssociation) {
  Connect();
  peer.Send(peer.Plain(kAbort));
  MaybeHandOver();
  peer.Send(peer.CookieEcho() + peer.Data(1, "twice"));
  EXPECT_EQ(peer.Take(), Lines{});
  EXPECT_EQ(inbox().ups.size(), 1u);
}

TEST_P(Accept, CookieStaysDeadWhenItsTombstoneIsForgotten) {
  Connect();
  peer.Send(peer.Plain(kAbort));
  ScriptedPeer other(gateway);
  other.port = 6000;
  for (size_t i = 0; i < Tombstones::kLimit; ++i) {
    gateway.Advance(1us);
    other.Connect();
    other.Send(other.Plain(kAbort));
  }
  MaybeHandOver();
  peer.Send(peer.CookieEcho());
  EXPECT_EQ(peer.Take(), Lines{"ERROR cause 3"});
  EXPECT_EQ(gateway.store().table().size(), 0u);
  EXPECT_EQ(gateway.store().tombstones().oldest_first().size(), Tombstones::kLimit);
}

TEST_P(Accept, InitThatIsRepeatedAfterItsTombstoneIsForgottenGetsAnotherTag) {
  Connect();
  const VerificationTag first = peer.gateway_tag;
  peer.Send(peer.Plain(kAbort));
  ScriptedPeer other(gateway);
  other.port = 6000;
  for (size_t i = 0; i < Tombstones::kLimit; ++i) {
    gateway.Advance(1us);
    other.Connect();
    other.Send(other.Plain(kAbort));
  }
  MaybeHandOver();
  peer.Take();
  Connect();
  EXPECT_NE(peer.gateway_tag, first);
}

TEST_P(Accept, ForgottenTombstoneSparesTheCookiesThatWaitedBehindItsOwn) {
  MaybeHandOver();
  ScriptedPeer ahead(gateway);
  ahead.port = 6000;
  for (ScriptedPeer* const dialler : {&ahead, &peer}) {
    dialler->SendWithTag({}, dialler->Init());
    dialler->Take();
    gateway.Advance(1ms);
  }
  ahead.Send(ahead.CookieEcho());
  ahead.Send(ahead.Plain(kAbort));
  for (size_t i = 0; i < Tombstones::kLimit; ++i) {
    ahead.Connect();
    ahead.Send(ahead.Plain(kAbort));
  }
  peer.Send(peer.CookieEcho());
  EXPECT_EQ(peer.Take(kCookieAck).size(), 1u);
}

TEST_P(Accept, HeartbeatThatOvertakesItsCookieIsNotAborted) {
  MaybeHandOver();
  peer.route.local = own_address();
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  gateway.Advance(RecentTags::kGeneration);
  peer.Send(peer.Heartbeat());
  peer.Send(peer.CookieEcho());
  EXPECT_EQ(peer.Take(), Lines{"COOKIE-ACK"});
}

TEST_P(Accept, HeartbeatIsAbortedOnceItsAssociationHasEndedOrNoCookieCame) {
  MaybeHandOver();
  Connect();
  peer.Send(peer.Plain(kAbort));
  peer.Send(peer.Heartbeat());
  EXPECT_EQ(peer.Take(), Lines{"ABORT"});
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  gateway.Advance(2 * RecentTags::kGeneration);
  peer.Send(peer.Heartbeat());
  EXPECT_EQ(peer.Take(), Lines{"ABORT"});
}

TEST_P(Accept, AbortThatWaitsAtTheBarrierIsOvertakenByTheHandshake) {
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  MaybeHandOver();
  peer.Send(peer.Data(1, "early"));
  ASSERT_EQ(peer.Take(), Lines{"ABORT"});
  const SentPacket abort = peer.taken[0];
  EXPECT_FALSE(ReachesAssociation(gateway.store(), {abort.route, abort.bytes}));
  peer.Send(peer.CookieEcho());
  EXPECT_TRUE(ReachesAssociation(gateway.store(), {abort.route, abort.bytes}));
}

TEST_P(Accept, RestartEndsOneAssociationAndOpensAnother) {
  Connect();
  Send(1);
  const Script old_cookie = peer.CookieEcho();
  const VerificationTag old_tag = peer.gateway_tag;
  peer.tag = {0x22222222};
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  EXPECT_TRUE(inbox().downs.empty());
  MaybeHandOver();
  peer.Send(peer.CookieEcho());
  EXPECT_TRUE(EndedBy(CloseReason::kPeerRestarted));
  EXPECT_EQ(inbox().failed_sends.size(), 1u);
  EXPECT_EQ(inbox().ups.at(1).restart_of, id);

  peer.SendWithTag(old_tag, old_cookie);
  peer.Send(peer.CookieEcho());
  EXPECT_EQ(inbox().ups.size(), 2u);
}

TEST_P(Accept, CookieFromBeforeAnAssociationCannotRestartIt) {
  ScriptedPeer earlier(gateway);
  earlier.tag = {0x22222222};
  earlier.SendWithTag({}, earlier.Init());
  earlier.Take();
  Connect();
  MaybeHandOver();
  earlier.Send(earlier.CookieEcho());
  EXPECT_EQ(peer.Take(), Lines{});
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_P(Accept, RestartMayNotAddAddresses) {
  Connect();
  MaybeHandOver();
  peer.route.remote = kPeerSecond;
  peer.other_addresses = {kPeer};
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(peer.Take(), Lines{"ABORT cause 11"});
  EXPECT_TRUE(inbox().downs.empty());
}

}  // namespace
}  // namespace hitless::sctp::testing
