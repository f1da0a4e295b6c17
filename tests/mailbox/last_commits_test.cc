// What becomes of the commits and sends of a lineage's last moment, if associations are committed one by one.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;

class LastCommits : public Site {
 protected:
  void ComeBack(const Bytes& log) {
    Reboot(0);
    a().Spool(now, kFirst, {1}, log, /*exact=*/true);
    Run(600ms);
  }
  Lines Read(Application& application) {
    std::vector<client::Event> events;
    for (Status status = Status::kOk; status == Status::kOk || status == Status::kTimedOut; Run(1ms)) {
      status = application.core.ReadSpool(events, SIZE_MAX);
    }
    Lines lines;
    for (const client::Event& event : events) lines.push_back(Line({event.what}));
    return lines;
  }
  // Takes one event, and commits it with this as its association's checkpoint.
  void Consume(Application& application, std::string_view checkpoint) {
    std::vector<client::Event> events;
    application.core.Receive(events, 1);
    const client::Progress progress{events.at(0).association(), events[0].sequence, AsBytes(checkpoint)};
    ASSERT_EQ(application.core.CommitProgress({&progress, 1}, {}, std::nullopt).status, Status::kOk);
  }

  AssociationId id = a().replica->Open();
};

TEST_F(LastCommits, ExactSpoolHasEverythingAfterTheCheckpointOfAnAssociation) {
  Application& application = StartOwner({.per_association = true});
  for (const char* text : {"one", "two", "three", "four"}) a().replica->Arrive(id, text);
  Run();
  Consume(application, "up");
  Consume(application, "one");
  Run();
  const Bytes wal = a().replica->log;
  ColdStart();
  Consume(application, "two");  // It is open when the library hears of the end,
  Run();
  Consume(application, "three");  // and this one is made after that.
  application.Drain();
  ComeBack(wal);
  ASSERT_THAT(application.Drain(), ElementsAre("spooled '' exact"));
  EXPECT_THAT(Read(application), ElementsAre("up 1 after three", "four"));
}

TEST_F(LastCommits, SpoolOfWorkersIsNotCalledExact) {
  Application& worker = StartOwner({.worker = true});
  a().replica->Arrive(id, "one");
  const Bytes wal = a().replica->log;
  ColdStart();
  Run(300ms);
  worker.Drain();
  ComeBack(wal);
  EXPECT_THAT(worker.Drain(), ElementsAre(::testing::AllOf(::testing::StartsWith("spooled"),
                                                           ::testing::Not(::testing::HasSubstr("exact")))));
}

// The last owner is cut off with its primary, so its twin has the next lineage and reads the spool.
class OwnerThatLivesOn : public LastCommits {
 protected:
  OwnerThatLivesOn() {
    a().replica->Arrive(id, "one");
    Run();
    wal = a().replica->log;
    first.silent = true;
    ColdStart();
    second = &StartOwner({.auto_commit = false});
  }
  void Wake() {
    first.silent = false;
    Run(100ms);
  }
  void Keep(const std::string& as) {
    ASSERT_THAT(first.Receive(), ::testing::Contains(as));
    ASSERT_EQ(first.Commit({}, "has one"), Status::kOk);
  }

  Application& first = StartOwner({.auto_commit = false});
  Application* second = nullptr;
  Bytes wal;
};

TEST_F(OwnerThatLivesOn, MakesTheSpoolInexactForItsTwin) {
  Wake();
  Keep("one (seen?)");
  first.Drain();
  ComeBack(wal);
  EXPECT_THAT(second->Drain(), ElementsAre("spooled 'has one'"));
  EXPECT_THAT(Read(*second), IsEmpty());
}

TEST_F(OwnerThatLivesOn, MakesTheSpoolInexactThoughNoMachineHearsIt) {
  Keep("one");
  first.Disconnect(now, machines);
  ComeBack(wal);
  EXPECT_THAT(second->Drain(), ElementsAre("spooled ''"));
}

// journal/limits.md: the reader cannot tell a silent owner that has kept the message from one that died before it.
TEST_F(OwnerThatLivesOn, IsToldThatItsCommitHadNoEffectAndTheSpoolRepeatsTheMessageFlagged) {
  Wake();
  std::vector<client::Event> kept, spooled;
  first.core.Receive(kept, SIZE_MAX);
  const client::Result commit = first.core.Commit({}, AsBytes("has one"));
  EXPECT_EQ(first.core.Acceptance(commit.ticket), Status::kStateLost);
  first.silent = true;
  ComeBack(wal);
  Run(1s);
  EXPECT_THAT(second->Drain(), ElementsAre("spooled ''"));
  for (int turn = 0; turn < 10; ++turn, Run()) std::ignore = second->core.ReadSpool(spooled, SIZE_MAX);
  ASSERT_EQ(Line(spooled.back()), "one (seen?)");
  EXPECT_EQ(spooled.back().As<client::Message>()->name, kept.back().As<client::Message>()->name);
}

TEST_F(LastCommits, WorkerBetweenGenerationsIsToldOfTheLossAndOfItsSends) {
  Application& worker = StartOwner({.worker = true});
  worker.Drain();
  ASSERT_EQ(worker.Commit({{id, "accepted"}}, ""), Status::kOk);
  Run();
  worker.silent = true;
  Start({.worker = true});
  Run(10ms);
  worker.silent = false;
  worker.Step(now, machines);  // It hears that it is to yield.
  worker.core.Flush(now);
  ASSERT_EQ(worker.Send(id, "dropped"), Status::kOk);
  Run(2ms);
  ColdStart();
  Run(1s);
  EXPECT_THAT(worker.Drain(),
              ElementsAre("deposed", "never sent dropped", "lost", "unknown accepted (seen?)", "resumed ''"));
}

TEST_F(LastCommits, SendOfAnEarlierGenerationComesBackAtTheLoss) {
  Application& worker = StartOwner({.worker = true});
  worker.Drain();
  ASSERT_EQ(worker.Send(id, "accepted"), Status::kOk);
  ASSERT_EQ(worker.Commit({}, ""), Status::kOk);
  Run();
  Kill(StartOwner({.worker = true}));
  Run(300ms);
  worker.Drain();
  ColdStart();
  Run(1s);
  EXPECT_THAT(worker.Drain(), ::testing::Contains("unknown accepted (seen?)"));
}

// No machine has kept the lineage. A pause that is long enough for a twin to take over flags the message.
class PausedOwner : public LastCommits, public ::testing::WithParamInterface<bool> {};

TEST_P(PausedOwner, KeepsWhatMayBeTheLastCopyAndIsToldThatNoGatewayHasItsCommit) {
  Application& first = StartOwner({.auto_commit = false});
  a().replica->Arrive(id, "one");
  Run();
  first.silent = true;
  if (GetParam()) {
    Application& second = StartOwner({.auto_commit = false});
    second.Drain();
    ASSERT_EQ(second.Commit({}, "has one"), Status::kOk);
    Run();
    Kill(second);  // A living twin would tell of the deposition.
  }
  ColdStart();
  first.silent = false;
  Run(100ms);
  EXPECT_THAT(first.Receive(), ElementsAre(GetParam() ? "up 1 (seen?)" : "up 1", GetParam() ? "one (seen?)" : "one"));
  const client::Result commit = first.core.Commit({}, AsBytes("has one"));
  ASSERT_TRUE(commit);
  EXPECT_EQ(first.core.Acceptance(commit.ticket), Status::kStateLost);
  EXPECT_THAT(first.Receive(2), ElementsAre("lost", "down 1 inbound?"));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutATwin, PausedOwner, ::testing::Bool());

// The owner's gateway steps aside with its copy, so the spool has the messages that wait in the owner's library too.
class OwnerOfASpooledCopy : public LastCommits {
 protected:
  void StepAside() {
    Run();
    wal = a().replica->log;
    a().Withdraw(now);
    a().server.OnSteppedAside(kFirst);
    Run();
  }
  void BeginAnew() {
    b().former = kFirst;
    b().Serve(now, kSecond, kSecond.first_epoch);
  }
  void OfferSpool() {
    b().Spool(now, kFirst, {1}, wal, /*exact=*/true);
    Run(600ms);
  }

  Bytes wal;
};

TEST_F(OwnerOfASpooledCopy, LeavesItsUnreadMessagesToTheTwinThatReadsTheSpool) {
  Application& first = StartOwner({.auto_commit = false});
  a().replica->Arrive(id, "one");
  StepAside();
  EXPECT_THAT(first.Receive(), IsEmpty()) << "it reads on before it has heard of the next lineage";
  first.silent = true;
  BeginAnew();
  Application& second = StartOwner({.auto_commit = false});
  first.silent = false;
  Run(100ms);
  EXPECT_THAT(first.Drain(), ElementsAre("up 1 (seen?)", "lost", "down 1 inbound?"));
  OfferSpool();
  second.Drain();
  EXPECT_THAT(Read(second), ElementsAre("up 1", "one"));
}

TEST_F(OwnerOfASpooledCopy, ReadsEachMessageOnceAndIsToldThatAClosedAssociationHasMore) {
  Application& owner = StartOwner({.per_association = true});
  for (const char* text : {"one", "two", "three"}) a().replica->Arrive(id, text);
  a().End(id);
  Run();
  Consume(owner, "up");
  Consume(owner, "one");
  StepAside();
  BeginAnew();
  Run(100ms);
  std::vector<client::Event> events;
  owner.core.Receive(events, SIZE_MAX);
  ASSERT_EQ(events.size(), 1);
  ASSERT_NE(events[0].As<client::Down>(), nullptr);
  EXPECT_TRUE(events[0].As<client::Down>()->inbound_may_be_missing);
  ASSERT_EQ(owner.Commit({}, ""), Status::kOk);
  owner.Drain();
  OfferSpool();
  owner.Drain();
  EXPECT_THAT(Read(owner), ElementsAre("up 1 after one", "two", "three"));
}

TEST_F(OwnerOfASpooledCopy, GetsWhatMayBeTheLastCopyIfThatGatewayDies) {
  Application& owner = StartOwner({.auto_commit = false});
  a().replica->Arrive(id, "one");
  StepAside();
  machines[0].silent = true;
  Run(2s);
  ColdStart();
  Run(100ms);
  EXPECT_THAT(owner.Receive(), ::testing::Contains("one (seen?)"));
}

TEST_F(OwnerOfASpooledCopy, MissesNothingIfTheMateGoesOnWithTheLineage) {
  Application& owner = StartOwner({.auto_commit = false});
  a().replica->Arrive(id, "one");
  StepAside();
  b().Serve(now, kFirst, Epoch{2}, wal);
  Run(100ms);
  EXPECT_THAT(owner.Drain(), ElementsAre("up 1", "one"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
