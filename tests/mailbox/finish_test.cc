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

}  // namespace
}  // namespace hitless::mailbox::testing
