#include <set>

#include "sctp/standby.h"
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Takeover : public ::testing::Test, protected GatewayAndPeer {
 protected:
  void TakeOver(const Startup& startup = {}) {
    peer.Take();
    gateway.HandOver(startup);
    gateway.Flush();
  }
};

TEST_F(Takeover, SurvivorSacksUnpromptedAndRepeatsItself) {
  Connect();
  peer.Post(peer.Data(1, "never SACKed") + peer.Data(3, "nor this"));
  TakeOver();
  EXPECT_EQ(peer.Take(), Lines{"SACK 1 3-3"});
  EXPECT_EQ(peer.taken[0].route.local, kSideB);
  gateway.Advance(1500ms);
  EXPECT_EQ(peer.Take(), (Lines{"SACK 1 3-3", "COOKIE-ACK", "COOKIE-ACK", "SACK 1 3-3", "COOKIE-ACK",
                                "SACK 1"}));  // The last is HoleWatch's.
  peer.Send(peer.Data(2, "x"));
  gateway.Advance(20s);
  EXPECT_EQ(peer.Take(), Lines{"SACK 3"});
}

TEST_F(Takeover, PeerThatMayNeverHaveHadItsCookieAckGetsOneUntilItShowsOtherwise) {
  Connect();
  TakeOver();
  EXPECT_EQ(peer.Take(), (Lines{"COOKIE-ACK", "SACK 0"}));
  EXPECT_EQ(peer.taken[0].route.local, kSideB);
  gateway.Advance(100ms);
  EXPECT_EQ(peer.Take(kCookieAck), Lines{"COOKIE-ACK"});
  peer.route.local = kSideB;
  peer.Send(peer.Heartbeat());
  EXPECT_EQ(peer.Take(), (Lines{"HEARTBEAT-ACK", "COOKIE-ACK"}));
  gateway.Advance(1500ms);
  EXPECT_EQ(peer.Take(kCookieAck), Lines{});
}

TEST_F(Takeover, SurvivorResendsSameBytesUnderSameTsn) {
  Connect();
  std::string text(3000, ' ');
  std::iota(text.begin(), text.end(), 0);
  gateway.Send(id, Text(text, 2));
  gateway.Flush();
  peer.Take();
  const wire::Data original = LastData();
  const Payload original_bytes(original.payload);
  TakeOver();
  peer.Send(peer.Sack(2));
  peer.Take();
  EXPECT_EQ(std::tuple(LastData().tsn, LastData().stream, LastData().ssn),
            std::tuple(original.tsn, original.stream, original.ssn));
  EXPECT_EQ(Payload(LastData().payload), original_bytes);
}

TEST_F(Takeover, OneProbeFindsThePeersPosition) {
  Connect();
  Send(20);
  TakeOver();
  Send(1);
  EXPECT_EQ(peer.Take(), (Lines{"COOKIE-ACK", "SACK 0", "DATA 1"}));
  EXPECT_TRUE(LastData().immediate);
  peer.Send(peer.Sack(16, {{2, 3}}));
  EXPECT_EQ(peer.Take(), (Lines{"DATA 17", "DATA 20", "DATA 21"}));
}

TEST_F(Takeover, LostProbeIsRepeatedLongBeforeTheTimeout) {
  Connect();
  Send(5);
  TakeOver();
  gateway.Advance(100ms);
  EXPECT_EQ(peer.Take(kData), Lines(2, "DATA 1"));
}

TEST_F(Takeover, PeersHeartbeatCutsShortTheWaitForAnUnansweredProbe) {
  Connect();
  Send(5);
  TakeOver();
  gateway.Advance(700ms);
  peer.Take();
  peer.Send(peer.Heartbeat());
  EXPECT_EQ(peer.Take(kData), Lines{"DATA 1"});
}

// Otherwise a probe that takes a dead path would never be sent by another.
TEST_F(Takeover, PeersHeartbeatsDoNotKeepAnUnansweredProbeFromTimingOut) {
  Connect();
  Send(5);
  TakeOver();
  const uint64_t before = gateway.counters.retransmission_timeouts;
  for (int beats = 0; beats < 100; ++beats) {
    gateway.Advance(50ms);
    peer.Send(peer.Heartbeat());
  }
  EXPECT_GT(gateway.counters.retransmission_timeouts, before);
}

TEST_F(Takeover, PeersHeartbeatCutsShortOurBackingOffOnceForEachTimeout) {
  Connect();
  TakeOver();
  Send(1);
  peer.Take();
  peer.Send(peer.Heartbeat());
  EXPECT_EQ(peer.Take(kData), Lines{});
  gateway.Advance(1600ms);
  peer.Take();
  peer.Send(peer.Heartbeat());
  EXPECT_EQ(peer.Take(kData), Lines{"DATA 1"});
  peer.Send(peer.Heartbeat());
  EXPECT_EQ(peer.Take(kData), Lines{});
}

TEST_F(Takeover, HorizonThatNeverLeftIsSentAll) {
  Connect();
  for (int i = 0; i < 3; ++i) gateway.Send(id, Text("x"));
  gateway.engine().Flush(gateway.now());
  TakeOver();
  peer.Send(peer.Sack(1));
  EXPECT_EQ(peer.Take(kData), (Lines{"DATA 1", "DATA 2", "DATA 3"}));
}

TEST_F(Takeover, HotAssociationCatchesUpInAFewRoundTripsWithoutATimer) {
  Connect();
  Send(10);
  for (int i = 0; i < 600; ++i) gateway.Send(id, Text(std::string(250, 'x')));  // 150 ms at 4,000 a second
  TakeOver();
  int round_trips = 0;
  for (; inbox().confirmed != RequestNumber{610}; ++round_trips) {
    ASSERT_LT(round_trips, 8);
    peer.Take();
    ASSERT_TRUE(LastData().immediate || LastData().tsn == peer.gateway_initial_tsn + 609);
    const std::vector<SentPacket> packets = peer.taken;
    for (size_t i = 0; i < packets.size(); ++i) {
      peer.taken = {packets[i]};
      if (i % 2 == 1 || i + 1 == packets.size()) peer.Post(peer.Sack(LastData().tsn - peer.gateway_initial_tsn + 1));
    }
    gateway.Flush();
  }
}

TEST_F(Takeover, ShutdownGoesOnAtOnce) {
  Connect();
  gateway.engine().Shutdown(id);
  TakeOver();
  EXPECT_EQ(peer.Take(), (Lines{"COOKIE-ACK", "SACK 0", "SHUTDOWN 0"}));
  peer.Send(peer.Shutdown(0));
  TakeOver();
  EXPECT_EQ(peer.Take(), Lines{"SHUTDOWN-ACK"});
}

TEST_F(Takeover, HandshakeGoesOnAtOnce) {
  StartDialing();
  TakeOver();
  EXPECT_EQ(peer.Take(), Lines{"INIT"});
  peer.Send(peer.Init(kInitAck));
  TakeOver();
  EXPECT_EQ(peer.Take(), Lines{"COOKIE-ECHO"});
}

TEST_F(Takeover, SweepIsPacedAndBeginsWithTheBusy) {
  for (peer.port = 1; peer.port <= 1000; ++peer.port) Connect();
  gateway.Send(inbox().ups[500].id, Text("x"));
  TakeOver();
  EXPECT_LE(gateway.sent.size(), 128u);
  EXPECT_EQ(wire::Packet::Parse(gateway.sent.at(0).bytes)->header.destination_port, 501);
  gateway.Advance(10ms);
  EXPECT_EQ(gateway.sent.size(), 1000u);
}

TEST_F(Takeover, SweepKeepsItsPaceThroughLongTurns) {
  for (peer.port = 1; peer.port <= 1000; ++peer.port) Connect();
  TakeOver();
  gateway.engine().Flush(gateway.now() + 4ms, 0s);
  gateway.Flush();
  EXPECT_EQ(gateway.sent.size(), 5 * 128u);
}

TEST_F(Takeover, QuietAssociationsTooAreSweptByTheirLatestTraffic) {
  for (peer.port = 1; peer.port <= 6000; ++peer.port) Connect();
  gateway.Send(inbox().ups[1500].id, Text("x"));
  for (size_t busy = 0; busy < 4096; ++busy) gateway.Send(inbox().ups[1501 + busy].id, Text("x"));
  TakeOver();
  gateway.Advance(34ms);
  EXPECT_TRUE(std::ranges::any_of(gateway.sent, [](const SentPacket& sent) {
    return wire::Packet::Parse(sent.bytes)->header.destination_port == 1501;
  }));
}

TEST_F(Takeover, SackIsNotRepeatedAtOnceToAPeerWhoseDataHasHadOne) {
  Connect();
  peer.Send(peer.Data(1, "x"));
  TakeOver();
  gateway.Advance(10ms);
  peer.Send(peer.Data(2, "x"));
  gateway.Advance(30ms);
  peer.Take();
  gateway.Advance(200ms);
  EXPECT_EQ(peer.Take(), Lines{});
}

TEST_F(Takeover, SuccessorThatMissedNoPacketsNeedNotAskWhereThePeerStands) {
  Connect();
  Send(2);
  TakeOver({.missed_no_packets = true});
  Send(1);
  EXPECT_EQ(peer.Take(kData), (Lines{"DATA 1", "DATA 2", "DATA 3"}));
}

TEST_F(Takeover, NewSendDoesNotWaitForTheProbesAnswerIfAddressesMove) {
  Connect();
  Send(2);
  TakeOver({.addresses_move = true});
  Send(1);
  EXPECT_EQ(peer.Take(kData), (Lines{"DATA 1", "DATA 2", "DATA 3"}));
}

TEST_F(Takeover, LateSackDoesNotRestartThePeersTimerIfAddressesMove) {
  Connect();
  peer.Post(peer.Data(1, "never SACKed"));
  TakeOver({.addresses_move = true});
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 1"});
  gateway.Advance(900ms);
  EXPECT_EQ(peer.Take(kSack), Lines{});
  gateway.Advance(300ms);
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 1"});
}

TEST_F(Takeover, SackIsNotRepeatedOnceThePeerWouldDiscardAnyOfThePredecessors) {
  Connect();
  peer.Send(peer.Data(1, "x"));
  const auto late_sacks_after = [&](uint32_t tsn) {
    TakeOver({.addresses_move = true});
    peer.Send(peer.Data(tsn, "x"));
    gateway.Advance(500ms);
    peer.Take();
    gateway.Advance(1s);
    return peer.Take(kSack);
  };
  EXPECT_EQ(late_sacks_after(1), Lines{"SACK 1"});
  EXPECT_EQ(late_sacks_after(2), Lines{});
}

TEST_F(Takeover, SendThatNeverLeftGoesBeforeAllAssociationsWithLaterTraffic) {
  peer.port = 1;
  Connect();
  const auto window = std::exchange(peer.window, 0);
  peer.Send(peer.Sack(0));
  Send(2);
  peer.window = window;
  for (peer.port = 2; peer.port <= 1000; ++peer.port) Connect();
  const std::vector<AssociationInfo> ups = inbox().ups;
  TakeOver({.addresses_move = true});
  // Each shard's packets leave in an order of their own.
  const auto shard_of = [&](uint16_t port) {
    return gateway.store().table().ShardOf(ups.at(port - 1).id, Gateway::DefaultShards());
  };
  const auto port_of = [](const SentPacket& sent) { return wire::CommonHeader::Read(sent.bytes).destination_port; };
  const auto first =
      std::ranges::find(gateway.sent, shard_of(1), [&](const SentPacket& sent) { return shard_of(port_of(sent)); });
  ASSERT_NE(first, gateway.sent.end());
  EXPECT_EQ(port_of(*first), 1);
}

TEST_F(Takeover, SuccessorSkipsSlowStartUnlessALongQueueWasWaiting) {
  for (const int waiting : {100, 200}) {
    ++peer.port;
    Connect();
    for (int count = 0; count < waiting; ++count) gateway.Send(id, Text(std::string(1000, 'x')));
    TakeOver({.missed_no_packets = true});
    const auto is_ours = [&](const SentPacket& sent) {
      return wire::Packet::Parse(sent.bytes)->header.destination_port == peer.port;
    };
    EXPECT_EQ(std::ranges::count_if(gateway.sent, is_ours) >= 10, waiting == 100);
  }
}

TEST_F(Takeover, DoubtfulDataIsResentAtOnceAndEveryOtherPeerHearsFromUsLater) {
  for (peer.port = 1; peer.port <= 1000; ++peer.port) Connect();
  const auto send_to = [&](size_t first, size_t end) {
    for (size_t index = first; index < end; ++index) gateway.Send(inbox().ups[index].id, Text("x"));
    gateway.Flush();
  };
  send_to(0, 500);
  const uint64_t doubtful_after = gateway.store().table().touch_count();
  send_to(500, 700);
  TakeOver({.missed_no_packets = true, .doubtful_after = doubtful_after});
  std::set<uint16_t> ports;
  const auto note_ports = [&] {
    for (const SentPacket& sent : gateway.sent) ports.insert(wire::Packet::Parse(sent.bytes)->header.destination_port);
  };
  note_ports();
  EXPECT_EQ(std::distance(ports.lower_bound(501), ports.upper_bound(700)), 200);
  EXPECT_LT(ports.size(), 220u);
  gateway.Advance(60ms);
  note_ports();
  EXPECT_EQ(ports.size(), 1000u);
}

TEST_F(Takeover, SackForAReplayedMessageLetsTheBacklogGoFirstUnlessThePeerHasSentMuch) {
  Connect();
  peer.Send(peer.Data(1, "logged"));
  for (const uint32_t tsn : {2, 3}) {
    peer.Take();
    gateway.HandOver({.missed_no_packets = true, .doubtful_after = UINT64_MAX});
    peer.Send(peer.Data(tsn, std::string(tsn == 2 ? 10 : 1200, 'x')), Arrival::kReplayed);
    EXPECT_EQ(peer.Take(kSack), tsn == 2 ? Lines{} : Lines{"SACK 3"});
    gateway.Advance(40ms);
    EXPECT_EQ(peer.Take(kSack), tsn == 2 ? Lines{"SACK 2"} : Lines{});
  }
}

TEST_F(Takeover, ReplayedTailOfAWholeLifeIsHarmless) {
  Connect();
  peer.Send(peer.Data(1, "once"));
  peer.Send(peer.Plain(kAbort));
  TakeOver();
  peer.Send(peer.CookieEcho(), Arrival::kReplayed);
  peer.Send(peer.Data(1, "once"), Arrival::kReplayed);
  peer.Send(peer.Heartbeat(), Arrival::kReplayed);
  EXPECT_EQ(peer.Take(), Lines{});
  EXPECT_EQ(inbox().texts(), Lines{"once"});
}

TEST_F(Takeover, ReplayedPacketsAddWhatIsNewAndNothingStale) {
  Connect();
  peer.Send(peer.Data(1, "logged"));
  Send(1);
  peer.Take();
  gateway.HandOver();
  peer.window = 0;
  gateway.Receive(peer.route, peer.Build({}, peer.Init()), Arrival::kReplayed);
  peer.Post(peer.Data(1, "logged") + peer.Data(2, "missed") + peer.Sack(1), Arrival::kReplayed);
  Send(2);
  EXPECT_EQ(peer.Take(), (Lines{"SACK 2", "DATA 2", "DATA 3"}));
  EXPECT_EQ(inbox().texts(), (Lines{"logged", "missed"}));
}

TEST_F(Takeover, StandbyAnswersOnlyLoneHeartbeatsOfKnownAssociations) {
  Connect();
  peer.route.local = kSideB;
  Bytes buffer;
  const auto answer_to = [&](VerificationTag tag, const Script& chunks) {
    return AnswerHeartbeat(gateway.standby_store(), {peer.route, peer.Build(tag, chunks)}, buffer);
  };
  EXPECT_FALSE(answer_to(peer.gateway_tag.next(), peer.Heartbeat()));
  EXPECT_FALSE(answer_to(peer.gateway_tag, peer.Heartbeat() + peer.Data(1, "x")));
  EXPECT_FALSE(answer_to(peer.gateway_tag, peer.Data(1, "x")));
  const auto answer = answer_to(peer.gateway_tag, peer.Heartbeat());
  ASSERT_TRUE(answer);
  EXPECT_EQ(answer->route, peer.route);

  peer.Send(peer.Heartbeat());
  EXPECT_EQ(gateway.sent.at(0).bytes, buffer);
}

TEST_F(Takeover, HeartbeatAnsweredByTheStandbyIsOnlyNoted) {
  Connect();
  EXPECT_EQ(Status().reached, (std::array{true, false}));
  peer.route.local = kSideB;
  peer.Send(peer.Heartbeat(), Arrival::kAnsweredByStandby);
  EXPECT_EQ(peer.Take(), Lines{});
  TakeOver();
  EXPECT_EQ(Status().reached, (std::array{true, true}));
}

}  // namespace
}  // namespace hitless::sctp::testing
