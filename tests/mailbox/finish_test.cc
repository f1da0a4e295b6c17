// Nothing is consumed that the application has not said it has dealt with.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

class Leaving : public Site {
 protected:
  // An instance receives two messages, one at a time, waits as Finish does and exits. Returns what the next one gets.
  Lines SuccessorOf(client::Options options, bool commits) {
    const AssociationId id = a().replica->Open();
    for (const char* text : {"one", "two"}) a().replica->Arrive(id, text);
    Application& first = StartOwner(options);
    first.Receive(2);
    EXPECT_THAT(first.Receive(1), ElementsAre("two"));
    EXPECT_TRUE(!commits || first.core.Commit({}, std::nullopt));
    const client::Result last = first.core.Mark();
    while (first.core.Acceptance(last.ticket) == client::Status::kTimedOut) Run(1ms);
    EXPECT_EQ(first.core.Acceptance(last.ticket), client::Status::kOk);
    Kill(first);
    return StartOwner().Drain();
  }
};

TEST_F(Leaving, CommitConsumesTheLastBatchWithAutoCommit) { EXPECT_THAT(SuccessorOf({}, /*commits=*/true), IsEmpty()); }

TEST_F(Leaving, FinishConsumesNothingWithout) {
  EXPECT_THAT(SuccessorOf({.auto_commit = false}, /*commits=*/false), ::testing::SizeIs(3));
}

TEST_F(Leaving, FinishLeavesWhatAWorkerIsKeeping) {
  EXPECT_THAT(SuccessorOf({.worker = true}, /*commits=*/false), ::testing::SizeIs(3));
}

TEST_F(Leaving, MarkWaitsForWhatReceiveHasCommittedAndLeavesTheLastBatch) {
  EXPECT_THAT(SuccessorOf({}, /*commits=*/false), ElementsAre("two (seen?)"));
}

// A Receive commits a message, and no gateway hears of that before the ownership ends.
class LeavingTooLate : public Site {
 protected:
  LeavingTooLate() {
    a().replica->Arrive(a().replica->Open(), "one");
    Run();
    EXPECT_THAT(first.Receive(), ::testing::Contains("one"));
  }
  client::Status Finish() {
    const client::Result last = first.core.Mark();
    Run();
    return last ? first.core.Acceptance(last.ticket) : last.status;
  }

  Application& first = StartOwner();
};

TEST_F(LeavingTooLate, MarkIsNotAcceptedWhileALossWaits) {
  machines[0].silent = true;
  first.Receive();
  ColdStart();
  Run(600ms);
  EXPECT_EQ(Finish(), client::Status::kStateLost);
  first.Drain();
  EXPECT_EQ(Finish(), client::Status::kOk);
}

TEST_F(LeavingTooLate, MarkIsNotAcceptedWhileADepositionWaits) {
  Application& twin = Start();
  first.silent = true;
  Run(3s);
  first.Receive();
  first.silent = false;
  Run(600ms);
  ASSERT_THAT(twin.Drain(), ::testing::Contains("one (seen?)"));
  EXPECT_EQ(Finish(), client::Status::kNotOwner);
}

TEST_F(LeavingTooLate, TwinThatNeverOwnedHasNothingToWaitFor) {
  Application& twin = Start();
  Run();
  EXPECT_EQ(twin.core.Acceptance(twin.core.Mark().ticket), client::Status::kOk);
}

}  // namespace
}  // namespace hitless::mailbox::testing
