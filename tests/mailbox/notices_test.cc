// A send comes back once, and not at all if it is known to be on its way.
#include "relays.h"

namespace hitless::mailbox::testing {
namespace {

using client::Status;
using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

// The gateway accepts a send. Its instance loses the connection before it hears of that, and is then deposed.
class UnheardAcceptance : public Site, public ::testing::WithParamInterface<bool> {};

TEST_P(UnheardAcceptance, IsToldWithTheDeposition) {
  const client::Options options{.worker = GetParam()};
  const AssociationId id = a().replica->Open();
  Application& first = StartOwner(options);
  first.Drain();
  const client::Ticket accepted = first.core.Send({id.value, AsBytes("accepted")}).ticket;
  Run(1ms);
  const client::Ticket dropped = first.core.Send({id.value, AsBytes("dropped")}).ticket;
  first.silent = true;
  first.Disconnect(now, machines);
  first.core.OnClosed(now, 0);
  Application& second = Start(options);
  Run(500ms);
  second.Drain();
  ASSERT_EQ(second.Send(id, "successor's"), Status::kOk);
  Run();
  first.silent = false;
  Run(100ms);
  const Lines events = first.Drain();
  EXPECT_THAT(events, Contains("unknown dropped"));
  EXPECT_THAT(events, Not(Contains(HasSubstr("accepted"))));
  EXPECT_EQ(first.core.Acceptance(accepted), Status::kOk);
  EXPECT_EQ(first.core.Acceptance(dropped), Status::kNotOwner);
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("accepted", "successor's"));
}

INSTANTIATE_TEST_SUITE_P(OwnerAndWorker, UnheardAcceptance, ::testing::Bool());

// One worker takes 5 ms for each of 400 messages. The primary fails, a third worker may come, and the lineage ends so
// many milliseconds later.
class BusyWorkerAndATakeover : public Relays, public ::testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  void Work(Duration duration) {
    for (const Instant end = now + duration; now < end; Run(std::min<Duration>(5ms, end - now))) {
      for (Keeper* const worker : {&first, &second}) {
        const Lines lines = worker->application->Receive(1);
        losses[worker] += std::ranges::count(lines, "lost");
        if (lines.empty()) continue;
        std::ignore = worker->application->Send(worker == &first ? firsts : seconds, "plain");
        std::ignore = worker->Commit({});
      }
    }
  }

  std::map<const Keeper*, ptrdiff_t> losses;
};

TEST_P(BusyWorkerAndATakeover, EveryWorkerGetsItsLostOnce) {
  const auto [milliseconds, has_newcomer] = GetParam();
  for (int count = 0; count < 400; ++count) a().replica->Arrive(seconds, "work");
  Work(20ms);
  TakeOver();
  if (has_newcomer) Start({.worker = true});
  Work(milliseconds * 1ms);
  EXPECT_EQ(losses[&first] + losses[&second], 0) << "a takeover ends no lineage";
  machines[1].silent = true;
  Reboot(0);
  a().former = kFirst;
  a().Serve(now, kSecond, kSecond.first_epoch);
  Work(6s);
  EXPECT_EQ(losses[&first], 1);
  EXPECT_EQ(losses[&second], 1);
}

INSTANTIATE_TEST_SUITE_P(, BusyWorkerAndATakeover,
                         ::testing::Combine(::testing::Values(0, 1, 2, 3, 4, 5, 6, 8, 12, 30, 110, 260, 1010, 1300),
                                            ::testing::Bool()));

class WorkersNotices : public Relays {
 protected:
  // What the workers get of that send until they have read the spool, live or not.
  size_t CountNoticesOf(const std::string& text) {
    size_t notices = 0;
    bool has_ended = false;
    for (int turn = 0; turn < 300; ++turn, Run()) {
      for (Application& worker : applications) {
        std::vector<client::Event> events = worker.silent ? std::vector<client::Event>() : worker.Take(1);
        has_ended = worker.core.ReadSpool(events, SIZE_MAX) == Status::kEndOfSpool || has_ended;
        notices += std::ranges::count_if(events, [&](const client::Event& event) {
          return event.As<client::SendFailed>() && Text(event.As<client::SendFailed>()->message.payload) == text;
        });
      }
    }
    EXPECT_TRUE(has_ended);
    return notices;
  }
  void LoseTheLineage() {
    b().Spool(now, kFirst, {1}, a().replica->log, /*exact=*/true);
    ColdStart();
  }
};

TEST_F(WorkersNotices, SpoolLeavesOutWhatLivingWorkersGetBackAtTheLoss) {
  for (Keeper* const worker : {&first, &second}) {
    for (const AssociationId id : {firsts, seconds}) ASSERT_EQ(worker->Relay(id, "unconfirmed"), Status::kOk);
  }
  Settle();
  LoseTheLineage();
  EXPECT_EQ(CountNoticesOf("unconfirmed"), 4);
}

TEST_F(WorkersNotices, SpoolHasWhatADeadWorkerHadNotReceived) {
  ASSERT_EQ(second.Relay(seconds, "unconfirmed"), Status::kOk);
  Settle();
  LoseTheLineage();
  Run(100ms);
  ASSERT_THAT(second.application->Receive(1), ElementsAre("lost"));
  Run(100ms);
  Kill(*second.application);
  EXPECT_EQ(CountNoticesOf("unconfirmed"), 1);
}

class RelayedSendWhoseNoticeIsCommitted : public WorkersNotices {
 protected:
  // The lineage ends before its sender has heard of that.
  Lines SendersEvents() {
    EXPECT_EQ(first.Relay(seconds, "relayed"), Status::kOk);
    Settle();
    first.application->silent = true;
    a().End(seconds);
    Run();
    EXPECT_THAT(second.Receive(), Contains(HasSubstr("relayed")));
    EXPECT_TRUE(second.Commit({}));
    Run();
    LoseTheLineage();
    first.application->silent = false;
    Run(1s);
    return first.application->Drain();
  }
};

TEST_F(RelayedSendWhoseNoticeIsCommitted, DoesNotComeBackToItsSenderToo) {
  const Lines events = SendersEvents();
  EXPECT_THAT(events, Contains("lost"));
  EXPECT_THAT(events, Not(Contains(HasSubstr("relayed"))));
}

// The gateway has it, and the sender never hears so.
TEST_F(WorkersNotices, RelayedSendThatWasNotSeenAcceptedComesBackOnce) {
  ASSERT_EQ(first.Relay(seconds, "unheard"), Status::kOk);
  Run(1ms);
  ASSERT_EQ(first.Relay(seconds, "unread"), Status::kOk);
  first.application->silent = true;
  a().End(seconds);
  Run();
  ASSERT_THAT(second.Receive(), Contains(HasSubstr("unheard")));
  ASSERT_TRUE(second.Commit({}));
  Run();
  LoseTheLineage();
  first.application->silent = false;
  Run(1s);
  const Lines events = first.application->Drain();
  EXPECT_THAT(events, Contains("unknown unread (seen?)"));
  EXPECT_THAT(events, Not(Contains(HasSubstr("unheard"))));
}

TEST_F(WorkersNotices, RelayedSendWaitsForTheSealAndComesBackIfNoCopyHasIt) {
  ASSERT_EQ(first.Relay(seconds, "relayed"), Status::kOk);
  Settle();
  b().roll = Roll({{.lineage = kFirst, .last = {{Side::kA}}}});
  ColdStart();
  Run(2s);
  EXPECT_THAT(first.application->Drain(), AllOf(Contains("lost"), Not(Contains(HasSubstr("relayed")))));
  b().GiveUp({Side::kA});
  Run(1s);
  EXPECT_THAT(first.application->Drain(), Contains("unknown relayed (seen?)"));
}

// No copy of the pair has the send, and its sender never hears that the other worker has committed its notice.
// Fails with: both workers get it
TEST_F(WorkersNotices, KnownBugLostSendComesBackToOnlyOneOfTwoLivingWorkers) {
  ASSERT_EQ(first.Relay(seconds, "relayed"), Status::kOk);
  Settle();
  first.application->silent = true;
  a().End(seconds);
  Run();
  ASSERT_THAT(second.Receive(), Contains(HasSubstr("relayed")));
  ASSERT_TRUE(second.Commit({}));
  ColdStart();
  first.application->silent = false;
  Run(2s);
  Lines events = first.application->Drain();
  Run(2s);
  std::ranges::copy(first.application->Drain(), std::back_inserter(events));
  EXPECT_THAT(events, Not(Contains(HasSubstr("relayed")))) << "both workers get it";
}

TEST_F(WorkersNotices, SpoolLeavesOutANoticeWhoseCommitWasWrittenOff) {
  ASSERT_EQ(first.Relay(seconds, "relayed"), Status::kOk);
  Settle();
  a().End(seconds);
  Run();
  ASSERT_THAT(second.Receive(), Contains(HasSubstr("relayed")));
  ASSERT_TRUE(second.Commit({}));
  LoseTheLineage();
  EXPECT_EQ(CountNoticesOf("relayed"), 0);
}

TEST_F(WorkersNotices, NoticeThatIsCommittedBesideAnOpenOneDoesNotComeBackToItsSenderToo) {
  for (const char* text : {"committed", "open"}) ASSERT_EQ(first.Relay(seconds, text), Status::kOk);
  Settle();
  Kill(*std::exchange(second.application, nullptr));
  Settle();
  a().End(seconds);
  Run();
  const client::Event notice = first.application->Take(1).at(0);
  ASSERT_THAT(Line(notice), HasSubstr("committed"));
  const client::Progress progress{seconds.value, notice.sequence};
  ASSERT_TRUE(first.application->core.CommitProgress({&progress, 1}, {}, std::nullopt));
  Start({.worker = true});
  Run(300ms);
  ASSERT_THAT(first.application->Receive(1), ElementsAre("deposed"));
  LoseTheLineage();
  EXPECT_EQ(CountNoticesOf("committed"), 0);
}

TEST_F(WorkersNotices, RelayedSendThatHasFailedAtItsSenderDoesNotComeBackAgainAtTheLoss) {
  ASSERT_EQ(first.Relay(seconds, "relayed"), Status::kOk);
  Settle();
  Kill(*std::exchange(second.application, nullptr));
  Settle();
  a().End(seconds);
  Run();
  ASSERT_THAT(first.Receive(), Contains(HasSubstr("relayed")));
  ColdStart();
  Run(100ms);
  const Lines events = first.application->Drain();
  EXPECT_THAT(events, Contains("lost"));
  EXPECT_THAT(events, Not(Contains(HasSubstr("relayed"))));
}

}  // namespace
}  // namespace hitless::mailbox::testing
