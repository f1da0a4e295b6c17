#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Dialing : public EngineTest {};
INSTANTIATE_TEST_SUITE_P(, Dialing, ::testing::Bool(), NameOfRun);

TEST_P(Dialing, HandshakeKeepsItsTagThroughEveryStep) {
  StartDialing();
  EXPECT_EQ(peer.Take(), Lines{"INIT"});
  const Bytes first_init = peer.taken[0].bytes;
  MaybeHandOver(0s);
  gateway.Advance(500ms);
  EXPECT_EQ(peer.Take(), Lines{"INIT"});
  EXPECT_EQ(peer.taken[0].bytes, first_init);

  peer.Send(peer.Init(kInitAck));
  EXPECT_EQ(peer.Take(), Lines{"COOKIE-ECHO"});
  MaybeHandOver(0s);
  gateway.Advance(500ms);
  EXPECT_EQ(peer.Take(), Lines{"COOKIE-ECHO"});
  EXPECT_EQ(Payload(peer.Last(kCookieEcho).value()), Payload(AsBytes("biscuit")));
  EXPECT_TRUE(inbox().ups.empty());

  peer.Send(peer.Plain(kCookieAck) + peer.Data(1, "hello"));
  EXPECT_EQ(inbox().last_application, "dialer");
  EXPECT_EQ(inbox().texts(), Lines{"hello"});
  EXPECT_EQ(gateway.counters.dials, 1u);
}

TEST_P(Dialing, PeerThatRestartsStaysWithItsDiallerThoughAnotherListensOnThatPort) {
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  peer.Send(peer.Plain(kCookieAck));
  gateway.config.listeners.push_back({.port = gateway.config.dials[0].local_port, .application = "listener"});
  MaybeHandOver();
  peer.Take();
  peer.tag = peer.tag.next();
  peer.Connect();
  ASSERT_EQ(inbox().ups.size(), 2u);
  EXPECT_EQ(inbox().last_application, "dialer");
}

TEST_P(Dialing, PrimaryThatMayHaveASuccessorEchoesOnlyToAPeerThatHasNoAssociation) {
  gateway.engine().SetUnrivalledUntil(gateway.now());
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  gateway.Advance(2s);
  EXPECT_EQ(peer.Take(kCookieEcho), Lines{});
  EXPECT_NE(wire::CommonHeader::Read(peer.LastPacketWith(kHeartbeat).bytes).tag, peer.tag);

  const Script knows_none = peer.Plain(kAbort, {}, wire::kTagReflected);
  for (int answers = 0; answers < 2; ++answers) peer.Send(knows_none);
  EXPECT_EQ(peer.Take(), Lines{"COOKIE-ECHO"});
  peer.Send(peer.Plain(kCookieAck));
  peer.Send(knows_none);
  EXPECT_EQ(inbox().ups.size(), 1);
  EXPECT_TRUE(inbox().downs.empty());
}

// A primary that may have a successor has given an association up, and its ABORT was lost. It has dialled again.
class PeerWithOurOldAssociation : public ::testing::Test, protected GatewayAndPeer {
 protected:
  PeerWithOurOldAssociation() {
    StartDialing();
    peer.Take();
    peer.Send(peer.Init(kInitAck));
    peer.Send(peer.Plain(kCookieAck));
    old_tag = peer.gateway_tag;
    gateway.engine().SetUnrivalledUntil(gateway.now());
    while (inbox().downs.empty()) gateway.Advance(100ms);
    peer.Take();
    while (peer.Take(kInit).empty()) gateway.Advance(100ms);
    peer.Send(peer.Init(kInitAck));
  }

  wire::VerificationTag old_tag;
};

TEST_F(PeerWithOurOldAssociation, IsToldOfItsEndWithoutTheBarrierAndNoOtherIs) {
  peer.Take();
  peer.gateway_tag = {old_tag.value + 1};
  peer.Send(peer.Data(1, "to a successor"));
  EXPECT_EQ(peer.Take(), Lines{});

  peer.gateway_tag = old_tag;
  peer.Send(peer.Data(1, "to us"));
  ASSERT_EQ(peer.Take(kAbort).size(), 1);
  EXPECT_FALSE(peer.LastPacketWith(kAbort).after_barrier);
  EXPECT_EQ(wire::CommonHeader::Read(peer.LastPacketWith(kAbort).bytes).tag, old_tag);
}

TEST_F(PeerWithOurOldAssociation, IsDialledThoughItSendsNothing) {
  peer.Take();
  gateway.Advance(1min);
  EXPECT_TRUE(std::ranges::any_of(peer.Take(), [](const std::string& line) {
    return line.starts_with("COOKIE-ECHO") || line.starts_with("ABORT");
  }));
  EXPECT_EQ(wire::CommonHeader::Read(peer.LastPacketWith(kAbort).bytes).tag, old_tag);
}

TEST_P(Dialing, CookieFromBeforeAnySuccessorIsStillEchoed) {
  gateway.engine().SetUnrivalledUntil(gateway.now() + 1ms);
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  peer.Take();
  gateway.Advance(500ms);
  EXPECT_EQ(peer.Take(), Lines{"COOKIE-ECHO"});
}

TEST_P(Dialing, AttemptIsNotGivenUpWhileThePeerSendsData) {
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  for (int step = 0; step < 30; ++step) {
    gateway.Advance(5s);
    peer.Send(peer.Data(1, "hello"));
  }
  peer.Send(peer.Plain(kCookieAck) + peer.Data(1, "hello"));
  EXPECT_EQ(inbox().texts(), Lines{"hello"});
}

TEST_P(Dialing, UnansweredCookieEchoIsRepeatedFromEachSideInTurn) {
  StartDialing();
  gateway.engine().SetMateServes(gateway.now(), true);
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  std::vector<IpAddress> sources;
  while (sources.size() < 3) {
    if (!peer.Take(kCookieEcho).empty()) sources.push_back(peer.taken.back().route.local);
    gateway.Advance(100ms);
  }
  EXPECT_NE(sources[1], sources[0]);
  EXPECT_EQ(sources[2], sources[0]);
}

TEST_P(Dialing, PeerGetsNoSackUnaskedIfItCanHaveNoEarlierAssociation) {
  StartDialing();
  for (int dials = 0; dials < 2; ++dials) {
    peer.Take();
    peer.Send(peer.Init(kInitAck));
    peer.Send(peer.Plain(kCookieAck));
    gateway.Advance(2s);
    EXPECT_EQ(peer.Take(), Lines{"COOKIE-ECHO"});
    peer.Send(peer.Plain(kAbort));
    gateway.Advance(1100ms);
  }
}

TEST_P(Dialing, InvalidInitAckIsAborted) {
  const auto answer_to = [&](ScriptedPeer& broken) {
    gateway.Advance(1100ms);
    broken.gateway_port = 3000;
    broken.Take();
    broken.Send(broken.Init(kInitAck));
    EXPECT_EQ(gateway.store().table().size(), 0u);
    const Lines lines = broken.Take();
    const bool reflected = broken.Last(kAbort).tag_reflected();
    EXPECT_EQ(wire::CommonHeader::Read(broken.taken[0].bytes).tag, reflected ? broken.gateway_tag : broken.tag);
    return std::pair(lines, reflected);
  };
  MaybeHandOver();
  StartDialing();
  ScriptedPeer without_tag(gateway), without_streams(gateway);
  without_tag.tag = {};
  without_streams.streams = 0;
  peer.extra_parameters = [](wire::Writer& writer) {
    writer.PutParameter(wire::ParameterType::kHostName, AsBytes("a"));
  };
  EXPECT_EQ(answer_to(without_tag), std::pair(Lines{"ABORT cause 7"}, true));
  EXPECT_EQ(answer_to(without_streams), std::pair(Lines{"ABORT cause 7"}, true));
  EXPECT_EQ(answer_to(peer), std::pair(Lines{"ABORT cause 5"}, false));
}

TEST_P(Dialing, ProtocolUnreachableEndsTheAttemptOnlyIfItQuotesOurInit) {
  StartDialing();
  peer.Take();
  const SentPacket init = peer.taken[0];
  MaybeHandOver(0s);
  Bytes forged = init.bytes;
  forged[16] ^= 1;
  for (const ByteView quoted : {ByteView(forged), ByteView(init.bytes).first(8)}) {
    gateway.engine().OnProtocolUnreachable(gateway.now(), {init.route, quoted});
  }
  EXPECT_EQ(gateway.store().table().size(), 1u);
  gateway.engine().OnProtocolUnreachable(gateway.now(), {init.route, init.bytes});
  EXPECT_EQ(gateway.store().table().size(), 0u);
}

TEST_P(Dialing, PeerThatWeMayHaveRestartedGetsASackUnasked) {
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  peer.Send(peer.Plain(kCookieAck));
  gateway.engine().Abort(inbox().ups.back().id);  // The ABORT may be lost.
  MaybeHandOver(0s);
  gateway.Advance(1100ms);
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  peer.Send(peer.Plain(kCookieAck));
  gateway.Advance(2s);
  EXPECT_EQ(peer.Take(kSack), Lines(3, "SACK 0"));
}

TEST_P(Dialing, AfterALossOfStateThePeerIsAbortedOnceAndDialledAnew) {
  MaybeHandOver();
  StartDialing();
  peer.Take();
  gateway.HandOver({.expects_leftovers = true});
  gateway.Flush();
  for (const size_t aborts : {1, 0}) {
    EXPECT_EQ(peer.Take(kInit).size(), 1u);
    peer.Send(peer.Init(kInitAck));
    peer.Send(peer.Plain(kCookieAck));
    EXPECT_EQ(peer.Take(kAbort).size(), aborts);
    gateway.Advance(1100ms);
  }
  EXPECT_EQ(inbox().ups.size(), 2u);
  EXPECT_EQ(inbox().downs.size(), 1u);
}

TEST_P(Dialing, EarlierAssociationIsAbortedThoughOurInitIsUnanswered) {
  StartDialing();
  MaybeHandOver(0s);
  peer.Take();
  peer.SendWithTag({peer.gateway_tag.value ^ 1}, peer.Data(1, "old"));
  EXPECT_EQ(peer.Take(kAbort).size(), 1u);
  peer.Send(peer.Init(kInitAck));
  peer.Send(peer.Plain(kCookieAck));
  EXPECT_EQ(inbox().ups.size(), 1u);
}

TEST_P(Dialing, GivesUpAndDialsAgainWithANewTag) {
  StartDialing();
  peer.Take();
  const VerificationTag first_tag = peer.gateway_tag;
  MaybeHandOver(0s);
  gateway.Advance(55s);
  EXPECT_EQ(peer.Take(), Lines(8, "INIT"));
  EXPECT_EQ(peer.gateway_tag, first_tag);
  gateway.Advance(2s);
  peer.Take();
  EXPECT_NE(peer.gateway_tag, first_tag);
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_P(Dialing, TriesEachAddressInTurn) {
  MaybeHandOver();
  gateway.config.dials = {{.addresses = {kPeer, kPeerSecond}, .port = 5000}};
  gateway.engine().Reconfigure(gateway.now());
  gateway.Advance(600ms);
  ASSERT_EQ(peer.Take(), Lines(2, "INIT"));
  EXPECT_EQ(peer.taken[0].route.remote, kPeer);
  EXPECT_EQ(peer.taken[1].route.remote, kPeerSecond);
}

TEST_P(Dialing, RedialsAfterTheAssociationEnds) {
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  peer.Send(peer.Plain(kCookieAck));
  MaybeHandOver();
  peer.Send(peer.Plain(kAbort));
  gateway.Advance(999ms);
  EXPECT_EQ(peer.Take(kInit), Lines{});
  gateway.Advance(1ms);
  EXPECT_EQ(peer.Take(), Lines{"INIT"});
}

TEST_P(Dialing, RefusalAndStaleCookieEndTheAttempt) {
  StartDialing();
  peer.Take();
  MaybeHandOver(0s);
  peer.Send(peer.Plain(kAbort));
  EXPECT_EQ(gateway.store().table().size(), 0u);
  gateway.Advance(1s);
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  peer.Send(peer.Plain(kError, {0, 3, 0, 8, 0, 0, 0, 1}));
  EXPECT_EQ(gateway.store().table().size(), 0u);
  EXPECT_EQ(gateway.counters.dials, 2u);
}

TEST_P(Dialing, CollisionMakesOneAssociation) {
  StartDialing();
  peer.Take();
  const VerificationTag dialled_tag = peer.gateway_tag;
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(peer.Take(), Lines{"INIT-ACK"});
  EXPECT_EQ(peer.gateway_tag, dialled_tag);
  peer.Send(peer.Init(kInitAck));
  MaybeHandOver(0s);
  peer.Send(peer.CookieEcho());
  peer.Send(peer.Plain(kCookieAck));
  EXPECT_EQ(peer.Take(), (Lines{"COOKIE-ECHO", "COOKIE-ACK"}));
  EXPECT_EQ(inbox().ups.size(), 1u);
  gateway.Advance(5s);
  EXPECT_EQ(peer.Take(), Lines{});
}

TEST_P(Dialing, CollisionAdoptsThePeersNewerTag) {
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  peer.tag = {0x22222222};
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  MaybeHandOver(0s);
  peer.Send(peer.CookieEcho());
  ASSERT_EQ(peer.Take(), Lines{"COOKIE-ACK"});
  EXPECT_EQ(wire::Packet::Parse(peer.taken[0].bytes)->header.tag, peer.tag);
}

TEST_P(Dialing, UnknownParameterIsReportedBehindTheCookie) {
  StartDialing();
  peer.Take();
  MaybeHandOver(0s);
  peer.extra_parameters = [](wire::Writer& writer) { writer.PutParameter(wire::ParameterType{0x4000}, {}); };
  peer.Send(peer.Init(kInitAck));
  EXPECT_EQ(peer.Take(), (Lines{"COOKIE-ECHO", "ERROR cause 8"}));
  EXPECT_EQ(peer.taken.size(), 1u);
}

TEST_P(Dialing, CookieIsEchoedAtOnceTheWayThatDataComesThroughTheMate) {
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  peer.Take();
  peer.Send(peer.Data(1, "hello"));
  EXPECT_EQ(peer.Take(), Lines{});
  peer.Send(peer.Data(1, "hello"), Arrival::kRelayed);
  EXPECT_EQ(peer.Take(), Lines{"COOKIE-ECHO"});
}

TEST_P(Dialing, HeartbeatThatOvertakesTheCookieAckIsAnswered) {
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  MaybeHandOver(0s);
  peer.Send(peer.Heartbeat());
  EXPECT_EQ(peer.Take(kHeartbeatAck).size(), 1u);
}

// journal/proxy.md. The standby has answered a heartbeat of a server that aborts every stranger.
TEST_P(Dialing, RejectionOfAnotherPathThatOvertakesTheCookieAckIsNoRefusal) {
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  Route standbys = peer.route;
  standbys.local = kSideB;
  gateway.Receive(standbys, peer.Build(peer.tag, peer.Plain(kAbort, {}, wire::kTagReflected)), Arrival::kRelayed);
  gateway.Flush();
  peer.Send(peer.Plain(kCookieAck));
  EXPECT_EQ(inbox().ups.size(), 1u);
}

TEST_P(Dialing, RejectionOfTheCookieIsARefusal) {
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  gateway.Receive(peer.route, peer.Build(peer.tag, peer.Plain(kAbort, {}, wire::kTagReflected)));
  gateway.Flush();
  peer.Send(peer.Plain(kCookieAck));
  EXPECT_TRUE(inbox().ups.empty());
}

}  // namespace
}  // namespace hitless::sctp::testing
