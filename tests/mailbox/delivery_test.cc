#include "mailbox/snapshot.h"
#include "sctp/state/snapshot.h"
#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;
using Deliveries = Site;
using Sends = Site;

TEST_F(Deliveries, MessagesComeInOrderBetweenUpAndDown) {
  Application& application = StartOwner();
  const AssociationId id = a().replica->Open();
  a().replica->Arrive(id, "one");
  a().replica->Arrive(id, "two");
  a().End(id);
  Run();
  EXPECT_THAT(application.Receive(), ElementsAre("up 1", "one", "two", "down 1"));
}

TEST_F(Deliveries, WindowReopensOnlyWhenTheApplicationComesBackForMore) {
  Application& application = StartOwner();
  a().replica->Arrive(a().replica->Open(), "one");
  Run();
  application.Receive();
  Run();
  EXPECT_GT(a().replica->associations.inbound_bytes(), 0);
  EXPECT_TRUE(application.core.readable());
  application.Receive();
  Run();
  EXPECT_EQ(a().replica->associations.inbound_bytes(), 0);
  EXPECT_FALSE(application.core.readable());
}

TEST_F(Deliveries, SlowReaderIsSentNoMoreThanItsBufferAndThenTheRest) {
  Application& application = StartOwner({.receive_buffer = 10'000});
  const AssociationId id = a().replica->Open();
  for (int i = 0; i < 100; ++i) a().replica->Arrive(id, std::string(1000, 'x'));
  Run(1s);
  EXPECT_LE(a().counters.deliveries, 12);
  size_t received = 0;
  for (int round = 0; round < 20; ++round, Run()) received += application.Receive().size();
  EXPECT_EQ(received, 101);
}

TEST_F(Deliveries, BacklogFlowsWhileCommitsAreSlowButNothingLeavesBeforeItsOffer) {
  Application& application = StartOwner({.receive_buffer = 10'000});
  const AssociationId id = a().replica->Open();
  for (int i = 0; i < 100; ++i) a().replica->Arrive(id, std::string(1000, 'x'));
  Run();
  a().gate_shut = true;
  a().replica->Arrive(id, "uncommitted");
  size_t received = 0;
  for (int round = 0; round < 20; ++round, Run()) received += application.Receive().size();
  EXPECT_EQ(received, 101);
  a().gate_shut = false;
  Run();
  EXPECT_THAT(application.Receive(), ElementsAre("uncommitted"));
}

TEST_F(Deliveries, StopAtTheLimitOfUncommittedEventsUntilACommit) {
  Application& application = StartOwner({.auto_commit = false});
  const AssociationId id = a().replica->Open();
  for (size_t i = 0; i < client::kMaxUncommittedEvents; ++i) a().replica->Arrive(id, "x");
  Run(20ms);
  EXPECT_EQ(application.Receive().size(), client::kMaxUncommittedEvents);
  Run();
  EXPECT_THAT(application.Receive(), IsEmpty());
  EXPECT_EQ(application.Commit({}, ""), Status::kOk);
  Run();
  EXPECT_THAT(application.Receive(), ElementsAre("x"));
}

TEST_F(Deliveries, EachApplicationHasOnlyItsOwnAssociations) {
  Application& mine = StartOwner();
  Application& other = StartOwner({.application = "other"});
  const AssociationId id = a().replica->Open("other");
  Run();
  EXPECT_EQ(mine.Commit({{id, "forged"}}, ""), Status::kOk);
  Run();
  EXPECT_THAT(mine.Receive(), ElementsAre("never sent forged"));
  EXPECT_THAT(other.Receive(), ElementsAre("up 1"));
  EXPECT_THAT(a().replica->Confirm(id), IsEmpty());
}

TEST_F(Sends, AreAcceptedOnlyOnceTheFollowerHasThem) {
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner({.report_acceptance = true});
  application.Receive();
  a().gate_shut = true;
  EXPECT_EQ(application.Send(id, "one"), Status::kOk);
  EXPECT_EQ(application.Send(id, "two"), Status::kOk);
  Run();
  EXPECT_EQ(application.core.Acceptance(1), Status::kTimedOut);
  a().gate_shut = false;
  Run();
  EXPECT_THAT(application.Receive(), ElementsAre("accepted 2"));
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("one", "two"));
}

TEST_F(Sends, FullQueueRefusesAtOnceAndSlowsNoOtherAssociation) {
  const AssociationId slow = a().replica->Open("app", sctp::Charge(1));
  const AssociationId quick = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  EXPECT_EQ(application.Send(slow, "1"), Status::kOk);
  EXPECT_EQ(application.Send(slow, "2"), Status::kQueueFull);
  EXPECT_EQ(application.Commit({{quick, "3"}, {slow, "4"}}, ""), Status::kQueueFull);
  EXPECT_EQ(application.Send(quick, "5"), Status::kOk);
  Run();
  EXPECT_THAT(a().replica->Confirm(quick), ElementsAre("5"));
  EXPECT_THAT(a().replica->Confirm(slow), ElementsAre("1"));
  Run();
  EXPECT_THAT(application.Receive(), ElementsAre("writable 1"));
  EXPECT_EQ(application.Send(slow, "2"), Status::kOk);
}

TEST_F(Sends, ApplicationsShareTheSendMemory) {
  a().config.send_memory = 2 * sctp::Charge(1);
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  EXPECT_EQ(application.Send(id, "1"), Status::kOk);
  EXPECT_EQ(application.Send(id, "2"), Status::kQueueFull);
  EXPECT_EQ(application.Commit({}, "needs no send memory"), Status::kOk);
  Run();
  a().replica->Confirm(id);
  Run();
  EXPECT_THAT(application.Receive(), ElementsAre("writable 0"));
}

TEST_F(Sends, PeerThatConfirmsNothingTakesNoMoreSendMemoryThanItLeavesFree) {
  a().config.send_memory = 64 * sctp::Charge(1);
  std::vector<AssociationId> hoarders;
  for (int count = 0; count < 64; ++count) hoarders.push_back(a().replica->Open());
  const AssociationId other = a().replica->Open("app", kMiB, "192.0.2.11");
  Application& application = StartOwner();
  application.Receive();
  const auto taken = std::ranges::count_if(hoarders, [&](auto id) { return application.Send(id, "1") == Status::kOk; });
  EXPECT_GT(taken, 0);
  EXPECT_LE(taken, 32);
  EXPECT_EQ(application.Send(other, "1"), Status::kOk);
  Run();
  for (const AssociationId id : hoarders) a().replica->Confirm(id);
  Run();
  EXPECT_THAT(application.Receive(), ::testing::SizeIs(hoarders.size() - taken));  // Each that was refused is writable.
  EXPECT_EQ(application.Send(hoarders.back(), "1"), Status::kOk);
}

TEST_F(Sends, NamedPeersAddressesShareItsLimit) {
  a().config.peers.push_back({.addresses = {*IpNetwork::Parse("192.0.2.10/31")}, .send_memory = sctp::Charge(1)});
  const AssociationId first = a().replica->Open();
  const AssociationId second = a().replica->Open("app", kMiB, "192.0.2.11");
  const AssociationId other = a().replica->Open("app", kMiB, "192.0.2.12");
  Application& application = StartOwner();
  application.Receive();
  EXPECT_EQ(application.Send(first, "1"), Status::kOk);
  EXPECT_EQ(application.Send(second, "1"), Status::kQueueFull);
  EXPECT_EQ(application.Send(other, "1"), Status::kOk);
}

// To the gateway this is a library that ignores the peer's limit.
TEST_F(Sends, TakenBeforeAPeersLimitFellAreAllQueued) {
  const AssociationId id = a().replica->Open("app", 1024 * kMiB);
  Application& application = StartOwner();
  application.Receive();
  b().config.peer_send_memory = 64 * kKiB;
  for (int count = 0; count < 8; ++count) ASSERT_EQ(application.Send(id, std::string(kMiB, 'x')), Status::kOk);
  TakeOver();
  Run(1s);
  ASSERT_TRUE(b().replica->associations.SendingOf(id));
  EXPECT_EQ(b().replica->associations.outbound_bytes(), 8 * sctp::Charge(kMiB));
}

TEST_F(Sends, FailureNoticeListsExactlyTheUnconfirmed) {
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  application.Send(id, "confirmed");
  Run();
  a().replica->Confirm(id);
  application.Send(id, "in flight");
  Run();
  a().replica->Transmit(id);
  application.Send(id, "queued");
  Run();
  application.Send(id, "too late");
  a().End(id);
  Run();
  EXPECT_THAT(application.Receive(), ::testing::UnorderedElementsAre("unknown in flight", "never sent queued", "down 1",
                                                                     "never sent too late"));
  EXPECT_EQ(application.Send(id, "after"), Status::kNoAssociation);
}

// Without proof. A lineage that is rolled from that version keeps the trace.
void ResumeAsVersionTwo(sctp::Store& store) {
  const AssociationId next = store.next_id() + 1000;
  ASSERT_TRUE(store.Apply(sctp::Founded{store.secret(), next, next}));
}

TEST_F(Sends, OneThatAWalMayHaveForgottenIsNotCalledNeverSent) {
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  a().from_wal = true;
  a().Withdraw(now);
  a().Serve(now, kFirst, {2}, Bytes(a().replica->log));
  ResumeAsVersionTwo(a().replica->associations);
  a().End(id);
  application.Send(id, "repeated");
  Run(100ms);
  EXPECT_THAT(application.Receive(), ::testing::UnorderedElementsAre("down 1", "unknown repeated"));
}

TEST_F(Sends, OneThatAWalMayHaveForgottenIsNotCalledNeverSentByASuccessor) {
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner();
  application.Receive();
  ResumeAsVersionTwo(a().replica->associations);
  a().End(id);
  Replica standby;
  Snapshot mailboxes(a().replica->mailboxes, standby);
  for (sctp::Snapshot associations(a().replica->associations, standby); associations.StepControl();) {
  }
  while (mailboxes.StepPayloads()) {
  }
  a().Withdraw(now);
  b().Serve(now, kFirst, {2}, standby.log);
  application.Send(id, "repeated");
  Run(100ms);
  EXPECT_THAT(application.Receive(), ::testing::UnorderedElementsAre("down 1", "unknown repeated"));
}

TEST_F(Sends, InvalidOnesAreRefusedByTheLibrary) {
  const AssociationId id = a().replica->Open();
  EXPECT_EQ(Start({.application = "other"}).Send(id, "early"), Status::kNotOwner);
  Application& application = StartOwner();
  EXPECT_EQ(application.Send(id, ""), Status::kInvalid);
  EXPECT_EQ(application.Send(id, std::string(kMiB + 1, 'x')), Status::kInvalid);
  EXPECT_EQ(application.core.Send({id.value, AsBytes("x"), Replica::kStreams}).status, Status::kInvalid);
  EXPECT_EQ(application.Commit({}, std::string(kMaxCheckpointSize + 1, 'x')), Status::kInvalid);
}

TEST_F(Sends, NoneFollowsAShutdown) {
  const AssociationId id = a().replica->Open();
  Application& application = StartOwner();
  EXPECT_EQ(application.Send(id, "last"), Status::kOk);
  EXPECT_TRUE(application.core.Close(id.value, /*abort=*/false));
  EXPECT_EQ(application.Send(id, "more"), Status::kNoAssociation);
  Run();
  EXPECT_FALSE(a().replica->associations.SendingOf(id)->open);
  EXPECT_TRUE(application.core.Close(id.value, /*abort=*/true));
  Run();
  EXPECT_THAT(application.Receive(), ElementsAre("up 1", "never sent last", "down 1"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
