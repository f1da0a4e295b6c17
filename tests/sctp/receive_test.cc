#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Receive : public EngineTest {};
INSTANTIATE_TEST_SUITE_P(, Receive, ::testing::Bool(), NameOfRun);

TEST_P(Receive, OneSackAnswersAWholeTurnAtOnce) {
  Connect();
  peer.Post(peer.Data(1, "a") + peer.Data(2, "b"));
  MaybeHandOver();
  peer.Post(peer.Data(3, "c"));
  peer.Send(peer.Data(4, "d", {.stream = 3, .payload_protocol = 46}));
  EXPECT_EQ(peer.Take(), Lines{"SACK 4"});
  EXPECT_EQ(inbox().texts(), (Lines{"a", "b", "c", "d"}));
  EXPECT_EQ(inbox().messages[3].stream, 3);
  EXPECT_EQ(inbox().messages[3].payload_protocol, 46u);
}

TEST_P(Receive, OnlyASackThatHoldsUpNobodyMayWait) {
  const auto may_wait = [&](const Script& chunks) {
    peer.Send(chunks);
    peer.Take();
    return peer.LastPacketWith(kSack).may_wait;
  };
  Connect();
  EXPECT_TRUE(may_wait(peer.Data(1, "routine")));
  EXPECT_FALSE(may_wait(peer.Data(1, "routine"))) << "a duplicate";
  EXPECT_FALSE(may_wait(peer.Data(2, "asked for", {.ssn = {1}, .immediate = true})));
  EXPECT_FALSE(may_wait(peer.Data(4, "behind a hole")));
  EXPECT_FALSE(may_wait(peer.Data(3, "fills it")));
  EXPECT_FALSE(may_wait(peer.Data(5, std::string(800, 'x')) + peer.Data(6, std::string(800, 'x'))));
  EXPECT_TRUE(may_wait(peer.Data(7, "routine again")));
}

TEST_P(Receive, OnlyABusyPeersSackWaitsForCompany) {
  Connect();
  MaybeHandOver();
  uint32_t number = 0;
  const auto is_sacked_at_once = [&](Duration after) {
    gateway.Advance(after);
    peer.Take();
    peer.Send(peer.Data(++number, "routine"));
    return !peer.Take().empty();
  };
  for (int count = 0; count < 50; ++count) EXPECT_TRUE(is_sacked_at_once(40ms));
  for (int count = 0; count < 50; ++count) is_sacked_at_once(12ms);

  EXPECT_FALSE(is_sacked_at_once(12ms));
  EXPECT_FALSE(is_sacked_at_once(8ms));
  gateway.Advance(3ms);
  EXPECT_EQ(peer.Take(), Lines{"SACK 102"}) << "the second message must not put it off";

  EXPECT_FALSE(is_sacked_at_once(1ms));
  Send(1);
  EXPECT_EQ(peer.Take(), (Lines{"SACK 103", "DATA 1"}));
  EXPECT_EQ(peer.taken.size(), 1u);

  EXPECT_FALSE(is_sacked_at_once(1ms));
  peer.Send(peer.Data(105, "asked for", {.ssn = {104}, .immediate = true}));
  EXPECT_EQ(peer.Take(), Lines{"SACK 105"});
}

TEST_P(Receive, SackWaitsForTheAnswerOnlyWhileAnswersComeAtOnce) {
  Connect();
  MaybeHandOver();
  uint32_t requests = 0, answers = 0;
  const auto packets_for_request = [&](bool is_answered) {
    gateway.Advance(100ms);
    peer.Take();
    peer.Send(peer.Data(++requests, "request"));
    gateway.Advance(3ms);
    Send(is_answered ? 1 : 0);
    answers += is_answered;
    const bool is_sacked = !peer.Take(kSack).empty();
    const size_t packets = peer.taken.size();
    peer.Send(peer.Sack(answers));
    gateway.Advance(9ms);
    EXPECT_TRUE(is_sacked || !peer.Take(kSack).empty());
    return packets;
  };
  for (int count = 0; count < 6; ++count) packets_for_request(true);
  EXPECT_EQ(packets_for_request(true), 1u);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(packets_for_request(false), 0u);
  EXPECT_EQ(packets_for_request(true), 2u);
}

TEST_P(Receive, AnExtendedDelayTakesInQuieterPeersAndStillEnds) {
  Connect();
  MaybeHandOver();
  gateway.engine().ExtendSackDelay(15ms);
  for (uint32_t number = 1; number <= 50; ++number) {
    gateway.Advance(250ms);
    peer.Take();
    peer.Send(peer.Data(number, "routine"));
  }
  gateway.Advance(24ms);
  EXPECT_EQ(peer.Take(), Lines{});
  gateway.Advance(3ms);
  EXPECT_EQ(peer.Take(), Lines{"SACK 50"});
}

TEST_P(Receive, DelayedSackDoesNotLingerAsWell) {
  Connect();
  gateway.engine().ExtendSackDelay(45ms);
  peer.Send(peer.Data(1, "routine"));
  gateway.Advance(50ms);
  gateway.linger = 45ms;
  EXPECT_EQ(peer.Take(), Lines{});
  gateway.Advance(7ms);
  EXPECT_EQ(peer.Take(), Lines{"SACK 1"});
}

TEST_P(Receive, BulkDataIsSackedEverySecondPacket) {
  Connect();
  MaybeHandOver();
  for (uint32_t number = 1; number <= 5; ++number) peer.Post(peer.Data(number, std::string(1400, 'x')));
  gateway.Flush();
  EXPECT_EQ(peer.Take(), (Lines{"SACK 2", "SACK 4", "SACK 5"}));
}

TEST_P(Receive, HoleHoldsBackOnlyItsOwnStream) {
  Connect();
  peer.Send(peer.Data(2, "second") + peer.Data(3, "other", {.stream = 1}) + peer.Data(5, "loose", {.unordered = true}));
  EXPECT_EQ(peer.Take(), Lines{"SACK 0 2-3 5-5"});
  EXPECT_EQ(inbox().texts(), (Lines{"other", "loose"}));
  MaybeHandOver();
  peer.Send(peer.Data(1, "first"));
  EXPECT_EQ(peer.Take(), Lines{"SACK 3 5-5"});
  EXPECT_EQ(inbox().texts(), (Lines{"other", "loose", "first", "second"}));
  EXPECT_EQ(gateway.store().inbound_bytes(), 0u);
}

TEST_P(Receive, HoleIsReportedOftenEnoughForFastRetransmitWithinOneTurn) {
  Connect();
  MaybeHandOver();
  for (uint32_t number = 2; number <= 9; ++number) peer.Post(peer.Data(number, "x"));
  gateway.Flush();
  EXPECT_EQ(peer.Take(), (Lines{"SACK 0 2-2", "SACK 0 2-3", "SACK 0 2-4", "SACK 0 2-9"}));
}

TEST_P(Receive, HoleThatStaysOpenIsReportedTooSeldomForThePeerToGiveUp) {
  Connect();
  MaybeHandOver();
  peer.Take();
  size_t sacks = 0;
  for (uint32_t number = 2; number <= 1001; ++number) {
    peer.Send(peer.Data(number, "x"));
    gateway.Advance(1ms);
    sacks += peer.Take(kSack).size();
  }
  EXPECT_GT(sacks, 45u);
  EXPECT_LT(sacks, 60u);  // usrsctp gives up at about 90
  gateway.Advance(40ms);
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 0 2-1001"});
  peer.Send(peer.Data(1, "x"));
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 1001"});
}

TEST_P(Receive, PeerThatNeglectsAHoleIsMadeToTimeOutAndNothingIsDropped) {
  Connect();
  peer.Send(peer.Data(3, "c"));
  MaybeHandOver();
  peer.Take();
  gateway.Advance(2s);
  EXPECT_EQ(peer.Take(), (Lines{"SACK 0", "SACK 0 3-3"}));
  gateway.Advance(3s);
  peer.Send(peer.Data(4, "d"));
  EXPECT_EQ(peer.Take(), Lines(2, "SACK 0"));
  peer.Send(peer.Data(1, "a"));
  EXPECT_EQ(peer.Take(), Lines{"SACK 1 3-4"});
  peer.Send(peer.Data(2, "b"));
  gateway.Advance(10s);
  EXPECT_EQ(peer.Take(), Lines{"SACK 4"});
  EXPECT_EQ(inbox().texts(), (Lines{"a", "b", "c", "d"}));
}

TEST_P(Receive, ReorderingIsNotTakenForAnAttemptToFillAHole) {
  Connect();
  peer.Send(peer.Data(2, "b"));
  MaybeHandOver();
  gateway.Advance(2500ms);
  for (const uint32_t number : {4, 3}) peer.Send(peer.Data(number, "x"));
  gateway.Advance(2500ms);
  peer.Take();
  for (const uint32_t number : {6, 5}) peer.Send(peer.Data(number, "x"));
  EXPECT_EQ(peer.Take(wire::ChunkType::kSack), Lines(2, "SACK 0"));
  peer.Send(peer.Data(1, "a"));
  EXPECT_EQ(peer.Take(wire::ChunkType::kSack), Lines{"SACK 6"});
}

TEST_P(Receive, PeerKeepsItsGapBlocksUntilItsSecondTimeoutHasPassed) {
  Connect();
  peer.Send(peer.Data(3, "c"));
  MaybeHandOver();
  gateway.Advance(3500ms);
  peer.Take();
  peer.Send(peer.Data(4, "d"));
  EXPECT_EQ(peer.Take(wire::ChunkType::kSack), Lines{"SACK 0 3-4"});
  gateway.Advance(1500ms);
  EXPECT_EQ(peer.Take(wire::ChunkType::kSack), Lines{"SACK 0"});
}

TEST_P(Receive, GapBlocksAreHiddenBrieflyBetweenTheFirstTwoTimeoutsOfASlowPeer) {
  Connect();
  peer.Send(peer.Data(3, "c"));
  MaybeHandOver(0ms);
  gateway.Advance(1200ms);
  EXPECT_EQ(std::ranges::count(peer.Take(kSack), "SACK 0"), 0);
  gateway.Advance(500ms);
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 0"});
  gateway.Advance(100ms);
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 0 3-3"});
  gateway.Advance(3100ms);
  EXPECT_EQ(peer.Take(kSack), Lines{});
}

TEST_P(Receive, DuplicatesAreReportedAndNotDelivered) {
  Connect();
  const Script both = peer.Data(1, "a") + peer.Data(3, "c", {.stream = 1});
  peer.Send(both);
  MaybeHandOver();
  peer.Take();
  peer.Send(both);
  EXPECT_EQ(peer.Take(), Lines{"SACK 1 3-3 again 1 again 3"});
  EXPECT_EQ(inbox().texts(), (Lines{"a", "c"}));
}

TEST_P(Receive, FragmentsAreReassembledInAnyOrder) {
  Connect();
  std::array<uint32_t, 4> order = {0, 1, 2, 3};
  uint32_t first = 1;
  Ssn ssn;
  do {
    for (const bool unordered : {false, true}) {
      for (const uint32_t part : order) {
        peer.Send(peer.Data(first + part, std::string(1, 'a' + part),
                            {.ssn = ssn, .beginning = part == 0, .ending = part == 3, .unordered = unordered}));
        if (part == 1) MaybeHandOver();
      }
      first += 4;
    }
    ssn = ssn.next();
  } while (std::next_permutation(order.begin(), order.end()));
  EXPECT_EQ(inbox().texts(), Lines(48, "abcd"));
}

TEST_P(Receive, StreamSequenceNumbersWrapAround) {
  Connect();
  for (uint32_t number = 1; number <= 65'535; ++number) peer.Post(peer.Data(number, "x"));
  peer.Send(peer.Data(65'537, "after"));
  MaybeHandOver();
  peer.Send(peer.Data(65'536, "before"));
  ASSERT_EQ(inbox().messages.size(), 65'537u);
  EXPECT_EQ(inbox().messages.back(), Text("after"));
}

TEST_P(Receive, UnknownStreamIsAcknowledgedReportedAndDropped) {
  Connect();
  MaybeHandOver();
  peer.Send(peer.Data(1, "lost", {.stream = 4}));
  EXPECT_EQ(peer.Take(), (Lines{"ERROR cause 1", "SACK 1"}));
  EXPECT_TRUE(inbox().messages.empty());
}

TEST_P(Receive, EmptyDataAborts) {
  Connect();
  MaybeHandOver();
  peer.Send(peer.Data(1, ""));
  EXPECT_EQ(peer.Take(), Lines{"ABORT cause 9"});
  EXPECT_TRUE(EndedBy(CloseReason::kProtocolViolation));
}

TEST_P(Receive, ReusedSequenceNumberAborts) {
  Connect();
  peer.Send(peer.Data(1, "a"));
  MaybeHandOver();
  peer.Send(peer.Data(2, "b", {.ssn = {0}}));
  EXPECT_EQ(peer.Take(kAbort), Lines{"ABORT cause 13"});
  EXPECT_EQ(inbox().texts(), Lines{"a"});
}

TEST_P(Receive, FragmentsThatDisagreeAbortAndAreReportedMissing) {
  Connect();
  peer.Send(peer.Data(1, "a", {.ending = false}));
  MaybeHandOver();
  peer.Send(peer.Data(2, "b", {.stream = 1, .beginning = false, .unordered = true}));
  EXPECT_EQ(inbox().downs, (std::vector<Inbox::Down>{{id, CloseReason::kProtocolViolation, true}}));
}

TEST_P(Receive, AcknowledgedMessagesBehindAHoleAreDeliveredWhenThePeerAborts) {
  Connect();
  peer.Send(peer.Data(2, "second") + peer.Data(4, "fou", {.ssn = {3}, .ending = false}) +
            peer.Data(5, "rth", {.ssn = {3}, .beginning = false}) + peer.Data(6, "fif", {.ssn = {4}, .ending = false}));
  MaybeHandOver();
  peer.Send(peer.Plain(kAbort));
  EXPECT_EQ(inbox().texts(), (Lines{"second", "fourth"}));
  EXPECT_EQ(inbox().downs, (std::vector<Inbox::Down>{{id, CloseReason::kPeerAborted, true}}));
}

TEST_P(Receive, MessagesBehindAHoleKeepTheirOrderAcrossTheWrapOfSequenceNumbers) {
  Connect();
  for (uint32_t number = 1; number <= 65'534; ++number) peer.Post(peer.Data(number, "x"));
  peer.Send(peer.Data(65'536, "before") + peer.Data(65'537, "after"));
  MaybeHandOver();
  peer.Send(peer.Plain(kAbort));
  ASSERT_EQ(inbox().messages.size(), 65'536u);
  EXPECT_EQ(inbox().messages.back(), Text("after"));
}

TEST_P(Receive, GapsAndDistanceAreBoundedAndAllGapsFitOneSack) {
  Connect();
  for (uint32_t number = 2; number < 2000; number += 2) peer.Post(peer.Data(number, "x"));
  MaybeHandOver();
  peer.Send(peer.Data(20'000, "x"));
  peer.Take();
  EXPECT_EQ(wire::Sack::Parse(peer.Last(kSack))->gaps.size(), ReceivedTsns::kMaxRanges);
  EXPECT_EQ(gateway.store().inbound_bytes(), ReceivedTsns::kMaxRanges * Charge(1));
}

TEST_P(Receive, EndlessFragmentsAbort) {
  Connect();
  peer.Send(peer.Data(1, "x", {.ending = false}));
  MaybeHandOver();
  for (uint32_t number = 2; number < 10'000 && inbox().downs.empty(); ++number) {
    const size_t held = gateway.store().held_bytes();
    peer.Post(peer.Data(number, std::string(1400, 'x'), {.beginning = false, .ending = false}));
    ASSERT_LT(gateway.store().inbound_bytes(), 7 * kMiB);
    if (gateway.store().held_bytes() == held) --number;  // It was refused. A shard's counters would tell that late.
  }
  EXPECT_TRUE(EndedBy(CloseReason::kProtocolViolation));
}

}  // namespace
}  // namespace hitless::sctp::testing
