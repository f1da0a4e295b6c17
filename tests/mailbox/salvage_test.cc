// Two copies of one lost lineage, in every order.

#include "mailbox/snapshot.h"
#include "site.h"

namespace hitless::mailbox::testing {
namespace {

const Salvaged kLonePrimary{.own = true};
const Salvaged kStandby{.own = false};
const Salvaged kDeposedPrimary{.own = true, .shared = true, .superseded = true};

// One association, whose Up the application has committed. Then both machines fall silent.
class Salvage : public Site {
 protected:
  Salvage() : id(a().replica->Open()), application(&StartOwner()) {
    application->Receive();
    application->Commit({}, "state");
    Run();
    machines[0].silent = machines[1].silent = true;
    state.Replay(a().replica->log);
  }

  void ComeBack(size_t machine, const Bytes& log, Salvaged salvaged, Epoch epoch = {1}) {
    Reboot(machine);
    machines[machine].gateway->Retire(now, kFirst, epoch, log, salvaged);
  }

  // Runs until the application has taken all that is on offer, and returns the messages among it.
  Lines Messages() {
    Lines messages;
    for (int round = 0; round < 12; ++round) {
      Run(100ms);
      for (const std::string& line : application->Receive()) {
        events.push_back(line);
        if (line.starts_with('#')) messages.push_back(line.substr(0, line.find(' ')));
      }
    }
    return messages;
  }

  void Settle() {
    const Position& position = state.mailboxes.PositionOf("app");
    state.Record(Offered{"app", position.offered, Settled{position.last, /*mirrored=*/true}});
  }

  // A journal that has the state as it is now, but none of the deliveries that wait.
  Bytes JournalStillFilling() const {
    Replica journal;
    journal.Record(sctp::Founded{.next_id = id});
    journal.Record(sctp::ImageRestated{state.associations.table().Find(id)->ToImage()});
    const Snapshot positions_only(state.mailboxes, journal);
    return journal.log;
  }

  Bytes With(const Bytes& log, std::string_view message) const {
    Replica copy;
    copy.Replay(log);
    copy.Arrive(id, message);
    return copy.log;
  }

  // The state once the hole that `ArriveBehindHole` left is filled.
  Bytes WithHoleFilled(std::string_view message) const {
    Replica copy;
    copy.Replay(With(state.log, message));
    const sctp::Tsn held = copy.associations.table().Find(id)->held.chunks().begin()->first;
    copy.Record(sctp::MessageAssembled{id, {held, held}});
    return copy.log;
  }

  AssociationId id;
  Application* application;
  Replica state;
  Lines events;  // all that Messages() has taken
};

// The standby was dropped with three messages, and the record says that the first two may be committed.
class OutrunStandby : public Salvage {
 protected:
  OutrunStandby() {
    for (const auto* message : {"#1", "#2", "#3"}) state.Arrive(id, message);
    stale = state.log;
    salvaged.spent = {{"app", {state.mailboxes.PositionOf("app").last.value - 1}}};
  }

  void ReplaceTheApplication() {
    Kill(*application);
    application = &Start();
  }

  void CommitTheFirst() {
    const DeliveryNumber first = state.mailboxes.PositionOf("app").committed.next();
    state.Record(Offered{"app", first});
    state.Record(Committed{"app", first});
  }

  void PrimaryComesBackEmpty() {
    Reboot(0);
    a().Serve(now, kSecond, kSecond.first_epoch);
  }

  Bytes stale;
  Salvaged salvaged;
};

TEST_F(OutrunStandby, NewInstanceGetsOnlyWhatNobodyCanHaveCommitted) {
  ReplaceTheApplication();
  PrimaryComesBackEmpty();
  ComeBack(1, stale, salvaged);
  EXPECT_THAT(Messages(), ElementsAre("#3"));
}

TEST_F(OutrunStandby, BacklogThatNobodyReadDoesNotWaitForThePrimary) {
  ReplaceTheApplication();
  salvaged.spent.front().through = state.mailboxes.PositionOf("app").committed;
  ComeBack(1, stale, salvaged);
  EXPECT_THAT(Messages(), ElementsAre("#1", "#2", "#3"));
}

TEST_F(OutrunStandby, SendThatMayHaveComeBackAlreadyIsNotListedAgain) {
  ReplaceTheApplication();
  state.Record(Returned{"app", id, {.number = {1}, .message = {.payload = Payload(AsBytes("returned"))}}});
  salvaged.spent.front().through.value += 2;
  PrimaryComesBackEmpty();
  ComeBack(1, state.log, salvaged);
  Messages();
  EXPECT_THAT(events, ::testing::Contains(::testing::StartsWith("down 1 inbound? sends?")));
  EXPECT_THAT(events, ::testing::Not(::testing::Contains(::testing::HasSubstr("returned"))));
}

TEST_F(OutrunStandby, OwnerThatSurvivedKnowsBetterAndGetsEverything) {
  ComeBack(1, stale, salvaged);
  EXPECT_THAT(Messages(), ElementsAre("#1", "#2", "#3"));
}

TEST_F(OutrunStandby, NothingIsLostIfThePrimaryWasOnlyAway) {
  ReplaceTheApplication();
  ComeBack(1, stale, salvaged);
  EXPECT_THAT(Messages(), IsEmpty());
  CommitTheFirst();
  ComeBack(0, state.log, kLonePrimary);
  EXPECT_THAT(Messages(), ElementsAre("#2", "#3"));
}

TEST_F(OutrunStandby, JournalThatWasStillFillingSaysWhereToReadItFrom) {
  ReplaceTheApplication();
  CommitTheFirst();
  ComeBack(0, JournalStillFilling(), kLonePrimary);
  ComeBack(1, stale, salvaged);
  EXPECT_THAT(Messages(), ElementsAre("#2", "#3"));
}

TEST_F(OutrunStandby, WhatWaitedBehindAHoleIsSpentWithTheLastDelivery) {
  ReplaceTheApplication();
  state.ArriveBehindHole(id, "#5");
  salvaged.spent.front().through.value += 2;
  PrimaryComesBackEmpty();
  ComeBack(1, state.log, salvaged);
  EXPECT_THAT(Messages(), IsEmpty());
}

TEST_F(Salvage, OwnerStepsDownWhenAnyNodeNamesItAsDeposed) {
  const InstanceId owner = state.mailboxes.PositionOf("app").owner;
  state.Record(Claimed{"app", {2}});
  ASSERT_THAT(state.mailboxes.deposed(), ElementsAre(owner.value));  // as a standby learns it, from the log
  Reboot(1);
  b().deposed = {owner};
  b().Serve(now, kSecond, kSecond.first_epoch);
  Run(1s);
  EXPECT_THAT(application->Receive(), ::testing::Contains("deposed"));
}

TEST_F(Salvage, CheckpointOfAnOwnerThatASuccessorDeposedIsNotOffered) {
  Settle();
  Salvaged salvaged = kDeposedPrimary;
  salvaged.deposed = {state.mailboxes.PositionOf("app").owner};
  ASSERT_THAT(state.mailboxes.PositionOf("app").checkpoint, ::testing::Not(IsEmpty()));
  state.Record(salvaged);
  EXPECT_THAT(state.mailboxes.PositionOf("app").checkpoint, IsEmpty());
}

TEST_F(Salvage, JournalThatForgotAnEndDoesNotFillAHoleThatWasGivenUp) {
  state.ArriveBehindHole(id, "#2");
  const Bytes put_back_and_resumed = WithHoleFilled("#1");
  Reboot(0);
  a().Serve(now, kFirst, {2}, state.log);
  a().End(id);
  EXPECT_THAT(Messages(), ElementsAre("#2"));
  ComeBack(0, put_back_and_resumed, kLonePrimary, {3});
  EXPECT_THAT(Messages(), IsEmpty());
}

TEST_F(Salvage, DeposedPrimarysTailNeverOvertakesWhatItsSuccessorAcknowledged) {
  state.Arrive(id, "#1");
  state.ArriveBehindHole(id, "#3");
  Settle();
  const Bytes successor = WithHoleFilled("#2");
  sctp::RecordClose(*state.associations.table().Find(id), state, sctp::CloseReason::kPeerAborted);
  ComeBack(0, state.log, kDeposedPrimary);
  EXPECT_THAT(Messages(), ElementsAre("#1"));
  ComeBack(1, successor, kLonePrimary, {2});
  EXPECT_THAT(Messages(), ElementsAre("#2", "#3"));
}

TEST_F(Salvage, PrimaryThatNeverHeardOfASuccessorKeepsBackATailThatClosedAnAssociation) {
  state.ArriveBehindHole(id, "#2");
  Settle();
  sctp::RecordClose(*state.associations.table().Find(id), state, sctp::CloseReason::kPeerAborted);
  ComeBack(0, state.log, {.own = true});
  EXPECT_THAT(Messages(), IsEmpty());
  EXPECT_TRUE(a().replica->mailboxes.drained());
}

TEST_F(Salvage, LaterEpochThatHadNothingToGiveStillOutranksATail) {
  state.ArriveBehindHole(id, "#2");
  Settle();
  Replica successor;
  successor.Replay(a().replica->log);
  ComeBack(1, successor.log, kLonePrimary, {2});
  Messages();
  b().Serve(now, kSecond, kSecond.first_epoch);
  sctp::RecordClose(*state.associations.table().Find(id), state, sctp::CloseReason::kPeerAborted);
  ComeBack(0, state.log, {.own = true});
  EXPECT_THAT(Messages(), IsEmpty());
}

TEST_F(Salvage, ResumptionThatDiedBeforeItWroteAnythingOutranksNothing) {
  state.ArriveBehindHole(id, "#2");
  Reboot(0);
  a().Serve(now, kFirst, {2}, state.log);
  a().gate_shut = true;
  Run(100ms);
  ComeBack(0, state.log, kLonePrimary);
  Run(2s);  // The library first waits for the later epoch.
  EXPECT_THAT(Messages(), ElementsAre("#2"));
}

TEST_F(Salvage, MessagesThatWereNotYetMarkedAsSettledStandIfNoSuccessorIsKnownOf) {
  Settle();
  ComeBack(0, With(state.log, "#1"), {.own = true});
  EXPECT_THAT(Messages(), ElementsAre("#1"));
}

TEST_F(Salvage, HoleInOneCopyIsFilledByAnotherThatComesLater) {
  state.Arrive(id, "#1");
  ComeBack(0, JournalStillFilling(), kLonePrimary);
  EXPECT_THAT(Messages(), IsEmpty());
  ComeBack(1, With(state.log, "#2"), kStandby);
  EXPECT_THAT(Messages(), ElementsAre("#1", "#2"));
}

TEST_F(Salvage, CopyThatFillsTheBetterOnesHoleIsReadFirst) {
  state.Arrive(id, "#1");
  ComeBack(0, With(JournalStillFilling(), "#2"), kLonePrimary);
  Run(100ms);
  ComeBack(1, state.log, kStandby);
  EXPECT_THAT(Messages(), ElementsAre("#1", "#2"));
}

TEST_F(Salvage, StandbyGivesWhatWaitsBehindAHoleOnceItsMateHasShownThatItHasNothing) {
  state.ArriveBehindHole(id, "#2");
  ComeBack(0, state.log, kStandby);
  Run(100ms);
  Reboot(1);
  b().Serve(now, kSecond, kSecond.first_epoch);
  EXPECT_THAT(Messages(), ElementsAre("#2"));
}

TEST_F(Salvage, StandbyLeavesAHoleForItsSilentMateToFill) {
  state.ArriveBehindHole(id, "#2");
  ComeBack(0, state.log, kStandby);
  EXPECT_THAT(Messages(), IsEmpty());
  ComeBack(1, WithHoleFilled("#1"), kLonePrimary);
  EXPECT_THAT(Messages(), ElementsAre("#1", "#2"));
}

TEST_F(Salvage, WorseCopyAddsNothingToABetterOne) {
  state.ArriveBehindHole(id, "#2");
  ComeBack(0, WithHoleFilled("#1"), kLonePrimary);
  EXPECT_THAT(Messages(), ElementsAre("#1", "#2"));
  ComeBack(1, state.log, kLonePrimary);
  EXPECT_THAT(Messages(), IsEmpty());
}

TEST_F(Salvage, AssociationThatHasSkippedAMessageNeverGetsItLater) {
  state.ArriveBehindHole(id, "#2");
  ComeBack(0, state.log, kLonePrimary);
  EXPECT_THAT(Messages(), ElementsAre("#2"));
  ComeBack(1, WithHoleFilled("#1"), kLonePrimary);
  EXPECT_THAT(Messages(), IsEmpty());
}

TEST_F(Salvage, MessageThatAnOldJournalTookUnderAForgottenNumberIsDelivered) {
  machines[0].silent = false;
  a().replica->Arrive(id, "#1");
  ASSERT_THAT(Messages(), ElementsAre("#1"));
  ComeBack(0, With(With(state.log, "#2"), "#3"), kLonePrimary, {2});
  EXPECT_THAT(Messages(), ElementsAre("#2", "#3"));
}

TEST_F(Salvage, NodeThatRestartsWhileHandingOverRepeatsNothing) {
  state.ArriveBehindHole(id, "#2");
  ComeBack(0, state.log, kLonePrimary);
  EXPECT_THAT(Messages(), ElementsAre("#2"));
  ComeBack(0, state.log, kLonePrimary);
  EXPECT_THAT(Messages(), IsEmpty());
}

TEST_F(Salvage, LineageThatWasFirstMetAsSalvageIsNotBegunAgainWhenItsPrimaryWakes) {
  Reboot(0);
  a().Serve(now, kSecond, kSecond.first_epoch);
  a().replica->Arrive(a().replica->Open(), "#1");
  machines[0].silent = true;
  Reboot(1);
  b().Retire(now, kSecond, kSecond.first_epoch, a().replica->log, kStandby);
  EXPECT_THAT(Messages(), ElementsAre("#1"));
  machines[0].silent = false;
  Run(1s);
  EXPECT_THAT(application->Receive(), IsEmpty());
}

TEST_F(Salvage, OwnerThatWasNeverToldOfItsDepositionRecoversItsTwinsCheckpoint) {
  state.Record(Claimed{"app", {2}});
  state.Record(Requested{"app", {5}});
  state.Record(Committed{"app", {1}, Bytes{'t', 'w', 'i', 'n'}});
  // The mailbox is given back to it, but a change of role swallows the answer.
  state.Record(Claimed{"app", a().replica->mailboxes.PositionOf("app").owner});
  ComeBack(0, state.log, kLonePrimary);
  Run(600ms);
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "down 1 inbound?", "recovered 'twin' 1 (late)"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
