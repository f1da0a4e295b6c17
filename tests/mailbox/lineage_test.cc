#include "mailbox/snapshot.h"
#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;

// An association with one message committed and one send unconfirmed.
class Lineages : public Site {
 protected:
  void Begin(client::Options options = {}) {
    id = a().replica->Open();
    a().replica->Arrive(id, "early");
    application = &StartOwner(options);
    application->Receive();
    application->Commit({{id, "accepted"}}, "state");
    Run();
  }

  void ComeBack(Bytes journal, bool salvaged) {
    Reboot(0);
    a().Retire(now, kFirst, {1}, journal, salvaged ? std::optional(Salvaged{.own = true}) : std::nullopt);
    Run(400ms);
  }

  void ExpectDrained() {
    application->Commit({}, "done");
    Run();
    EXPECT_THAT(application->Receive(), IsEmpty());
    EXPECT_TRUE(a().replica->mailboxes.drained());
  }

  AssociationId id;
  Application* application = nullptr;
};

TEST_F(Lineages, LossIsToldOnceIfTheEpochsLeaveNoRoomForAnotherLineage) {
  Begin();
  machines[0].silent = true;
  b().Serve(now, {kFirst.realm, {2}}, {2});
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "unknown accepted", "down 1 inbound?"));
}

// Here and below, the second "lost" is for any lineage between the two.
TEST_F(Lineages, LibraryIssuesTheNoticesWhenBothMachinesForget) {
  Begin();
  application->Send(id, "unaccepted");
  StartAfresh();
  b().replica->Open();
  Run();
  EXPECT_THAT(application->Receive(),
              ElementsAre("lost", "unknown accepted", "unknown unaccepted", "down 1 inbound?", "lost", "up 1"));
}

TEST_F(Lineages, CommitThatNoGatewayHasIsNotCalledSafe) {
  Begin();
  application->Commit({}, "unaccepted");
  StartAfresh();
  Run();
  EXPECT_EQ(application->core.Acceptance(1), Status::kOk);
  EXPECT_EQ(application->core.Acceptance(2), Status::kStateLost);
  application->Receive();
  Run();
  EXPECT_EQ(application->core.Acceptance(2), Status::kOk) << "its checkpoint has been carried over";
}

TEST_F(Lineages, MessageStaysInTheOldMailboxUntilTheCommitThatConsumedItIsSafe) {
  Begin();
  a().replica->Arrive(id, "taken");
  Run();
  const Bytes journal = a().replica->log;
  application->Receive();
  application->Commit({}, "unaccepted");
  StartAfresh();
  Run();
  ComeBack(journal, /*salvaged=*/false);
  Kill(*application);  // before it has taken the notices, so the checkpoint was not carried over
  Application& successor = Start();
  Run(1s);
  EXPECT_THAT(successor.Receive(), ::testing::Contains(::testing::HasSubstr("taken")));
}

TEST_F(Lineages, ConfirmedSendsAreNotInTheNotices) {
  Begin();
  a().replica->Confirm(id);
  Run();
  StartAfresh();
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "down 1 inbound?", "lost"));
}

TEST_F(Lineages, OwnerGoesOnAheadOfItsTwinAndCarriesTheCheckpointOver) {
  Begin();
  Application& twin = Start();
  Run();
  StartAfresh();
  Run(1s);
  EXPECT_THAT(twin.Receive(), IsEmpty());
  application->Receive();
  Run();
  Kill(*application);
  Run();
  EXPECT_THAT(twin.Receive(), ElementsAre("resumed 'state'", "lost"));
}

TEST_F(Lineages, CheckpointIsNotCarriedOverBeforeTheOwnerHasHeardOfTheLoss) {
  Begin();
  StartAfresh();
  Run(1s);
  Kill(*application);
  Application& successor = Start();
  Run(1s);
  EXPECT_THAT(successor.Receive(), ElementsAre("resumed ''"));
}

TEST_F(Lineages, SuccessorSaysThatItCannotListItsPredecessorsSends) {
  Begin();
  Kill(*application);
  application = &StartOwner();
  StartAfresh();
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "down 1 inbound? sends?", "lost"));
}

TEST_F(Lineages, NoticesOutlastADeposition) {
  Begin();
  Application& twin = Start();
  application->silent = true;
  StartAfresh();
  Run(400ms);
  application->silent = false;
  Run();
  EXPECT_THAT(twin.Receive(), ElementsAre("resumed ''"));
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "unknown accepted", "down 1 inbound?", "lost", "deposed"));
}

TEST_F(Lineages, ReturningNodeHandsOverWhatIsLeftAndNoNoticeTwice) {
  Begin();
  machines[0].silent = true;
  a().replica->Arrive(id, "stranded");
  a().replica->Open();
  StartAfresh();
  Run();
  application->Receive();
  ComeBack(a().replica->log, /*salvaged=*/false);
  EXPECT_THAT(application->Receive(), ElementsAre("stranded (late)", "up 2 (late)", "down 2 (late)"));
  ExpectDrained();
}

TEST_F(Lineages, NodeThatWakesUnawareIsDrainedAlongside) {
  Begin();
  StartAfresh();
  const AssociationId fresh = b().replica->Open();
  Run(1s);
  application->Receive();
  machines[0].silent = false;
  a().replica->Arrive(id, "old");
  Run(100ms);
  b().replica->Arrive(fresh, "new");
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("old (late)", "new"));
  ExpectDrained();
}

TEST_F(Lineages, LateMessagesAreConsumedOnlyOnceTheCommitIsAccepted) {
  Begin({.auto_commit = false});
  machines[0].silent = true;
  a().replica->Arrive(id, "stranded");
  StartAfresh();
  ComeBack(a().replica->log, /*salvaged=*/false);
  application->Receive();
  b().gate_shut = true;
  application->Commit({}, "with the stranded one");
  Run();
  EXPECT_FALSE(a().replica->mailboxes.drained());
  b().gate_shut = false;
  Run();
  EXPECT_TRUE(a().replica->mailboxes.drained());
}

TEST_F(Lineages, RetiredNodeWithItsWholeJournalGivesExactOutcomes) {
  Begin();
  application->Send(id, "unaccepted");
  ComeBack(a().replica->log, /*salvaged=*/false);
  EXPECT_THAT(application->Receive(), ElementsAre("never sent accepted", "down 1", "never sent unaccepted"));
  ExpectDrained();
}

TEST_F(Lineages, RetiredNodeIsDrainedThoughTheLastCommitWasStillUnwrittenWhenTheLineageWasLeft) {
  Begin({.auto_commit = false});
  ComeBack(a().replica->log, /*salvaged=*/false);
  application->Receive();
  b().Serve(now, kSecond, kSecond.first_epoch);
  Run(1ms);  // The news has arrived, and is acted on with the next flush.
  application->Commit({}, "done");
  Run(100ms);
  EXPECT_FALSE(a().replica->mailboxes.drained()) << "no gateway has the checkpoint yet";
  application->Receive();  // the notices, after which it is carried over
  Run(100ms);
  EXPECT_TRUE(a().replica->mailboxes.drained());
}

TEST_F(Lineages, AssociationThatAnOldJournalOpensAgainIsReportedOnce) {
  Begin();
  Replica forgetful;
  forgetful.Replay(a().replica->log);
  a().replica->Open();
  Run();
  application->Receive();
  forgetful.Arrive(id, "under the number of the Up");
  forgetful.Open();
  ComeBack(forgetful.log, /*salvaged=*/true);
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "unknown accepted", "down 1 inbound?", "down 2 inbound?"));
}

TEST_F(Lineages, OldJournalRepeatsNothingAndCallsNothingNeverSent) {
  Begin();
  a().replica->Arrive(id, "in the journal");
  const AssociationId ended = a().replica->Open();
  const Bytes old_journal = a().replica->log;
  a().replica->Arrive(id, "not in the journal");
  a().End(ended);
  application->Send(id, "forgotten");
  Run();
  a().replica->Transmit(id);
  application->Receive();
  ComeBack(old_journal, /*salvaged=*/true);
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "unknown accepted", "unknown forgotten", "down 1 inbound?"));
  EXPECT_EQ(application->Commit({{id, "hopeless"}}, ""), Status::kOk);
  EXPECT_THAT(application->Receive(), ElementsAre("never sent hopeless"));
  ExpectDrained();
}

TEST_F(Lineages, NodeThatResumesFromAnOldJournalIsFoundOut) {
  Begin();
  const Bytes old_journal = a().replica->log;
  TakeOver();
  b().replica->Arrive(id, "later");
  Run();
  application->Receive();
  machines[1].silent = true;
  Reboot(0);
  a().Serve(now, kFirst, {1}, old_journal);
  a().replica->Arrive(id, "under the same number");
  Run(3s);
  EXPECT_TRUE(a().server.saw_later_state());
  EXPECT_THAT(application->Receive(), IsEmpty());
}

TEST_F(Lineages, DeposedPrimarysUnreplicatedTailIsNotDeliveredAgain) {
  Begin();
  a().gate_shut = true;
  a().replica->Arrive(id, "one");
  a().replica->Arrive(id, "two");
  const Bytes memory = a().replica->log;
  TakeOver();
  b().replica->Arrive(id, "two");
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("two"));
  StartAfresh();
  Run();
  application->Receive();
  ComeBack(memory, /*salvaged=*/true);
  EXPECT_THAT(application->Receive(), IsEmpty());
  ExpectDrained();
}

TEST_F(Lineages, HoleInAnIncompleteJournalIsNeverSilent) {
  Begin();
  Kill(*application);
  a().replica->Arrive(id, "in the hole");
  Replica journal;
  journal.Record(sctp::Founded{.next_id = id});
  journal.Record(sctp::ImageRestated{a().replica->associations.table().Find(id)->ToImage()});
  const Snapshot positions_only(a().replica->mailboxes, journal);
  journal.Arrive(id, "after it");
  ComeBack(journal.log, /*salvaged=*/true);
  application = &Start();
  Run(600ms);
  EXPECT_THAT(application->Receive(), ElementsAre("resumed 'state' 1", "lost", "after it (late) (seen?)",
                                                  "down 1 inbound? sends? (late) (seen?)"));
  ExpectDrained();
}

TEST_F(Lineages, InstanceThatNeverOwnedTheLostStateRecoversIt) {
  Begin();
  Kill(*application);
  a().replica->Arrive(id, "stranded");
  StartAfresh();
  application = &StartOwner();
  ComeBack(a().replica->log, /*salvaged=*/false);
  Run(300ms);
  EXPECT_THAT(application->Receive(), ElementsAre("recovered 'state' 1 (late)", "stranded (late) (seen?)",
                                                  "never sent accepted (late) (seen?)", "down 1 (late) (seen?)"));
  ExpectDrained();
}

TEST_F(Lineages, InstanceGoesBackToTheOldLineageIfTheNewOneVanishesForGood) {
  Begin();
  StartAfresh();
  b().replica->Open();
  Run();
  application->Receive();
  Reboot(1);
  machines[0].silent = false;
  Run(4s);
  EXPECT_THAT(application->Receive(), IsEmpty());
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "down 1 inbound?", "deposed", "resumed 'state' 1", "lost"));
}

TEST_F(Lineages, AnotherRealmTakesOverOnlyOnceOursIsSilent) {
  Begin();
  b().Serve(now, {.realm = 2, .first_epoch = {1}}, {1});
  Run(1s);
  EXPECT_THAT(application->Receive(), IsEmpty());
  machines[0].silent = true;
  Run(300ms);
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "unknown accepted", "down 1 inbound?"));

  machines[0].silent = false;
  machines[1].silent = true;
  Run(1s);
  EXPECT_THAT(application->Receive(), IsEmpty());
}

}  // namespace
}  // namespace hitless::mailbox::testing
