// What the first worker reads in a spool, beside what the others have done.
#include "relays.h"

namespace hitless::mailbox::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;
using ::testing::StartsWith;

class WorkersSpool : public Relays {
 protected:
  std::vector<client::Event> LoseAllBut(const Bytes& log, bool exact) {
    b().Spool(now, kFirst, {1}, log, exact);
    ColdStart();
    first.application->silent = false;
    Settle(3s);
    std::vector<client::Event> events;
    bool has_ended = false;
    for (int turn = 0; turn < 10; ++turn, Run()) {
      for (Application& worker : applications)
        has_ended = worker.core.ReadSpool(events, SIZE_MAX) == client::Status::kEndOfSpool || has_ended;
    }
    EXPECT_TRUE(has_ended);
    return events;
  }
};

// Fails with: a living worker's accepted commit comes again
TEST_F(WorkersSpool, KnownBugLeavesOutWhatAnotherWorkerHasCommitted) {
  a().replica->Arrive(seconds, "committed");
  const Bytes stale = a().replica->log;
  Settle();
  Lines lines;
  for (const client::Event& event : LoseAllBut(stale, /*exact=*/false)) lines.push_back(Line(event));
  EXPECT_THAT(lines, Not(Contains(StartsWith("committed")))) << "a living worker's accepted commit comes again";
}

// Fails with: the reader's own put undoes a later deletion
TEST_F(WorkersSpool, KnownBugRepeatsNoChangeThatTheGatewayHadTaken) {
  ASSERT_TRUE(first.Commit(Put(seconds, "request", "open"), {{seconds.value, AsBytes("request")}}));
  Run(1ms);
  first.application->silent = true;
  Run();
  ASSERT_THAT(second.Receive(), ElementsAre("table request=open"));
  ASSERT_TRUE(second.Commit(Delete(seconds, "request")));
  Run();
  Copy table;
  for (const client::Event& event : LoseAllBut(a().replica->log, /*exact=*/true)) {
    if (const auto* changed = event.As<client::TableChanged>()) ApplyTo(table, changed->changes);
  }
  EXPECT_THAT(table, IsEmpty()) << "the reader's own put undoes a later deletion";
}

}  // namespace
}  // namespace hitless::mailbox::testing
