#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

// What a WAL has forgotten is played by the peer alone: it acts as if the gateway had said more.
class OnProbation : public ::testing::Test, protected GatewayAndPeer {
 protected:
  OnProbation() { Connect(); }

  void Resume(Startup startup = {}) {
    startup.from_wal = true;
    gateway.ResumeFromWal(startup);
    gateway.Flush();
    if (!peer.Take(kData).empty()) question = LastData().tsn;
  }
  // The peer has the gateway's SACK and answers its heartbeat, then times out and sends `number` again.
  void Resend(uint32_t number) {
    peer.Take();
    peer.AnswerHeartbeat();
    gateway.Advance(200ms);
    peer.Send(peer.Data(number, "x"));
  }
  void ResumeWithSendsProven() {
    Resume();
    Answer(0);
  }
  // With a SACK that lists the gateway's question as a duplicate.
  void Answer(uint32_t cumulative) {
    const wire::Sack sack{peer.gateway_initial_tsn + (int64_t{cumulative} - 1), peer.window, {}, {question}};
    peer.Send([=](wire::Writer& writer) { sack.Write(writer); });
  }
  Inbox::Down Abort() {
    peer.Send(ScriptedPeer::Plain(kAbort));
    return inbox().downs.at(0);
  }
  bool condemned() { return gateway.engine().condemned(); }

  wire::Tsn question;
};

TEST_F(OnProbation, NewSendsWaitUntilThePeerHasShownItsPosition) {
  Resume();
  EXPECT_LT(LastData().tsn, peer.gateway_initial_tsn);
  Send(2);
  EXPECT_EQ(peer.Take(), Lines{});
  Answer(0);
  EXPECT_EQ(peer.Take(), (Lines{"DATA 1", "DATA 2"}));
  EXPECT_FALSE(condemned());
}

TEST_F(OnProbation, SackFromBeforeTheFailureLetsNoNewSendOut) {
  Resume();
  Send(1);
  peer.Send(peer.Sack(0));
  ASSERT_EQ(peer.Take(kData).size(), 1u);
  EXPECT_LT(LastData().tsn, peer.gateway_initial_tsn);
  peer.Send(peer.Sack(1));
  EXPECT_TRUE(condemned());
}

// usrsctp answers DATA with nothing but SHUTDOWN once it is closing, unless it has a gap. It may have had a forgotten
// send with the stream sequence number of one of the three, and every SACK that showed that gap was lost.
class ClosingOnProbation : public OnProbation {
 protected:
  ClosingOnProbation() {
    Resume();
    Send(3);
  }
  void AnswerWithShutdowns(int count, Duration every) {
    for (; count > 0 && inbox().downs.empty(); --count, gateway.Advance(every)) peer.Send(peer.Shutdown(0));
  }
  void ExpectCloseIsLetGoAndSendsComeBack() {
    const Lines chunks = peer.Take();
    EXPECT_EQ(std::ranges::count(chunks, "DATA 1"), 0);
    EXPECT_EQ(std::ranges::count(chunks, "SHUTDOWN-ACK"), 1);
    peer.Send(ScriptedPeer::Plain(kShutdownComplete));
    EXPECT_EQ(peer.Take(), Lines{});
    EXPECT_EQ(inbox().failed_sends.size(), 3u);
    EXPECT_EQ(inbox().downs, std::vector{(Inbox::Down{id, CloseReason::kGatewayFailed, true, true})});
  }
};

TEST_F(ClosingOnProbation, SendWhoseSsnAForgottenOneHasTakenIsNotDroppedSilently) {
  AnswerWithShutdowns(1, 100ms);
  AnswerWithShutdowns(16, 0ms);
  ExpectCloseIsLetGoAndSendsComeBack();
}

// A peer with carrier timers gives up a close after 0.6 s.
TEST_F(ClosingOnProbation, PeerIsLetGoBeforeItGivesUp) {
  AnswerWithShutdowns(30, 20ms);
  ExpectCloseIsLetGoAndSendsComeBack();
}

TEST_F(ClosingOnProbation, SuccessorUsesNoNewTsnEither) {
  AnswerWithShutdowns(1, 100ms);
  gateway.HandOver();
  gateway.Flush();
  peer.route.local = kSideB;
  AnswerWithShutdowns(16, 0ms);
  ExpectCloseIsLetGoAndSendsComeBack();
}

TEST_F(ClosingOnProbation, PeerThatSacksAsWellGetsItsSends) {
  AnswerWithShutdowns(1, 100ms);
  peer.Take();
  Answer(0);
  EXPECT_EQ(peer.Take(kData), (Lines{"DATA 1", "DATA 2", "DATA 3"}));
}

TEST_F(OnProbation, PeerThatClosesBeforeItHasAnsweredIsNotAborted) {
  Resume();
  Send(1);
  peer.Send(peer.Shutdown(0));
  gateway.Advance(100ms);
  for (int answers = 0; answers < 16 && inbox().downs.empty(); ++answers) peer.Send(peer.Shutdown(0));
  EXPECT_EQ(peer.Take(kAbort), Lines{});
  EXPECT_EQ(inbox().failed_sends.size(), 1u);
}

// A forgotten send has outlived the boot in the network, and reaches the peer just before the new one.
class AfterProbation : public OnProbation {
 protected:
  AfterProbation() {
    ResumeWithSendsProven();
    question = peer.gateway_initial_tsn;  // Answers now list the first new send as a duplicate.
  }
};

TEST_F(AfterProbation, SendWhoseTsnAForgottenOneHasTakenIsNotDroppedSilently) {
  Send(1);
  Answer(1);
  EXPECT_EQ(inbox().failed_sends.at(0).second, SendOutcome::kUnknown);
  EXPECT_FALSE(condemned());
}

TEST_F(AfterProbation, DuplicateOfWhatWasResentEndsNothing) {
  Send(1);
  peer.Take();
  gateway.Advance(3s);
  ASSERT_FALSE(peer.Take(kData).empty());
  Answer(1);
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_F(AfterProbation, DuplicateOfWhatAPredecessorSentEndsNothing) {
  Send(1);
  gateway.HandOver();
  peer.route.local = kSideB;
  Answer(1);
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_F(AfterProbation, DuplicateEndsNothingAfterAChangeOfRoles) {
  gateway.HandOver();
  peer.route.local = kSideB;
  Send(1);
  ASSERT_EQ(std::ranges::count(peer.Take(kData), "DATA 1"), 1);
  Answer(1);
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_F(AfterProbation, DuplicateEndsNothingOnceNoForgottenPacketCanLive) {
  for (int seconds = 0; seconds < 120; ++seconds) {
    gateway.Advance(1s);
    peer.AnswerEveryHeartbeat();
  }
  Send(1);
  Answer(1);
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_F(OnProbation, PeerThatListsNoDuplicatesIsBelievedAfterManySacks) {
  Resume();
  Send(1);
  for (int answers = 0; answers < 15; ++answers) peer.Send(peer.Sack(0));
  EXPECT_EQ(peer.Take(kData).size(), 15u) << "each is a question";
  peer.Send(peer.Sack(0));
  EXPECT_EQ(peer.Take(kData), Lines{"DATA 1"});
}

TEST_F(OnProbation, ShutdownWhoseSackMayHaveBeenLostLetsNoNewSendOut) {
  Resume();
  Send(1);
  peer.Send(peer.Shutdown(0));
  EXPECT_LT(LastData().tsn, peer.gateway_initial_tsn);
  peer.Send(peer.Sack(0, {{2, 2}}));
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, NoNumberOfBareShutdownsLetsATsnBeUsedThatMayBeForgotten) {
  Resume();
  Send(1);
  for (int answers = 0; answers < 15; ++answers) peer.Send(peer.Shutdown(0));
  EXPECT_EQ(peer.Take(kData).size(), 15u) << "each is a question";
  peer.Send(peer.Shutdown(0));
  EXPECT_EQ(peer.Take(kData), Lines{});
  EXPECT_EQ(inbox().downs.at(0), (Inbox::Down{id, CloseReason::kGatewayFailed, true, true}));
  EXPECT_EQ(inbox().failed_sends.size(), 1u);
}

TEST_F(OnProbation, OldSendsAreResentFirstAndNewOnesWaitForAllOfThem) {
  Send(3);
  Resume();
  Send(1);
  peer.Send(peer.Sack(1));
  EXPECT_EQ(peer.Take(), (Lines{"DATA 2", "DATA 3"}));
  peer.Send(peer.Sack(3));
  ASSERT_EQ(peer.Take(kData).size(), 1u);
  EXPECT_LT(question = LastData().tsn, peer.gateway_initial_tsn);
  Answer(3);
  EXPECT_EQ(peer.Take(), Lines{"DATA 4"});
}

TEST_F(OnProbation, UnansweredQuestionIsRepeated) {
  Resume();
  gateway.Advance(2s);
  peer.Take();
  gateway.Advance(5s);
  EXPECT_FALSE(peer.Take(kData).empty());
}

TEST_F(OnProbation, ForgottenSendCondemnsTheWalAndItsTsnIsNotReused) {
  Resume();
  Send(1);
  peer.Send(peer.Sack(1));
  EXPECT_TRUE(condemned());
  EXPECT_EQ(peer.Take(), Lines{});
  EXPECT_EQ(inbox().confirmed, RequestNumber{});
}

TEST_F(OnProbation, ForgottenSendInAGapBlockCondemnsTheWal) {
  Resume();
  peer.Send(peer.Sack(0, {{2, 2}}));
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, ForgottenShutdownCondemnsTheWal) {
  Resume();
  peer.Send(ScriptedPeer::Plain(kShutdownAck));
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, ForgottenShutdownThatShowsOnlyAfterTheProbationEndsItsAssociation) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(1, "x"));
  for (int repeats = 0; repeats < 3; ++repeats) peer.Send(ScriptedPeer::Plain(kShutdownAck));
  EXPECT_TRUE(inbox().downs.empty());
  peer.Send(ScriptedPeer::Plain(kShutdownAck));
  EXPECT_EQ(peer.Take(kAbort).size(), 1u);
  EXPECT_EQ(inbox().downs.at(0).reason, CloseReason::kGatewayFailed);
  EXPECT_FALSE(condemned());
}

TEST_F(OnProbation, PeerThatDiscardsOurSacksCondemnsTheWal) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(5, "x"));
  Resend(5);
  EXPECT_FALSE(condemned());
  Resend(5);
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, PacketsFromBeforeTheFailureAcquitNothing) {
  ResumeWithSendsProven();
  for (const uint32_t late : {1, 1, 2}) peer.Send(peer.Data(late, "x"));
  peer.Send(peer.Data(5, "x"));
  for (int timeouts = 0; timeouts < 4 && !condemned(); ++timeouts) {
    peer.Take();
    peer.AnswerHeartbeat();
    gateway.Advance(8s);
    peer.Send(peer.Data(5, "x"));
  }
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, LatePacketBeyondTheHoleIsNotAwaitedAgainForEver) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(3, "x"));
  peer.Take();
  peer.AnswerHeartbeat();
  peer.Send(peer.Data(5, "x"));
  for (int timeouts = 0; timeouts < 2; ++timeouts) {
    gateway.Advance(200ms);
    peer.Send(peer.Data(5, "x"));
  }
  Resend(5);
  Resend(5);
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, PeerThatDiscardsOurSacksIsFoundThoughItsPacketsAreReordered) {
  ResumeWithSendsProven();
  for (const uint32_t number : {6, 5}) peer.Send(peer.Data(number, "x"));
  for (int timeouts = 0; timeouts < 2; ++timeouts) {
    Resend(6);
    for (const uint32_t number : {5, 6}) peer.Send(peer.Data(number, "x"));
  }
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, PeerThatForgetsAHoleIsMadeToResendAndIsNotBlamedForIt) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(5, "x"));
  Resend(5);
  peer.Take();
  peer.AnswerHeartbeat();
  gateway.Advance(2100ms);
  EXPECT_EQ(peer.Take(kSack), (Lines{"SACK 0 5-5", "SACK 0"}));  // The first repeats the resumption.
  peer.Send(peer.Data(5, "x"));
  EXPECT_FALSE(condemned());
}

// The outage has backed the peer's timer off, and that runs only while our gap blocks are hidden.
TEST_F(OnProbation, PeerThatForgetsAHoleIsMadeToResendThoughItsTimerHasBackedOff) {
  constexpr Duration kPeersTimeout = 4s, kStep = 100ms;
  ResumeWithSendsProven();
  uint32_t next = 5;
  bool timer_runs = false;
  Duration ran{};
  for (Duration waited{}; waited < 20s && ran < kPeersTimeout; waited += kStep) {
    peer.Send(peer.Data(next++, "x"));
    if (const Lines sacks = peer.Take(kSack); !sacks.empty()) timer_runs = sacks.back() == "SACK 0";
    gateway.Advance(kStep);
    ran = timer_runs ? ran + kStep : Duration{};
  }
  EXPECT_GE(ran, kPeersTimeout);
}

TEST_F(OnProbation, GapBlocksStayHiddenThroughTheLongestTimeoutThoughNewChunksChangePlaces) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(5, "x"));
  gateway.Advance(2s);
  peer.Take();
  for (uint32_t number = 6; number < 130; number += 2) {
    peer.Send(peer.Data(number + 1, "x"));
    peer.AnswerEveryHeartbeat();
    gateway.Advance(1s);
    peer.Send(peer.Data(number, "x"));
    ASSERT_EQ(peer.Take(kSack).back(), "SACK 0") << number;
  }
}

TEST_F(OnProbation, HiddenGapBlocksDoNotShieldAPeerThatIsBeyondTheirReach) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(3, "x"));  // from before the failure
  gateway.Advance(3s);
  for (int timeouts = 0; timeouts < 6 && !condemned(); ++timeouts) Resend(100'000);
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, SlowPeerThatDiscardsOurSacksCondemnsTheWalAllTheSame) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(5, "x"));
  for (int timeouts = 0; timeouts < 3; ++timeouts) {
    EXPECT_FALSE(condemned());
    peer.Take();
    peer.AnswerHeartbeat();
    gateway.Advance(8s);
    peer.Send(peer.Data(5, "x"));
  }
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, GapBlocksAreShownAgainToAPeerThatDoesNotReact) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(5, "x"));
  peer.Send(peer.Data(6, "x"));
  gateway.Advance(5s);
  peer.Send(peer.Data(6, "x"));
  Resend(6);
  Resend(6);
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, PeerThatHasSkippedFurtherThanAGapBlockReachesCondemnsTheWal) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(100'000, "x"));
  Resend(100'000);
  Resend(100'000);
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, PeerThatHasNotHeardOurSacksProvesNothing) {
  ResumeWithSendsProven();
  for (int timeouts = 0; timeouts < 10; ++timeouts) {
    peer.Send(peer.Data(5, "x"));
    gateway.Advance(200ms);
  }
  EXPECT_FALSE(condemned());
}

TEST_F(OnProbation, NextTsnEndsTheProbationButProvesNothingOfAForgottenGapBlock) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(1, "x"));
  EXPECT_FALSE(gateway.store().table().Find(id)->probation.inbound);
  EXPECT_EQ(Abort(), (Inbox::Down{id, CloseReason::kPeerAborted, true, false}));
}

TEST_F(OnProbation, NothingIsInDoubtOnceTheTsnsAreBeyondAnyGapBlock) {
  ResumeWithSendsProven();
  for (uint32_t number = 1; number <= ReceivedTsns::kMaxAhead; ++number) peer.Send(peer.Data(number, "x"));
  EXPECT_EQ(Abort(), (Inbox::Down{id, CloseReason::kPeerAborted, false, false}));
}

TEST_F(OnProbation, AssociationThatEndsUnprovenVouchesForNothing) {
  Resume();
  Send(1);
  EXPECT_EQ(Abort(), (Inbox::Down{id, CloseReason::kPeerAborted, true, true}));
  EXPECT_EQ(inbox().failed_sends.at(0).second, SendOutcome::kUnknown);
}

TEST_F(OnProbation, SecondResumptionAcquitsNothing) {
  ResumeWithSendsProven();
  peer.Send(peer.Shutdown(0));
  Resume();
  EXPECT_EQ(Abort(), (Inbox::Down{id, CloseReason::kPeerAborted, true, false}));
}

TEST_F(OnProbation, SuccessorInheritsWhatIsStillUnproven) {
  ResumeWithSendsProven();
  gateway.HandOver();
  EXPECT_EQ(Abort(), (Inbox::Down{id, CloseReason::kPeerAborted, true, false}));
}

class OnProbationWithAnotherPeer : public OnProbation {
 protected:
  OnProbationWithAnotherPeer() {
    other.route.remote = kPeerSecond;
    other.Connect();
  }
  void ExpectThatOnlyItsOwnHasEnded() {
    EXPECT_FALSE(condemned());
    EXPECT_EQ(inbox().downs, std::vector{(Inbox::Down{id, CloseReason::kGatewayFailed, true, true})});
    EXPECT_EQ(peer.Take(kAbort).size(), 1u);
    EXPECT_EQ(std::ranges::count(gateway.events, "wal_disputed"), 1);
  }

  ScriptedPeer other{gateway};
};

TEST_F(OnProbationWithAnotherPeer, OnePeersForgottenSendEndsOnlyItsAssociation) {
  Resume();
  Send(1);
  peer.Send(peer.Sack(1));
  ExpectThatOnlyItsOwnHasEnded();
  EXPECT_EQ(inbox().confirmed, RequestNumber{});
  EXPECT_EQ(inbox().failed_sends.at(0).second, SendOutcome::kUnknown);
}

TEST_F(OnProbationWithAnotherPeer, OnePeersForgottenShutdownEndsOnlyItsAssociation) {
  Resume();
  peer.Send(ScriptedPeer::Plain(kShutdownAck));
  ExpectThatOnlyItsOwnHasEnded();
}

TEST_F(OnProbationWithAnotherPeer, OnePeerThatDiscardsOurSacksEndsOnlyItsAssociation) {
  ResumeWithSendsProven();
  peer.Send(peer.Data(5, "x"));
  Resend(5);
  Resend(5);
  ExpectThatOnlyItsOwnHasEnded();
}

// journal/second-fault-in-an-outage.md
// Fails with: condemned()
TEST_F(OnProbationWithAnotherPeer, KnownBugTwoPeersThatLieEndNoThirdOnesAssociation) {
  ScriptedPeer third{gateway};
  third.route.remote = Ip("198.51.100.3");
  third.Connect();
  Resume();
  peer.Send(peer.Sack(1));
  other.Send(other.Sack(1));
  EXPECT_FALSE(condemned());
}

TEST_F(OnProbationWithAnotherPeer, SecondPeerCondemnsTheWalButASecondAssociationDoesNot) {
  ScriptedPeer twin{gateway};
  twin.port += 1;
  twin.Connect();
  ScriptedPeer third{gateway};
  third.route.remote = Ip("198.51.100.3");
  third.Connect();
  Resume();
  peer.Send(peer.Sack(1));
  twin.Send(twin.Sack(1));
  EXPECT_FALSE(condemned());
  other.Send(other.Sack(1));
  EXPECT_TRUE(condemned());
}

TEST_F(OnProbation, IdsThatMayHaveBeenGivenOutAreNotGivenAgain) {
  Resume();
  Abort();
  peer.tag = {0x22222222};
  EXPECT_GT(peer.Connect().value, id.value + 1'000'000);
}

TEST_F(OnProbation, PeerOfAForgottenAssociationCondemnsNothing) {
  Resume();
  peer.port += 1;
  peer.gateway_tag.value += 1;
  peer.Send(peer.Data(7, "x"));
  EXPECT_EQ(inbox().ups.size(), 1u);
  EXPECT_EQ(inbox().texts(), Lines{});
  EXPECT_FALSE(condemned());
}

}  // namespace
}  // namespace hitless::sctp::testing
