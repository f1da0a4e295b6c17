#include "lineages.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;

TEST_F(Lineages, OwnerGetsOneLostTheLibrarysNoticesAndAFreshResumed) {
  Begin();
  application->Send(id, "unaccepted");
  ColdStart();
  b().replica->Open();
  Run();
  EXPECT_THAT(application->Receive(),
              ElementsAre("lost", "unknown accepted", "unknown unaccepted", "down 1 inbound?", "resumed ''", "up 1"));
}

TEST_F(Lineages, CommitThatNoGatewayHasIsNeverCalledSafe) {
  Begin();
  application->Commit({}, "unaccepted");
  ColdStart();
  Run();
  application->Receive();
  application->Commit({}, "in the next lineage");
  Run();
  EXPECT_EQ(application->core.Acceptance(1), Status::kOk);
  EXPECT_EQ(application->core.Acceptance(2), Status::kStateLost);
  EXPECT_EQ(application->core.Acceptance(3), Status::kOk);
}

TEST_F(Lineages, WhatTheLibraryAlreadyHadComesBeforeLostAndCanBeCommitted) {
  Begin();
  a().replica->Arrive(id, "waiting");
  Run();
  ColdStart();
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("waiting"));
  EXPECT_EQ(application->Commit({{id, "answer"}}, "later"), Status::kOk);
  EXPECT_THAT(application->Receive(1), ElementsAre("lost"));
  EXPECT_EQ(application->Commit({}, "too late"), Status::kNotOwner);
  EXPECT_THAT(application->Receive(),
              ElementsAre("unknown accepted", "down 1 inbound?", "never sent answer", "resumed ''"));
  EXPECT_THAT(b().replica->mailboxes.PositionOf("app").checkpoint, IsEmpty());
}

TEST_F(Lineages, ConfirmedSendsAreNotInTheNotices) {
  Begin();
  a().replica->Confirm(id);
  Run();
  ColdStart();
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "down 1 inbound?", "resumed ''"));
}

TEST_F(Lineages, OwnerGoesOnAheadOfItsTwin) {
  Begin();
  Application& twin = Start();
  Run();
  ColdStart();
  Run(1s);
  EXPECT_THAT(twin.Receive(), IsEmpty());
  Kill(*application);
  Run();
  EXPECT_THAT(twin.Receive(), ElementsAre("resumed ''"));
}

TEST_F(Lineages, SuccessorSaysThatItCannotListItsPredecessorsSends) {
  Begin();
  Kill(*application);
  application = &StartOwner();
  ColdStart();
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "down 1 inbound? sends?", "resumed ''"));
}

TEST_F(Lineages, MessagesAndNoticesOutlastADepositionInTheNextLineage) {
  Begin();
  a().replica->Arrive(id, "waiting");
  Application& twin = Start();
  Run();
  ColdStart();
  Run();
  application->silent = true;
  Run(400ms);
  application->silent = false;
  Run();
  EXPECT_THAT(twin.Receive(), ElementsAre("resumed ''"));
  EXPECT_THAT(application->Receive(), ElementsAre("waiting (seen?)"));
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "unknown accepted", "down 1 inbound?"));
}

TEST_F(Lineages, NodeThatResumesFromAnOldWalIsFoundOut) {
  Begin();
  const Bytes old_wal = a().replica->log;
  TakeOver();
  b().replica->Arrive(id, "later");
  Run();
  application->Receive();
  machines[1].silent = true;
  Reboot(0);
  a().Serve(now, kFirst, {1}, old_wal);
  a().replica->Arrive(id, "under the same number");
  Run(3s);
  EXPECT_TRUE(a().server.saw_later_state());
  EXPECT_THAT(application->Receive(), IsEmpty());
}

TEST_F(Lineages, OwnerThatHasOnlyReceivedSinceStillFindsAnOldWalOut) {
  Begin();
  const Bytes old_wal = a().replica->log;
  a().replica->Arrive(id, "later");
  Run();
  Reboot(0);
  a().Serve(now, kFirst, {2}, old_wal);
  Run(1s);
  EXPECT_TRUE(a().server.saw_later_state());
}

TEST_F(Lineages, NodeThatServesAnEndedLineageIsToldSoOnceItIsTheOnlyOne) {
  Begin();
  ColdStart();
  Run();
  application->Receive();
  machines[0].silent = false;
  a().replica->Arrive(id, "of the ended lineage");
  Run(1s);
  EXPECT_FALSE(a().server.saw_later_state());
  machines[1].silent = true;
  Run(300ms);
  EXPECT_TRUE(a().server.saw_later_state());
  EXPECT_GT(a().server.later_lineage_began(), kFirst.first_epoch);
  EXPECT_THAT(application->Receive(), IsEmpty());
}

// The ended lineage comes back after the pair's key has been changed, on a machine that has one of the two.
class LineagesAndKeys : public Lineages {
 protected:
  bool IsFoundOutWithOnly(sctp::Secret key) {
    Begin();
    ColdStart();
    Run();
    b().server.SetKeys({kNewKey});
    Run(1s);
    a().server.SetKeys({key});
    machines[0].silent = false;
    machines[1].silent = true;
    Run(1s);
    return a().server.saw_later_state();
  }

  static constexpr sctp::Secret kOldKey{1}, kNewKey{2};
};

TEST_F(LineagesAndKeys, EndedLineageIsFoundOutUnderTheNewKey) { EXPECT_TRUE(IsFoundOutWithOnly(kNewKey)); }

TEST_F(LineagesAndKeys, EndedLineageIsFoundOutUnderTheOldKey) { EXPECT_TRUE(IsFoundOutWithOnly(kOldKey)); }

TEST_F(Lineages, AnotherClusterTakesOverOnlyOnceOursIsSilent) {
  Begin();
  b().Serve(now, {.cluster_id = 2, .first_epoch = {1}}, {1});
  Run(1s);
  EXPECT_THAT(application->Receive(), IsEmpty());
  machines[0].silent = true;
  Run(300ms);
  EXPECT_THAT(application->Receive(), ElementsAre("lost", "unknown accepted", "down 1 inbound?", "resumed ''"));

  machines[0].silent = false;
  machines[1].silent = true;
  Run(1s);
  EXPECT_THAT(application->Receive(), IsEmpty());
}

}  // namespace
}  // namespace hitless::mailbox::testing
