// Which copies outlast their ring, and which the operator is shown.
#include "bridges.h"

namespace hitless::proxy {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class Windows : public ::testing::Test {
 protected:
  static constexpr uint32_t kWindow = 10'000;

  void Send(Second second, size_t bytes) {
    unread.OnCopied(second);
    unread.OnSent(second, bytes);
  }
  void Look(Second second, uint32_t window, uint64_t queued = 0) {
    unread.BeginQuestion();
    unread.OnAnswer(second, {.peer_window = window, .queued_bytes = queued, .opening_window = kWindow});
  }

  Unread unread;
};

TEST_F(Windows, MessageThatIsReadInTimeNeedsNoHold) {
  Send(1, 100);
  Look(2, kWindow);
  EXPECT_EQ(unread.Late(10, 60), std::nullopt);
}

TEST_F(Windows, AcknowledgedMessageIsHeldWhileTheWindowLacksItsRoom) {
  Send(1, 100);
  Look(2, kWindow - 100);
  EXPECT_EQ(unread.Late(100'000, 60), (Unread::Span{1, 1}));
}

TEST_F(Windows, CopyOfASlowReaderAgesFromWhenItWasRead) {
  Send(1, 1000);
  Send(2, 1000);
  Look(3, kWindow - 2000);
  Look(100, kWindow - 400);
  EXPECT_EQ(unread.Late(160, 60), (Unread::Span{1, 2}));
  EXPECT_EQ(unread.Late(161, 60), (Unread::Span{2, 2}));
}

TEST_F(Windows, WindowOfTheHandshakeProvesNothingAfterATakeover) {
  unread.Inherit({1, 5}, /*is_late=*/false);
  Look(6, kWindow);
  EXPECT_FALSE(unread.is_empty());
  Send(7, 100);
  Look(8, kWindow);
  EXPECT_TRUE(unread.is_empty());
}

TEST_F(Windows, AnswerSaysNothingOfWhatWasSentAfterItsQuestion) {
  Send(1, 100);
  unread.BeginQuestion();
  Send(1, 100);
  unread.OnAnswer(2, {.peer_window = kWindow, .opening_window = kWindow});
  EXPECT_FALSE(unread.is_empty());
}

class Copying : public Bridges {
 protected:
  Bridge& OpenWithData() {
    Bridge& bridge = OpenActive();
    Exchange(bridge, Saying(kData));
    return bridge;
  }
  // Returns its leg.
  Association CloseInOrder(Bridge& bridge) {
    const Association leg = bridge.backend_leg();
    completes_closes = true;
    EndPeer(bridge);
    Run(1200ms);
    EXPECT_TRUE(bridge.is_over());
    return leg;
  }
};

TEST_F(Copying, CopyIsHeldBeyondTheRingUntilTheWindowShowsItRead) {
  const Association leg = OpenWithData().backend_leg();
  Run(settings.retain_for + 30s);
  ASSERT_EQ(readers.holds().size(), 1);
  EXPECT_EQ(readers.holds()[0].reader, leg);
  EXPECT_THAT(Lost(), IsEmpty());
}

TEST_F(Copying, ForcedDrainListsWhatTheBackendMayNotHaveRead) {
  const Association leg = OpenWithData().backend_leg();
  completes_closes = true;
  backends.Execute({Command::Kind::kEmpty, {"one"}});
  Run(200ms);
  EXPECT_THAT(Lost(), ElementsAre(leg));
}

TEST_F(Copying, LegThatCarriedNoDataKeepsNobodysCopies) {
  Bridge& bridge = OpenActive();
  EndLeg(bridge);
  EndCheck();
  Run(200ms);
  EXPECT_EQ(counters.peers_moved, 1);
  EXPECT_THAT(readers.holds(), IsEmpty());
}

TEST_F(Copying, AbortKeepsOnlyTheCopiesOfItsOwnLeg) {
  OpenWithData();
  Bridge& aborted = OpenWithData();
  const Association leg = aborted.backend_leg();
  const uint32_t run = copies.position().run;
  EndLeg(aborted, client::CloseReason::kPeerAborted);
  Run(200ms);
  EXPECT_THAT(Lost(), ElementsAre(leg));
  EXPECT_EQ(copies.position().run, run) << "The whole ring is kept.";
}

TEST_F(Copying, LossEndsTheRunWhileTheLastReleaseMayTakeOver) {
  format = FormatLevel::k3_0;
  OpenWithData();
  const uint32_t run = copies.position().run;
  RestartBackend();
  Run(200ms);
  EXPECT_NE(copies.position().run, run);
}

// The kernel of a killed program acknowledges what still comes, and completes the SHUTDOWN.
TEST_F(Copying, BackendThatDiesAsItsPeerClosesHasTheCopiesListed) {
  Bridge& bridge = OpenWithData();
  const Association leg = bridge.backend_leg();
  EndPeer(bridge);
  Run(1ms);
  EndLeg(bridge);
  EndCheck();
  Run(110ms);
  EXPECT_THAT(Lost(), ElementsAre(leg));
}

TEST_F(Copying, ClosedLegIsListedIfItsBackendDiesMinutesLater) {
  const Association leg = CloseInOrder(OpenWithData());
  Run(3min);
  EXPECT_THAT(Lost(), IsEmpty());
  EndCheck();
  EXPECT_THAT(Lost(), ElementsAre(leg));
}

class BehindItsBackend : public Copying {
 protected:
  // The backend has read all, and its last message has no room at the peer.
  Bridge& OpenAndFallBehind() {
    Bridge& bridge = OpenWithData();
    batch.full = bridge.peer();
    Say(bridge, bridge.backend_leg(), Saying(kData));
    Run(1ms);
    return bridge;
  }
  bool HoldsAll() const {
    return std::ranges::any_of(readers.holds(), [](const auto& each) { return each.through_second == UINT32_MAX; });
  }
};

TEST_F(BehindItsBackend, PeerThatCannotBeMovedHasItsCopiesListedAtOnce) {
  settings.on_move = OnMove::kClose;
  Bridge& bridge = OpenAndFallBehind();
  const Association leg = bridge.backend_leg();
  RestartBackend();
  Run(200ms);
  EXPECT_THAT(Lost(), ElementsAre(leg));
  EXPECT_FALSE(IsClosed(bridge.peer())) << "It has yet to get the backend's last message.";
  batch.full = 0;
  Run(10ms);
  EXPECT_EQ(batch.sends().back().association, bridge.peer());
  EXPECT_TRUE(IsClosed(bridge.peer()));
}

TEST_F(BehindItsBackend, PeerHasAllItsCopiesHeldWhileTheEndOfItsLegCannotBeReached) {
  OpenAndFallBehind();
  budget.limit = 0;
  Run(2s);
  EXPECT_FALSE(HoldsAll());
  RestartBackend();
  Run(5min);
  EXPECT_TRUE(HoldsAll());
}

TEST_F(BehindItsBackend, PeersThatAreClosedOneAfterAnotherDoNotFillTheTable) {
  settings.on_move = OnMove::kClose;
  budget.limit = 8 * TableBudget::kOverhead;
  batch.is_all_full = true;
  for (int count = 0; count < 20; ++count) {
    Bridge& bridge = Arrive();
    Run(1ms);
    Say(bridge, bridge.backend_leg(), Saying(kData));
    EndLeg(bridge);
    Run(200ms);
  }
  EXPECT_GT(budget.used, 0);
  EXPECT_LE(budget.used, budget.limit);
}

TEST_F(BehindItsBackend, OrWhileAKilledProgramsKernelStillHasMessagesForIt) {
  OpenAndFallBehind();
  EndCheck();
  Run(5min);
  EXPECT_TRUE(HoldsAll());
  batch.full = 0;
  Run(70s);
  EXPECT_FALSE(HoldsAll()) << "The leg has outlasted what a dead one can.";
}

TEST_F(BehindItsBackend, AndStillAfterATakeover) {
  Bridge& bridge = OpenAndFallBehind();
  EndCheck();
  Run(2s);
  readers.Load({.leg = bridge.backend_leg(), .backend = "one"});
  readers.Open(bridge.backend_leg(), "one").hidden_before = 0;
  TakeOver(bridge);
  Say(bridge, bridge.backend_leg(), Saying(kData));
  Run(2s);
  EXPECT_TRUE(HoldsAll());
}

TEST_F(Copying, UnreadMessagesAreListedWhenWeAbortTheirLeg) {
  Bridge& bridge = OpenWithData();
  const Association leg = bridge.backend_leg();
  EndPeer(bridge, client::CloseReason::kPeerAborted);
  Run(1ms);
  EndLeg(bridge, client::CloseReason::kApplicationAborted);
  Run(200ms);
  EXPECT_THAT(Lost(), ElementsAre(leg));
}

TEST_F(Copying, ForcedDrainCutsACloseShortOnlyIfThePeerWaitsBehindIt) {
  Bridge& bridge = OpenWithData();
  EndPeer(bridge);
  const auto is_abort = [](const auto& each) {
    return std::holds_alternative<Batch::Closing>(each) && std::get<Batch::Closing>(each).aborts;
  };
  Run(1s);
  backends.Execute({Command::Kind::kEmpty, {"one"}});
  Run(1min);
  EXPECT_TRUE(std::ranges::none_of(batch.requests(), is_abort));
  bridge.NoteReturnOfPeer();
  Run(2 * settings.dead_after);
  EXPECT_TRUE(std::ranges::any_of(batch.requests(), is_abort));
}

TEST_F(Copying, RingOutlastsALegThatAKilledProgramsKernelKeepsOpen) {
  settings.retain_for = 1s;
  OpenWithData();
  Run(1s);
  EndCheck();
  EXPECT_GT(readers.ring_seconds(), 60);
  Run(70s);
  EXPECT_LT(readers.ring_seconds(), 10);
}

TEST_F(Copying, ClosedLegOfABackendThatLivesIsNeverListed) {
  CloseInOrder(OpenWithData());
  Run(1min);
  EXPECT_THAT(Lost(), IsEmpty());
  Run(Readers::kUnreadIsWatchedFor - 1min + 3s);
  EXPECT_THAT(readers.holds(), IsEmpty());
}

TEST_F(Copying, UnreadMessagesOfAClosedLegAreListedIfNoCheckWatchesTheBackend) {
  rejects_checks = true;
  EndCheck();
  Run(10s);
  const Association leg = CloseInOrder(OpenWithData());
  EXPECT_THAT(Lost(), ElementsAre(leg));
}

TEST_F(Copying, WhileTheRoomIsFullOnlyThePeersOfABackendThatHasSpentItsShareWait) {
  settings.balance = Balance::kSpread;
  AddSecondBackend();
  Bridge &heavy = OpenActive(), &light = OpenActive();
  copies.SetPairFull(true);
  const Bytes large(Copies::kShareBeyondRoom);
  copies.Add({.payload = large}, readers.Open(heavy.backend_leg(), heavy.placement().backend_id), time);
  EXPECT_FALSE(copies.HasRoomFor(heavy.placement().backend_id));
  EXPECT_TRUE(copies.HasRoomFor(light.placement().backend_id));
  copies.SetPairFull(false);
  EXPECT_TRUE(copies.HasRoomFor(heavy.placement().backend_id));
}

}  // namespace
}  // namespace hitless::proxy
