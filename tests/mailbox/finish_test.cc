// Nothing is consumed that the application has not said it has dealt with.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

class Leaving : public Site {
 protected:
  // An instance receives two messages, one at a time, waits for that ticket and exits. Returns what the next one gets.
  Lines SuccessorOf(client::Options options, client::Result (client::Core::*last_call)()) {
    const AssociationId id = a().replica->Open();
    for (const char* text : {"one", "two"}) a().replica->Arrive(id, text);
    Application& first = StartOwner(options);
    first.Receive(2);
    EXPECT_THAT(first.Receive(1), ElementsAre("two"));
    const client::Result last = (first.core.*last_call)();
    while (first.core.Acceptance(last.ticket) == client::Status::kTimedOut) Run(1ms);
    EXPECT_EQ(first.core.Acceptance(last.ticket), client::Status::kOk);
    Kill(first);
    return StartOwner().Drain();
  }
};

TEST_F(Leaving, FinishConsumesTheLastBatchWithAutoCommit) {
  EXPECT_THAT(SuccessorOf({}, &client::Core::Finish), IsEmpty());
}

TEST_F(Leaving, FinishConsumesNothingWithout) {
  EXPECT_THAT(SuccessorOf({.auto_commit = false}, &client::Core::Finish), ::testing::SizeIs(3));
}

TEST_F(Leaving, FinishLeavesWhatAWorkerIsKeeping) {
  EXPECT_THAT(SuccessorOf({.worker = true}, &client::Core::Finish), ::testing::SizeIs(3));
}

TEST_F(Leaving, MarkWaitsForWhatReceiveHasCommittedAndLeavesTheLastBatch) {
  EXPECT_THAT(SuccessorOf({}, &client::Core::Mark), ElementsAre("two (seen?)"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
