// A worker's commit may send on any association of its application.
#include "relays.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

TEST_F(Relays, SendsOfTwoWorkersOnOneAssociationEachLeaveOnceThroughATakeover) {
  ASSERT_EQ(first.Relay(seconds, "relayed 1"), Status::kOk);
  Run();
  ASSERT_EQ(second.Relay(seconds, "own 1"), Status::kOk);
  Run();
  a().gate_shut = true;
  ASSERT_EQ(first.Relay(seconds, "relayed 2"), Status::kOk);
  Run();
  TakeOver();
  Settle();
  EXPECT_GT(first.application->core.relayed_bytes(), 0);
  EXPECT_THAT(b().replica->Confirm(seconds), ElementsAre("relayed 1", "own 1", "relayed 2"));
  Settle();
  EXPECT_EQ(first.application->core.relayed_bytes(), 0);
}

// The relaying worker's requests have the higher numbers.
TEST_F(Relays, ConfirmationOfOneWorkersSendFreesNoneOfAnothers) {
  for (int count = 0; count < 20; ++count) ASSERT_EQ(first.Relay(seconds, "confirmed"), Status::kOk);
  Settle();
  const sctp::SendQueue& queue = a().replica->associations.table().Find(seconds)->outbound;
  const sctp::Tsn last_relayed = Previous(queue.position().next);
  ASSERT_EQ(second.Relay(seconds, "own"), Status::kOk);
  Run();
  a().replica->Transmit(seconds);
  a().replica->Record(sctp::SendsAcknowledged{seconds, last_relayed, queue.LastConfirmedBy(last_relayed)});
  Settle();
  ASSERT_EQ(first.Relay(seconds, "relayed"), Status::kOk);
  Settle();
  ColdStart();
  Run(600ms);
  EXPECT_THAT(second.application->Drain(), Contains("unknown own"));
  const Lines notices = first.application->Drain();
  EXPECT_THAT(notices, Contains("unknown relayed (seen?)"));
  EXPECT_THAT(notices, Not(Contains("unknown confirmed")));
}

TEST_F(Relays, QueueThatIsNeverEmptyStillFreesWhatThePeerHasConfirmed) {
  const sctp::SendQueue& queue = a().replica->associations.table().Find(seconds)->outbound;
  for (int count = 0; count < 10; ++count) {
    const sctp::Tsn before = Previous(queue.position().next);
    ASSERT_EQ(first.Relay(seconds, "x"), Status::kOk);
    Run(25ms);
    a().replica->Transmit(seconds);
    a().replica->Record(sctp::SendsAcknowledged{seconds, before, queue.LastConfirmedBy(before)});
    Run(50ms);
    EXPECT_GE(first.application->core.relayed_bytes(), sctp::Charge(1));
    EXPECT_LE(first.application->core.relayed_bytes(), 2 * sctp::Charge(1));
  }
}

TEST_F(Relays, FailedSendGoesToTheOwnerAndIsKeptUntilThatHasCommittedIt) {
  ASSERT_EQ(first.Relay(seconds, "queued"), Status::kOk);
  Run();
  a().End(seconds);
  ASSERT_EQ(first.Relay(seconds, "late"), Status::kOk);
  Run(100ms);
  EXPECT_THAT(first.Receive(), IsEmpty());
  EXPECT_THAT(second.Receive(), ElementsAre(HasSubstr("queued"), HasSubstr("down"), HasSubstr("late")));
  EXPECT_GT(first.application->core.relayed_bytes(), 0);
  ASSERT_TRUE(second.Commit({}));
  Run(100ms);
  EXPECT_EQ(first.application->core.relayed_bytes(), 0);
}

TEST_F(Relays, FullQueueRefusesTheCommitUntilThePeerReadsAndHoldsUpNoLaterOwner) {
  const std::string large(100'000, 'x');
  int taken = 0;
  for (; first.Relay(seconds, large) == Status::kOk; Run()) ASSERT_LT(++taken, 25);
  EXPECT_FALSE(first.application->core.HasRoom(seconds.value));
  EXPECT_EQ(first.Relay(firsts, "another"), Status::kOk);
  a().replica->Confirm(seconds);
  Run(100ms);
  EXPECT_THAT(first.Receive(), ElementsAre(HasSubstr("writable")));

  while (first.Relay(seconds, large) == Status::kOk) Run();
  Kill(*std::exchange(first.application, nullptr));
  Settle();
  a().replica->Confirm(seconds);
  Settle();
  EXPECT_EQ(second.Relay(seconds, "own"), Status::kOk);
}

TEST_F(Relays, SendThatADepositionDropsComesBackOnce) {
  first.application->silent = true;
  ASSERT_EQ(first.Relay(seconds, "dropped"), Status::kOk);
  Run(400ms);
  first.application->silent = false;
  Run(50ms);
  EXPECT_THAT(first.Receive(), Contains(HasSubstr("dropped")));
  EXPECT_EQ(first.application->core.relayed_bytes(), 0);
  EXPECT_THAT(a().replica->Confirm(seconds), IsEmpty());
}

}  // namespace
}  // namespace hitless::mailbox::testing
