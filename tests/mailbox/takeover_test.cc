#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;
using Takeover = Site;
using Twins = Site;

TEST_F(Takeover, SurvivingApplicationSeesEachMessageOnceAndNothingElse) {
  Application& application = StartOwner();
  const AssociationId id = a().replica->Open();
  a().replica->Arrive(id, "taken");
  a().replica->Arrive(id, "in the library");
  Run();
  EXPECT_THAT(application.Receive(2), ElementsAre("up 1", "taken"));
  a().replica->Arrive(id, "lost on the way");
  a().Turn(now);
  TakeOver();
  b().replica->Arrive(id, "new");
  Run(3ms);
  EXPECT_THAT(application.Receive(), ElementsAre("in the library", "lost on the way", "new"));
}

TEST_F(Takeover, EachSendIsQueuedOnceWhereverTheFailureCaughtIt) {
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner();
  application.Send(id, "replicated");
  Run(1ms);
  a().pipes.begin()->second.to_client.clear();
  a().gate_shut = true;
  application.Send(id, "not replicated");
  Run();
  application.Send(id, "not written");
  TakeOver();
  Run(3ms);
  EXPECT_THAT(b().replica->Confirm(id), ElementsAre("replicated", "not replicated", "not written"));
  EXPECT_EQ(b().counters.repeated_requests, 1);
  EXPECT_EQ(application.core.Acceptance(3), Status::kOk);
}

TEST_F(Takeover, ConfirmationThatItSwallowedIsAnnouncedAgain) {
  const AssociationId id = a().replica->Open("app", sctp::Charge(1));
  Application& application = StartOwner();
  application.Send(id, "1");
  Run();
  a().replica->Confirm(id);
  a().Turn(now);
  TakeOver();
  EXPECT_EQ(application.Send(id, "2"), Status::kQueueFull);
  Run();
  EXPECT_EQ(application.Send(id, "2"), Status::kOk);
}

TEST_F(Takeover, StalePrimaryThatWakesIsIgnored) {
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  TakeOver();
  Run();
  machines[0].silent = false;
  a().replica->Arrive(id, "stale");
  machines[1].silent = true;
  Run(1s);
  EXPECT_THAT(application.Receive(), IsEmpty());
}

TEST_F(Takeover, PausedGatewayIsNoError) {
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  machines[0].silent = true;
  application.Send(id, "out");
  Run(5s);
  machines[0].silent = false;
  a().replica->Arrive(id, "in");
  Run(10ms);
  EXPECT_THAT(application.Receive(),
              ElementsAre("unreachable: a: it does not answer; b: it is not the primary", "reachable", "in"));
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("out"));
}

TEST_F(Twins, RestartedApplicationGoesOnFromItsLastCommitAtOnce) {
  const AssociationId kept = a().replica->Open();
  const AssociationId gone = a().replica->Open();
  const AssociationId closing = a().replica->Open();
  a().End(gone);
  a().replica->Arrive(kept, "committed");
  Application& first = StartOwner({.auto_commit = false});
  first.Receive();
  first.Commit({{kept, "reply"}}, "state");
  a().replica->Arrive(kept, "seen");
  Run();
  Kill(first);
  a().End(closing);
  a().replica->Open();
  Application& second = Start();
  Run();
  EXPECT_THAT(second.Receive(), ElementsAre("resumed 'state' 1 3", "seen (seen?)", "down 3", "up 4"));
  EXPECT_THAT(a().replica->Confirm(kept), ElementsAre("reply"));
}

TEST_F(Twins, SuccessorIsToldOfEveryAssociationHoweverMany) {
  for (int i = 0; i < 3000; ++i) a().replica->Open();
  Application& first = StartOwner();
  first.Receive();
  first.Commit({}, "");
  Run();
  Kill(first);
  Application& second = Start();
  for (uint64_t i = 0; i < 10; ++i, Run(1ms))
    a().End(a().replica->associations.NextAfter({1'010'000 + 300 * i}).value());
  Run();
  std::vector<client::Event> events;
  second.core.Receive(events, SIZE_MAX);
  ASSERT_EQ(events.size(), 11);
  EXPECT_EQ(events[0].As<client::Resumed>()->associations.size(), 3000);
}

TEST_F(Twins, SuccessorInheritsTheBackPressure) {
  const AssociationId id = a().replica->Open("app", sctp::Charge(1));
  Application& first = StartOwner();
  first.Send(id, "1");
  Run();
  Kill(first);
  Application& second = StartOwner();
  EXPECT_EQ(second.Send(id, "2"), Status::kQueueFull);
  a().replica->Confirm(id);
  Run();
  EXPECT_EQ(second.Send(id, "2"), Status::kOk);
}

TEST_F(Twins, TwinWaitsWhileTheOwnerLivesEvenThroughATakeover) {
  Application& owner = StartOwner();
  Application& twin = Start();
  Run(1s);
  TakeOver();
  Run(1s);
  EXPECT_THAT(twin.Receive(), IsEmpty());
  EXPECT_THAT(owner.Receive(), IsEmpty());
}

TEST_F(Twins, OnlyInstanceIsNotDeposedByItsOwnLateBid) {
  Application& application = Start();
  application.strands_next_bid = true;
  Run(400ms);
  ASSERT_THAT(application.Receive(), ElementsAre("resumed ''"));
  application.silent = true;
  for (int times = 0; times < 30; ++times, Run(10ms)) {
    a().server.OnBytes(now, application.stranded.first, application.stranded.second);
  }
  application.silent = false;
  Run(100ms);
  EXPECT_THAT(application.Receive(), IsEmpty());
}

TEST_F(Twins, GatewaysOwnPauseDeposesNobody) {
  Application& twin = Start();  // so that it is heard first
  twin.silent = true;
  Application& owner = StartOwner();
  twin.silent = false;
  Run(100ms);
  machines[0].silent = true;
  Run(300ms);
  machines[0].silent = false;
  owner.silent = true;
  Run(1ms);
  owner.silent = false;
  Run(100ms);
  EXPECT_THAT(twin.Receive(), IsEmpty());
}

TEST_F(Twins, TwinFollowsAnOwnerThatDiedWithItsMachineWithinMilliseconds) {
  Application& owner = StartOwner({.auto_commit = false});
  Application& twin = Start();
  const AssociationId id = a().replica->Open();
  a().replica->Arrive(id, "question");
  Run(100ms);
  owner.Receive();
  a().gate_shut = true;
  owner.Commit({{id, "answer"}}, "answered");
  Run();
  owner.silent = machines[0].silent = true;
  Run(32ms);
  TakeOver();
  Run(15ms);
  EXPECT_THAT(twin.Receive(), ElementsAre("resumed ''", "up 1 (seen?)", "question (seen?)"));
  EXPECT_THAT(b().replica->Confirm(id), IsEmpty());
}

TEST_F(Twins, DeposedOwnersCommitIsRefusedAndItBecomesTheTwin) {
  const AssociationId id = a().replica->Open();
  Application& first = StartOwner({.auto_commit = false});
  Application& second = Start({.auto_commit = false});
  first.Receive();
  first.silent = true;
  Run(200ms);
  EXPECT_THAT(second.Receive(), ElementsAre("resumed ''", "up 1 (seen?)"));
  second.Commit({{id, "second"}}, "second");
  EXPECT_EQ(first.Commit({{id, "first"}}, "first"), Status::kOk);
  first.silent = false;
  Run(100ms);
  EXPECT_EQ(first.core.Acceptance(1), Status::kNotOwner);
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("second"));

  Kill(second);
  Run();
  EXPECT_EQ(first.Commit({{id, "before it knows"}}, ""), Status::kNotOwner);
  EXPECT_THAT(first.Receive(), ElementsAre("deposed", "never sent first", "resumed 'second' 1"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
