#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Sending : public EngineTest {};
INSTANTIATE_TEST_SUITE_P(, Sending, ::testing::Bool(), NameOfRun);

TEST_P(Sending, MessagesAreBundledBehindTheSackAndConfirmed) {
  Connect();
  MaybeHandOver();
  peer.Post(peer.Data(1, "ping"));
  Send(2);
  EXPECT_EQ(peer.Take(), (Lines{"SACK 1", "DATA 1", "DATA 2"}));
  EXPECT_EQ(peer.taken.size(), 1u);
  EXPECT_EQ(peer.taken[0].route.local, own_address());
  EXPECT_FALSE(LastData().immediate);
  MaybeHandOver();
  peer.Send(peer.Sack(2));
  EXPECT_EQ(inbox().confirmed, RequestNumber{2});
  EXPECT_EQ(gateway.store().outbound_bytes(), 0u);
}

TEST_P(Sending, OutputLingersToSharePacketsForAsLongAsItIsTold) {
  Connect();
  MaybeHandOver();
  gateway.linger = 25ms;
  peer.Send(peer.Data(1, "ping"));
  gateway.Advance(10ms);
  Send(1);
  gateway.Advance(10ms);
  Send(1);
  EXPECT_EQ(peer.Take(), Lines{});
  gateway.Advance(5ms);
  EXPECT_EQ(peer.Take(), (Lines{"SACK 1", "DATA 1", "DATA 2"}));
  EXPECT_EQ(peer.taken.size(), 1u);

  Send(1);
  gateway.linger = 0s;
  gateway.Flush();
  EXPECT_EQ(peer.Take(), Lines{"DATA 3"});
}

TEST_P(Sending, DelayedSendsLeaveWithTheNextSackWhichTheyDoNotHurry) {
  Connect();
  gateway.engine().ExtendSackDelay(30ms);
  gateway.engine().ExtendSendDelay(150ms);
  peer.Send(peer.Data(1, "first"));
  gateway.Advance(50ms);
  peer.Take();
  Send(1);
  gateway.Advance(50ms);
  peer.Send(peer.Data(2, "routine"));
  Send(1);
  gateway.Advance(39ms);
  EXPECT_EQ(peer.Take(), Lines{});
  gateway.Advance(3ms);
  EXPECT_EQ(peer.Take(), (Lines{"SACK 2", "DATA 1", "DATA 2"}));
  EXPECT_EQ(peer.taken.size(), 1u);
  peer.Send(peer.Sack(2));

  Send(1);
  gateway.Advance(149ms);
  EXPECT_EQ(peer.Take(), Lines{});
  gateway.Advance(2ms);
  EXPECT_EQ(peer.Take(), Lines{"DATA 3"});
}

TEST_P(Sending, SendsThatFillPacketsOrWaitForAWindowAreNotDelayed) {
  Connect();
  gateway.engine().ExtendSendDelay(150ms);
  Send(2, 1000);
  EXPECT_EQ(peer.Take(), Lines{});
  Send(4, 1000);
  EXPECT_EQ(peer.Take().size(), 4u);
  Send(1);
  peer.Send(peer.Sack(4));
  EXPECT_EQ(peer.Take(), (Lines{"DATA 5", "DATA 6", "DATA 7"}));
}

TEST_P(Sending, EachStreamCountsItsOwnOrderedMessages) {
  Connect();
  gateway.Send(id, Text("a", 1));
  gateway.Send(id, Text("b", 2));
  gateway.Send(id, {.payload = Payload(AsBytes("c")), .stream = 1, .unordered = true});
  gateway.Flush();
  peer.Send(peer.Sack(3));
  MaybeHandOver();
  gateway.Send(id, Text("d", 1));
  gateway.Flush();
  peer.Take();
  EXPECT_EQ(LastData().ssn, Ssn{1});
}

TEST_P(Sending, LargeMessageIsFragmentedAndConfirmedOnlyWhole) {
  Connect();
  Send(1, 3000);
  EXPECT_EQ(peer.Take(), (Lines{"DATA 1", "DATA 2", "DATA 3"}));
  for (const SentPacket& packet : peer.taken) EXPECT_LE(packet.bytes.size(), 1500u - 48);
  EXPECT_TRUE(LastData().ending && !LastData().beginning);
  peer.Send(peer.Sack(2));
  MaybeHandOver();
  EXPECT_EQ(inbox().confirmed, RequestNumber{});
  peer.Send(peer.Sack(3));
  EXPECT_EQ(inbox().confirmed, RequestNumber{1});
}

TEST_P(Sending, SlowStartDoublesAndAsksForImmediateSacks) {
  Connect();
  MaybeHandOver();
  Send(100, 1400);
  uint32_t acknowledged = 0;
  for (const size_t expected : {3, 6, 12, 24}) {
    ASSERT_EQ(peer.Take().size(), expected);
    EXPECT_TRUE(LastData().immediate);
    for (size_t left = expected; left > 0; left -= std::min<size_t>(left, 2)) {
      peer.Post(peer.Sack(acknowledged += std::min<size_t>(left, 2)));
    }
    gateway.Flush();
  }
}

TEST_P(Sending, WindowThatIsNotUsedDoesNotGrow) {
  Connect();
  MaybeHandOver();
  const size_t initial = Status().paths[0].congestion_window;
  for (uint32_t number = 1; number < 50; ++number) {
    Send(1);
    peer.Send(peer.Sack(number));
  }
  EXPECT_EQ(Status().paths[0].congestion_window, initial);
}

TEST_P(Sending, ThirdMissRetransmitsOnce) {
  Connect();
  MaybeHandOver();
  Send(8);
  peer.Take();
  peer.Send(peer.Sack(0, {{2, 2}}));
  peer.Send(peer.Sack(0, {{2, 2}}));
  peer.Send(peer.Sack(0, {{2, 3}}));
  EXPECT_EQ(peer.Take(), Lines{});
  peer.Send(peer.Sack(0, {{2, 4}}));
  EXPECT_EQ(peer.Take(), Lines{"DATA 1"});
  for (const uint16_t end : {5, 6, 7, 8}) peer.Send(peer.Sack(0, {{2, end}}));
  EXPECT_EQ(peer.Take(), Lines{});
}

TEST_P(Sending, TimeoutSendsOnePacketAndBacksOff) {
  Connect();
  MaybeHandOver();
  Send(3, 1400);
  peer.Take();
  for (const Duration timeout : {500ms, 1000ms, 2000ms}) {
    gateway.Advance(timeout - 1ms);
    EXPECT_EQ(peer.Take(), Lines{});
    gateway.Advance(1ms);
    EXPECT_EQ(peer.Take(), Lines{"DATA 1"});
  }
}

// journal/bug-burst-passes-for-a-fault.md
TEST_P(Sending, SlowStartGoesOnAfterATimeoutOnlyIfThePeerHadThatChunkAlready) {
  const auto window_after_timeout = [&](bool is_duplicate) {
    ++peer.port;
    Connect();
    MaybeHandOver();
    Send(200, 1400);
    uint32_t sent = peer.Take(kData).size();
    gateway.Advance(600ms);
    peer.Take();
    wire::Sack sack{peer.gateway_initial_tsn + (int64_t{sent} - 1), peer.window};
    if (is_duplicate) sack.duplicates.push_back(peer.gateway_initial_tsn);
    peer.Send([=](wire::Writer& writer) { sack.Write(writer); });
    for (int round = 0; round < 5; ++round) peer.Send(peer.Sack(sent += peer.Take(kData).size()));
    const size_t window = peer.Take(kData).size();
    gateway.engine().Abort(id);
    gateway.Flush();
    return window;
  };
  EXPECT_LT(window_after_timeout(/*is_duplicate=*/false), 10u);
  EXPECT_GT(window_after_timeout(/*is_duplicate=*/true), 20u);
}

TEST_P(Sending, TimeoutFollowsTheRoundTripButNotARetransmittedOne) {
  Connect();
  MaybeHandOver();
  Send(1);
  gateway.Advance(600ms);
  peer.Send(peer.Sack(1));
  EXPECT_EQ(Status().paths[0].round_trip, 0ms);
  Send(1);
  gateway.Advance(200ms);
  peer.Send(peer.Sack(2));
  EXPECT_EQ(Status().paths[0].round_trip, 200ms);
  EXPECT_EQ(Status().paths[0].rto, 600ms);
}

TEST_P(Sending, RenegedChunkIsSentAgain) {
  Connect();
  Send(2);
  peer.Send(peer.Sack(0, {{2, 2}}));
  MaybeHandOver(0s);
  peer.Take();
  peer.Send(peer.Sack(1));
  gateway.Advance(600ms);
  EXPECT_EQ(peer.Take(kData).at(0), "DATA 2");
}

TEST_P(Sending, OldSackIsIgnoredAndOneForTheFutureAborts) {
  Connect();
  Send(2);
  peer.Send(peer.Sack(2));
  MaybeHandOver();
  peer.window = 0;
  peer.Send(peer.Sack(1));
  peer.Take();
  Send(2);
  EXPECT_EQ(peer.Take(), (Lines{"DATA 3", "DATA 4"}));
  peer.Send(peer.Sack(5));
  EXPECT_EQ(peer.Take(), Lines{"ABORT cause 13"});
}

TEST_P(Sending, SackBeyondTheHorizonPutsAllThatWeRememberInDoubt) {
  Connect();
  Send(10, 1400);
  ASSERT_EQ(peer.Take().size(), 3u);
  MaybeHandOver();
  peer.Send(peer.Sack(8));
  EXPECT_EQ(inbox().downs, (std::vector<Inbox::Down>{{id, CloseReason::kProtocolViolation, true, true}}));
  ASSERT_EQ(inbox().failed_sends.size(), 10u);
  for (const auto& [send, outcome] : inbox().failed_sends) EXPECT_NE(outcome, SendOutcome::kNeverSent);
}

TEST_P(Sending, PacketFullOfSacksIsCutShort) {
  Connect();
  Send(9);
  MaybeHandOver(0s);
  Script sacks = peer.Sack(1);
  for (uint32_t number = 2; number <= 9; ++number) sacks = sacks + peer.Sack(number);
  peer.Send(sacks);
  EXPECT_EQ(inbox().confirmed, RequestNumber{4});
}

TEST_P(Sending, SilentPeerFailsAndEverySendComesBack) {
  Connect();
  Send(5, 1400);
  MaybeHandOver();
  gateway.Advance(2min);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerUnreachable));
  std::vector<SendOutcome> outcomes;
  for (const auto& [send, outcome] : inbox().failed_sends) outcomes.push_back(outcome);
  using enum SendOutcome;
  EXPECT_EQ(outcomes, (std::vector{kUnknown, kUnknown, kUnknown, kNeverSent, kNeverSent}));
}

TEST_P(Sending, ComeBackWhenIcmpEndsTheAssociation) {
  Connect();
  ProveStandbysPaths();
  MaybeHandOver();
  Send(5, 1400);
  peer.Take();
  const SentPacket data = peer.LastPacketWith(kData);
  gateway.engine().OnProtocolUnreachable(gateway.now(), {data.route, data.bytes});
  gateway.Flush();
  ASSERT_EQ(inbox().failed_sends.size(), 5u);
}

// journal/bug-inherited-backlog-is-not-timed.md
TEST_P(Sending, BacklogBehindANarrowWindowWaitsForNoCommitAfterItsFirst) {
  constexpr uint32_t kMessages = 300;
  Connect();
  MaybeHandOver();
  peer.window = 8000;
  peer.Send(peer.Sack(0));
  gateway.turn = {1};
  for (uint32_t count = 0; count < kMessages; ++count) gateway.Send(id, Text(std::string(1000, 'x')));
  gateway.Flush();
  for (uint32_t sent = peer.Take(kData).size(); sent < kMessages - 50; sent += peer.Take(kData).size()) {
    gateway.turn = gateway.turn.next();
    gateway.sent.clear();
    peer.Send(peer.Sack(sent));
    ASSERT_FALSE(gateway.sent.empty());
    for (const SentPacket& packet : gateway.sent) ASSERT_TRUE(GateMark{} < packet.with && packet.with < gateway.turn);
  }
}

TEST_P(Sending, ProbeOfAClosedWindowThatGetsNoAnswerCountsAgainstItsPath) {
  Connect();
  MaybeHandOver();
  peer.window = 0;
  peer.Send(peer.Sack(0));
  Send(1);
  size_t probes = 0;
  for (int step = 0; step < 500 && probes < 2; ++step, gateway.Advance(10ms)) probes += peer.Take(kData).size();
  ASSERT_EQ(probes, 2u);
  EXPECT_EQ(Status().paths[0].state, PathState::kPotentiallyFailed);
}

TEST_P(Sending, ClosedWindowIsProbedForAsLongAsThePeerAnswersAndResumesAtOnce) {
  Connect();
  MaybeHandOver();
  peer.window = 0;
  peer.Send(peer.Sack(0));
  Send(3);
  size_t probes = 0;
  for (int step = 0; step < 3000; ++step) {
    if (step == 1500) MaybeHandOver(0s);
    if (const Lines sent = peer.Take(kData); !sent.empty()) {
      ASSERT_EQ(sent.back(), "DATA 1");
      ++probes;
      peer.Send(peer.Sack(0));
    }
    gateway.Advance(100ms);
  }
  EXPECT_GT(probes, 100u);
  EXPECT_LT(probes, 400u);
  EXPECT_EQ(Status().paths[0].state, PathState::kActive);
  peer.Take();
  peer.window = kMiB;
  peer.Send(peer.Sack(0));
  EXPECT_EQ(peer.Take(), (Lines{"DATA 1", "DATA 2", "DATA 3"}));
}

TEST_P(Sending, ChunkThatIsLostBehindANarrowWindowIsResentEarlyButOnlyOnce) {
  Connect();
  MaybeHandOver();
  peer.window = 0;
  peer.Send(peer.Sack(0));
  Send(3);
  EXPECT_EQ(peer.Take(kData), Lines{"DATA 1"});
  gateway.Advance(1ms);
  peer.Send(peer.Sack(1));
  EXPECT_EQ(peer.Take(kData), Lines{"DATA 2"});
  gateway.Advance(30ms);
  EXPECT_EQ(peer.Take(kData), Lines{"DATA 2"});
  gateway.Advance(60ms);
  EXPECT_EQ(peer.Take(kData), Lines{});
}

TEST_P(Sending, FullWindowWhoseSacksAreAllLostDoesNotWaitForTheTimeout) {
  Connect();
  MaybeHandOver();
  Send(1);
  gateway.Advance(1ms);
  peer.Send(peer.Sack(1));
  for (int count = 0; count < 30; ++count) gateway.Send(id, Text(std::string(500, 'x')));
  gateway.Flush();
  EXPECT_GT(peer.Take(kData).size(), 5u);
  gateway.Advance(35ms);
  const Lines resent = peer.Take(kData);
  ASSERT_FALSE(resent.empty());
  EXPECT_EQ(resent.front(), "DATA 2");
}

TEST_P(Sending, ChunkOfAnInheritedBacklogIsResentEarlyToo) {
  Connect();
  Send(4);
  gateway.HandOver();
  peer.route.local = own_address();
  peer.window = 0;
  peer.Send(peer.Sack(1));
  peer.Take();
  gateway.Advance(1ms);
  peer.Send(peer.Sack(2));
  EXPECT_EQ(peer.Take(kData), Lines{"DATA 3"});
  gateway.Advance(35ms);
  EXPECT_EQ(peer.Take(kData), (Lines{"DATA 3", "DATA 4"}));
}

TEST_P(Sending, PeerThatRefusesBehindAnOpenWindowIsNotFailed) {
  Connect();
  Send(1);
  MaybeHandOver();
  for (int step = 0; step < 3000; ++step) {
    if (!peer.Take(kData).empty()) peer.Send(peer.Sack(0));
    gateway.Advance(100ms);
  }
  EXPECT_TRUE(inbox().downs.empty());
  EXPECT_LE(Status().paths[0].rto, 2s);
}

TEST_P(Sending, NeverRunsFurtherAheadThanPeersAccept) {
  peer.window = 100 * kMiB;
  Connect();
  MaybeHandOver();
  Send(30'000, 1);
  size_t acknowledged = 0;
  size_t most = 0;
  for (size_t outstanding = peer.Take().size(); outstanding > 0; outstanding = peer.Take().size()) {
    most = std::max(most, outstanding);
    for (size_t left = outstanding; left > 0; left -= std::min<size_t>(left, 100)) {
      peer.Post(peer.Sack(acknowledged += std::min<size_t>(left, 100)));
    }
    gateway.Flush();
  }
  EXPECT_EQ(most, 4096u);
  EXPECT_EQ(inbox().confirmed, RequestNumber{30'000});
}

}  // namespace
}  // namespace hitless::sctp::testing
