// What the first worker reads in a spool, beside what the others have done.
#include "relays.h"
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

using ::testing::Contains;
using ::testing::Not;
using ::testing::StartsWith;

class WorkersSpool : public Relays {
 protected:
  std::vector<client::Event> LoseAllBut(const Bytes& log, bool exact, Duration wait = 3s) {
    b().Spool(now, kFirst, {1}, log, exact);
    ColdStart();
    first.application->silent = false;
    Settle(wait);
    return ReadSpool();
  }
  std::vector<client::Event> ReadSpool() {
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

TEST_F(WorkersSpool, LeavesOutWhatAnotherWorkerHasCommitted) {
  a().replica->Arrive(seconds, "committed");
  const Bytes stale = a().replica->log;
  Settle();
  Lines lines;
  for (const client::Event& event : LoseAllBut(stale, /*exact=*/false)) lines.push_back(Line(event));
  EXPECT_THAT(lines, Not(Contains(StartsWith("committed")))) << "a living worker's accepted commit comes again";
}

TEST_F(WorkersSpool, RepeatsNoChangeThatTheGatewayHadTaken) {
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

TEST_F(WorkersSpool, HasTheCheckpointOfWhatItLeavesOutAndTheMessagesThatNobodyHasCommitted) {
  a().replica->Arrive(seconds, "committed");
  a().replica->Arrive(seconds, "open");
  const Bytes stale = a().replica->log;
  Run();
  const client::Progress progress{seconds.value, second.application->Take().at(0).sequence, AsBytes("after it")};
  ASSERT_TRUE(second.application->core.CommitProgress({&progress, 1}, {}, std::nullopt));
  Run();
  second.application = nullptr;  // It lives, and hangs before its Lost.
  const std::vector<client::Event> events = LoseAllBut(stale, /*exact=*/false, 11s);
  ASSERT_THAT(events, SizeIs(2));
  EXPECT_EQ(Text(events[0].As<client::Up>()->checkpoint), "after it");
  EXPECT_THAT(Line(events[1]), StartsWith("open"));
}

TEST_F(WorkersSpool, HasTheChangesOfAnotherWorkersCommitThatNoGatewayTook) {
  a().replica->Arrive(seconds, "request");
  Run();
  const Bytes log = a().replica->log;
  second.Receive();
  ASSERT_TRUE(second.Commit(Put(seconds, "request", "open")));
  Lines lines;
  for (const client::Event& event : LoseAllBut(log, /*exact=*/true)) lines.push_back(Line(event));
  EXPECT_THAT(lines, ElementsAre("table request=open"));
}

TEST_F(WorkersSpool, WaitsForAWorkerThatTakesSecondsOverEachOfItsLastMessages) {
  for (int count = 0; count < 4; ++count) a().replica->Arrive(seconds, "slow");
  Run();
  Application& slow = *std::exchange(second.application, nullptr);
  b().Spool(now, kFirst, {1}, a().replica->log, /*exact=*/true);
  ColdStart();
  Run();
  for (int count = 0; count < 4; ++count) {
    std::vector<client::Event> events;
    slow.core.Receive(events, 1);
    ASSERT_EQ(Line(events.at(0)), "slow (seen?)");
    Settle(4s);
    ASSERT_EQ(first.application->core.ReadSpool(events, SIZE_MAX), client::Status::kNoSpool);
    ASSERT_TRUE(slow.core.Commit({}, std::nullopt));
  }
  second.application = &slow;
  Settle(1s);
  EXPECT_THAT(ReadSpool(), IsEmpty());
}

TEST_F(WorkersSpool, HasTheMessagesOfAWorkerThatHangsAndThatLeavesThemToIt) {
  a().replica->Arrive(seconds, "unread");
  Run();
  Application& hung = *std::exchange(second.application, nullptr);
  EXPECT_EQ(Line(LoseAllBut(a().replica->log, /*exact=*/true, 11s).back()), "unread (seen?)");
  EXPECT_THAT(hung.Receive(), ElementsAre("lost", "down 1 inbound?", "resumed ''"));
}

TEST_F(WorkersSpool, IsNotHeldUpByAWorkerThatHasDied) {
  a().replica->Arrive(seconds, "committed");
  const Bytes stale = a().replica->log;
  Settle();
  Kill(*std::exchange(second.application, nullptr));
  const client::Event last = LoseAllBut(stale, /*exact=*/false).at(1);
  EXPECT_TRUE(last.As<client::Message>() && last.maybe_seen);
}

// The first instance commits a message, and is deposed. The only copy is from before that commit.
class TwinsSpool : public Spools {
 protected:
  TwinsSpool() : stale_(Strand({"committed"})), deposed_(application) {
    Run();
    deposed_->Receive();
    EXPECT_TRUE(deposed_->core.Commit({}, AsBytes("after it")));
    Run();
    application = &Start({.auto_commit = false});
    deposed_->silent = true;
    Run(500ms);
    application->Receive();
    deposed_->silent = false;
    Run(500ms);
    EXPECT_THAT(deposed_->Receive(), Contains("deposed"));
  }

  Bytes stale_;
  Application* deposed_;
};

TEST_F(TwinsSpool, LeavesOutWhatAFormerOwnerHasCommitted) {
  Lose();
  SpoolOnPrimary(stale_, /*exact=*/false);
  EXPECT_THAT(application->Receive(), ElementsAre(StartsWith("spooled 'after it'")));
  EXPECT_THAT(Read(), ElementsAre("up 1", "unknown accepted"));
  EXPECT_EQ(status, Status::kEndOfSpool);
}

TEST(LaterCommits, LeaveAMessageInIfTheCheckpointThatCoversItIsLost) {
  const client::CommitReport deposed{
      .tenure = {.instance = {1}, .accepted = {5}, .has_state = true, .is_deposed = true},
      .accepted = {.messages = {{.tags = 3, .tsns = {{7}, {7}}}}}};
  EXPECT_FALSE(client::LaterCommits({}, {}, {deposed}).Consumed(3, {7}));
}

TEST(LaterCommits, OfASupersededOwnerCountOnlyIfTheyWereAccepted) {
  const client::CommitReport superseded{.tenure = {.instance = {1}, .accepted = {5}, .has_state = true},
                                        .is_kept = true,
                                        .accepted = {.messages = {{.tags = 3, .tsns = {{7}, {7}}}}},
                                        .written_off = {.messages = {{.tags = 3, .tsns = {{7}, {8}}}}}};
  const client::LaterCommits later({}, {.tenure = {.instance = {2}, .accepted = {6}}, .is_kept = true}, {superseded});
  EXPECT_TRUE(later.Consumed(3, {7}));
  EXPECT_FALSE(later.Consumed(3, {8}));
}

}  // namespace
}  // namespace hitless::mailbox::testing
