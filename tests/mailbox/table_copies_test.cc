// Every worker's copy of the table ends equal to the gateway's, wherever it commits and whatever ends meanwhile.
#include "relays.h"

namespace hitless::mailbox::testing {
namespace {

using ::testing::Contains;
using ::testing::MatchesRegex;

class TableCopies : public Relays {
 protected:
  // Receives up to the next Resumed, and commits nothing.
  bool ResumesFresh(Keeper& keeper) {
    for (int turn = 0; turn < 2000; ++turn, Run(1ms)) {
      std::vector<client::Event> events;
      keeper.application->core.Receive(events, 1);
      if (!events.empty() && events[0].As<client::Resumed>() != nullptr) return events[0].As<client::Resumed>()->fresh;
    }
    ADD_FAILURE() << "no Resumed has come";
    return false;
  }
  // The second worker is late, so that the first has committed in the new lineage before it is seated.
  void LoseTheStateAndLetTheFirstCommit() {
    second.application->silent = true;
    ColdStart();
    ASSERT_TRUE(ResumesFresh(first));
    ASSERT_TRUE(first.Commit(Put({}, "first", "again")));
    Run();
    second.application->silent = false;
  }
};

TEST_F(TableCopies, ChangesComeTogetherAndFirstInTheirBatch) {
  for (const char* text : {"one", "two"}) {
    a().replica->Arrive(seconds, text);
    Run();
    ASSERT_TRUE(first.Commit(Put({}, "route", text)));
    Run();
  }
  EXPECT_THAT(second.Receive(), ElementsAre("table route=one route=two", "one", "two"));
}

TEST_F(TableCopies, ResumedBeginsItsBatchAndHasTheChangesThatWaitBehindIt) {
  Start({.worker = true});
  Run(50ms);
  first.application->Drain();
  ASSERT_TRUE(first.Commit(Put({}, "route", "old")));
  Run();
  for (const char* line : {"deposed", "resumed.* route=old"}) {
    std::vector<client::Event> events;
    second.application->core.Receive(events, SIZE_MAX);
    ASSERT_EQ(events.size(), 1);
    EXPECT_THAT(Line(events[0]), MatchesRegex(line));
  }
}

TEST_F(TableCopies, OlderChangeUndoesNoWriteAsTheLineageEnds) {
  for (const char* key : {"accepted", "written off", "untouched"}) ASSERT_TRUE(first.Commit(Put({}, key, "old")));
  Run();
  ASSERT_TRUE(second.Commit(Put({}, "accepted", "new")));
  Run();
  ColdStart();
  Run(600ms);
  ASSERT_TRUE(second.Commit(Delete({}, "written off")));
  second.Receive();
  EXPECT_EQ(second.copy, (Copy{{{0, "accepted"}, "new"}, {{0, "untouched"}, "old"}}));
  EXPECT_THAT(second.Receive(), Contains("lost"));
}

TEST_F(TableCopies, LateWorkerResumesFreshAfterLostAndOnlyUntilItsCommitIsAccepted) {
  LoseTheStateAndLetTheFirstCommit();
  EXPECT_TRUE(ResumesFresh(second));
  EXPECT_FALSE(ResumesFresh(first));
  ASSERT_TRUE(second.Commit(Put({}, "second", "again")));
  Run();
  Start({.worker = true});
  EXPECT_FALSE(ResumesFresh(second));
}

TEST_F(TableCopies, WorkerResumesFreshAgainIfAChangeOfWorkersCutsOffAnyOfItsFirstCommits) {
  LoseTheStateAndLetTheFirstCommit();
  ASSERT_TRUE(ResumesFresh(second));
  ASSERT_TRUE(second.Commit(Put({}, "part 1", "")));
  Start({.worker = true});
  Run(50ms);
  ASSERT_EQ(second.Commit(Put({}, "part 2", "")).status, client::Status::kNotOwner);
  ASSERT_TRUE(ResumesFresh(second));

  second.application->silent = true;
  ASSERT_TRUE(second.Commit(Put({}, "never arrives", "")));
  Run(400ms);
  second.application->silent = false;
  EXPECT_TRUE(ResumesFresh(second));
}

TEST_F(TableCopies, FreshResumedComesWithTheDeletionsThatWaitBehindIt) {
  LoseTheStateAndLetTheFirstCommit();
  ResumesFresh(first);
  ASSERT_TRUE(first.Commit(Delete({}, "first")));
  Run();
  EXPECT_EQ(second.Receive().back(), "table first deleted");
}

TEST_F(TableCopies, WorkerThatIsSeatedAfterADeletionHearsOfItThoughTheDeleterHasReceivedNothing) {
  LoseTheStateAndLetTheFirstCommit();
  ASSERT_TRUE(first.Commit(Delete({}, "first")));
  Run(600ms);
  EXPECT_THAT(second.Receive(), Contains("table first deleted"));
}

TEST_F(TableCopies, WorkerThatIsSeatedAfterADeletionHearsOfItBeforeItRestores) {
  LoseTheStateAndLetTheFirstCommit();
  first.Receive();
  ASSERT_TRUE(first.Commit(Put({}, "first", "changed")));
  ASSERT_TRUE(first.Commit(Delete({}, "first")));
  ASSERT_TRUE(first.Commit(Put({}, "new", "")));
  ASSERT_TRUE(first.Commit(Delete({}, "new")));
  Run(600ms);
  EXPECT_THAT(second.Receive(), Contains("table first deleted"));
}

TEST_F(TableCopies, RestorationThatWouldUndoAnothersLaterWriteIsDroppedAndAskedForAgain) {
  LoseTheStateAndLetTheFirstCommit();
  ASSERT_TRUE(ResumesFresh(second));
  ResumesFresh(first);
  ASSERT_TRUE(first.Commit(Put({}, "shared", "newer")));
  Run();
  const client::Result stale = second.Commit(Put({}, "shared", "older"));
  ASSERT_TRUE(stale);
  EXPECT_TRUE(ResumesFresh(second));
  EXPECT_EQ(second.application->core.Acceptance(stale.ticket), client::Status::kNotOwner);
}

TEST_F(TableCopies, CommitThatConsumesAnEventIsNoRestorationAndEndsIt) {
  LoseTheStateAndLetTheFirstCommit();
  for (int count = 0; count < 2; ++count) b().replica->Open();
  Run(600ms);
  ASSERT_TRUE(ResumesFresh(second));
  ResumesFresh(first);
  ASSERT_TRUE(first.Commit(Put({}, "shared", "first's")));
  Run();
  second.application->Drain();
  const client::Result ordinary =
      second.application->core.Commit({}, std::nullopt, Put({}, "shared", "second's").packed());
  Run();
  EXPECT_EQ(second.application->core.Acceptance(ordinary.ticket), client::Status::kOk);
}

using TwinsAfterLost = Site;

TEST_F(TwinsAfterLost, FormerOwnerIsNotToldToReplaceWhatItsTwinHasCommitted) {
  Application& owner = StartOwner({.auto_commit = false});
  owner.silent = true;
  ColdStart();
  Application& twin = StartOwner({.auto_commit = false});
  twin.Commit({}, "newer");
  Run();
  Kill(twin);
  owner.silent = false;
  Run(600ms);
  std::vector<client::Event> events;
  while (owner.core.readable()) owner.core.Receive(events, SIZE_MAX);
  ASSERT_EQ(Line(events.at(0)), "lost");
  ASSERT_EQ(Line(events.at(1)), "resumed 'newer'");
  EXPECT_FALSE(events[1].As<client::Resumed>()->fresh);
}

class RandomTableCopies : public Relays, public ::testing::WithParamInterface<int> {
 protected:
  // Returns false at Lost. Each event may cause a commit, before the next of its batch is looked at.
  bool Work(Keeper& keeper, bool writes) {
    std::vector<client::Event> events;
    keeper.application->core.Receive(events, 1 + random.Next() % 8);
    for (const client::Event& event : events) {
      if (event.As<client::Lost>() != nullptr) return false;
      if (const auto* resumed = event.As<client::Resumed>()) ApplyTo(keeper.copy = {}, resumed->table);
      if (const auto* changed = event.As<client::TableChanged>()) ApplyTo(keeper.copy, changed->changes);
      if (!writes || random.Next() % 2 == 0) continue;
      // The keys move on, so that no later write hides a wrong value.
      const std::string key = std::to_string(step / 10 + random.Next() % 2);
      std::ignore = keeper.Commit(random.Next() % 4 == 0 ? Delete({}, key) : Put({}, key, std::to_string(++written)));
    }
    return true;
  }

  SeededRandom random{static_cast<uint64_t>(GetParam())};
  uint64_t step = 0;
  int written = 0;
};

TEST_P(RandomTableCopies, EqualTheGatewaysWhenItsLineageEnds) {
  Gateway* primary = &a();
  const uint64_t takeover_at = random.Next() % 300;
  const uint64_t visit_at = random.Next() % 300;
  Application* visitor = nullptr;
  for (; step < 400; ++step, Run(1ms)) {
    if (step == takeover_at) {
      TakeOver();
      primary = &b();
    }
    if (step == visit_at) visitor = &Start({.worker = true});
    if (step == visit_at + 30) Kill(*visitor);
    primary->replica->Arrive(random.Next() % 2 == 0 ? firsts : seconds, "work");
    if (random.Next() % 2 == 0) Work(random.Next() % 2 == 0 ? first : second, /*writes=*/true);
  }
  Run(50ms);
  Bytes packed;
  for (uint64_t at = 0; at < TableOf(b()).version();) at = TableOf(b()).Pack(at, {}, packed);
  Copy gateways;
  ApplyTo(gateways, client::Entries(packed));
  ASSERT_GT(gateways.size(), 10);

  Reboot(1);
  ColdStart();
  Run(600ms);
  for (Keeper* const keeper : {&first, &second}) {
    for (int turn = 0; Work(*keeper, /*writes=*/false); ++turn) ASSERT_LT(turn, 1000);
    EXPECT_EQ(keeper->copy, gateways);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTableCopies, ::testing::Range(1, 41));

}  // namespace
}  // namespace hitless::mailbox::testing
