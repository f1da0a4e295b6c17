#include <map>
#include <set>

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using client::Event;
using client::Status;
using ::testing::Contains;
using ::testing::StartsWith;

// Answers each message with its text and its number in the association, which it keeps in the checkpoint alone.
struct Counter {
  Status Work(size_t limit = SIZE_MAX) {
    const std::vector<Event> events = application->Take(limit);
    std::deque<std::string> texts;
    const auto keep = [&](std::string text) { return AsBytes(texts.emplace_back(std::move(text))); };
    std::vector<client::Outgoing> sends;
    std::map<client::Association, client::Progress> touched;
    for (const Event& event : events) {
      if (const auto* resumed = event.As<client::Resumed>()) {
        generation = resumed->generation;
        counts.clear();
        for (const client::Up& up : resumed->associations)
          counts[up.association] = std::stoi("0" + Text(up.checkpoint));
      }
      if (event.sequence == 0 || event.association() == 0) continue;
      int& count = counts[event.association()];
      if (const auto* message = event.As<client::Message>()) {
        sends.push_back({message->association, keep(Text(message->payload) + "=" + std::to_string(++count))});
      }
      touched[event.association()] = {event.association(), event.sequence, keep(std::to_string(count))};
    }
    std::vector<client::Progress> progress;
    for (const auto& [association, each] : touched) progress.push_back(each);
    return progress.empty() ? Status::kOk : application->core.CommitProgress(progress, sends, std::nullopt).status;
  }

  Application* application;
  std::map<client::Association, int> counts;
  uint64_t generation = 0;
};

class Workers : public Site {
 protected:
  Counter& Hire() { return workers.emplace_back(Counter{&Start({.worker = true})}); }
  void Fire(Counter& worker) {
    Kill(*worker.application);
    workers.remove_if([&](const Counter& other) { return &other == &worker; });
  }
  void Work(Duration duration = 20ms) {
    for (const Instant end = now + duration; now < end; Run(1ms)) {
      for (Counter& worker : workers) {
        if (!worker.application->silent) worker.Work();
      }
    }
  }
  void Staff(size_t worker_count, size_t association_count) {
    while (workers.size() < worker_count) Hire();
    while (ids.size() < association_count) ids.push_back(a().replica->Open());
    Work(300ms);
  }
  AssociationId FirstOf(const Counter& worker) { return {worker.counts.begin()->first}; }

  std::list<Counter> workers;
  std::vector<AssociationId> ids;
};

TEST_F(Workers, ShareTheAssociationsAndTakeOverThoseOfOneThatDies) {
  Staff(3, 12);
  for (const Counter& worker : workers) EXPECT_EQ(worker.counts.size(), 4);
  for (const AssociationId id : ids) a().replica->Arrive(id, "one");
  Work();
  for (const AssociationId id : ids) a().replica->Arrive(id, "two");
  Run();
  Fire(workers.front());
  Run();
  Work();
  for (const Counter& worker : workers) EXPECT_EQ(worker.counts.size(), 6);
  for (const AssociationId id : ids) EXPECT_THAT(a().replica->Confirm(id), ElementsAre("one=1", "two=2"));
  const Mailbox& mailbox = *a().replica->mailboxes.Find("app");
  EXPECT_EQ(mailbox.size() + mailbox.aside().size(), 0);
}

TEST_F(Workers, CheckpointThatWasCommittedBeforeItsUpWasConsumedComesWithThatUp) {
  Application& first = *Hire().application;
  const AssociationId id = a().replica->Open();
  Run(300ms);
  first.Drain();
  const client::Progress progress{id.value, 0, AsBytes("early")};
  ASSERT_EQ(first.core.CommitProgress({&progress, 1}, {}, std::nullopt).status, Status::kOk);
  Run();
  Fire(workers.front());
  Application& second = *Hire().application;
  Run(300ms);
  EXPECT_EQ(Text(second.Take().at(1).As<client::Up>()->checkpoint), "early");
}

TEST_F(Workers, LateBidDoesNotReviveTheShareOfOneThatMissedItsDeposition) {
  Staff(1, 2);
  Application& sleeper = *Hire().application;
  sleeper.strands_next_bid = true;
  Work(300ms);
  const AssociationId id = FirstOf(workers.back());
  a().replica->Arrive(id, "one");
  Run();
  sleeper.silent = true;
  Work(500ms);
  a().server.OnBytes(now, sleeper.stranded.first, sleeper.stranded.second);
  Work();
  sleeper.Disconnect(now, machines);
  for (size_t endpoint : {0, 1}) sleeper.core.OnClosed(now, endpoint);
  const client::Result stale = sleeper.core.Send({id.value, AsBytes("stale")});
  ASSERT_EQ(stale.status, Status::kOk);
  sleeper.silent = false;
  Run(100ms);
  EXPECT_EQ(sleeper.core.Acceptance(stale.ticket), Status::kNotOwner);
  EXPECT_THAT(sleeper.Receive(), Contains("deposed"));
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("one=1"));
}

TEST_F(Workers, OneThatHasSeenMoreOfItsOwnSeatShowsTheStateToBeStale) {
  Staff(2, 2);
  for (int count = 0; count < 10; ++count) workers.back().application->Send(FirstOf(workers.back()), "busy");
  Run();
  const Bytes earlier(a().replicated().begin(), a().replicated().end());
  workers.front().application->Send(FirstOf(workers.front()), "forgotten");
  Run();
  machines[0].silent = true;
  b().Serve(now, kFirst, {2}, earlier);
  Run();
  EXPECT_TRUE(b().server.saw_later_state());
}

// The other worker's offers catch up with what this one has received, but the numbers now mean other deliveries.
TEST_F(Workers, OneThatHasSeenMoreAndHasNoProofDoesNotResumeLater) {
  Staff(2, 2);
  Application& witness = *workers.front().application;
  witness.keeps_vouchers = false;
  const AssociationId id = FirstOf(workers.front());
  const Bytes earlier(a().replicated().begin(), a().replicated().end());
  for (int count = 0; count < 2; ++count) a().replica->Arrive(id, "forgotten");
  Run();
  ASSERT_EQ(witness.Receive().size(), 2);
  machines[0].silent = true;
  b().Serve(now, kFirst, {2}, earlier);
  Run(100ms);
  ASSERT_FALSE(b().replica->associations.SendingOf(id));
  b().Serve(now, kFirst, {3}, b().replicated());
  Run(500ms);
  EXPECT_THAT(witness.Drain(), Contains(::testing::HasSubstr("inbound? sends?")));
}

TEST_F(Workers, OneWithoutProofDoesNotVoidAnothersProof) {
  Staff(2, 2);
  for (auto& worker : workers) {
    for (int count = 0; count < 10; ++count) worker.application->Send(FirstOf(worker), "busy");
  }
  Run();
  workers.front().application->keeps_vouchers = false;
  const Bytes earlier(a().replicated().begin(), a().replicated().end());
  for (auto& worker : workers) worker.application->Send(FirstOf(worker), "forgotten");
  Run();
  machines[0].silent = true;
  b().Serve(now, kFirst, {2}, earlier);
  Run(500ms);
  EXPECT_TRUE(b().server.saw_later_state());
}

TEST_F(Workers, ProofOutlastsANewGenerationAndATakeover) {
  Staff(2, 2);
  Application& witness = *workers.back().application;
  const AssociationId id = FirstOf(workers.back());
  for (int count = 0; count < 10; ++count) workers.front().application->Send(FirstOf(workers.front()), "busy");
  Run();
  const Bytes earlier(a().replicated().begin(), a().replicated().end());
  witness.Send(id, "forgotten");
  Run();
  machines[0].silent = witness.silent = true;
  b().Serve(now, kFirst, {2}, earlier);
  const uint64_t generation = b().replica->mailboxes.PositionOf("app").generation;
  Run(2s);
  ASSERT_GT(b().replica->mailboxes.PositionOf("app").generation, generation);
  ASSERT_FALSE(b().server.saw_later_state());
  b().Serve(now, kFirst, {3}, b().replicated());
  witness.silent = false;
  Run(500ms);
  EXPECT_TRUE(b().server.saw_later_state());
}

TEST_F(Workers, CommitMayNameItsAssociationOnceForEachEvent) {
  Staff(1, 1);
  for (int count = 0; count < 500; ++count) a().replica->Arrive(ids.front(), "one");
  Run();
  client::Core& core = workers.front().application->core;
  std::vector<Event> events;
  core.Receive(events, SIZE_MAX);
  ASSERT_EQ(events.size(), 500);
  std::vector<client::Progress> progress;
  for (const Event& event : events) progress.push_back({event.association(), event.sequence});
  EXPECT_EQ(core.CommitProgress(progress, {}, std::nullopt).status, Status::kOk);
  Run();
  const Mailbox& mailbox = *a().replica->mailboxes.Find("app");
  EXPECT_EQ(mailbox.size() + mailbox.aside().size(), 0);
}

TEST_F(Workers, ProgressOrPlainSendOnAnothersAssociationIsRefusedWhole) {
  Staff(2, 2);
  const AssociationId ours = FirstOf(workers.front()), theirs = FirstOf(workers.back());
  Application& worker = *workers.front().application;
  EXPECT_EQ(worker.Send(theirs, "theirs"), Status::kNotOwner);
  const client::Progress progress{theirs.value, 0, AsBytes("9")};
  const client::Outgoing send{ours.value, AsBytes("ours")};
  EXPECT_EQ(worker.core.CommitProgress({&progress, 1}, {&send, 1}, std::nullopt).status, Status::kNotOwner);
  Work();
  for (const AssociationId id : ids) EXPECT_THAT(a().replica->Confirm(id), IsEmpty());
}

TEST_F(Workers, AnothersLiveAssociationIsNotSaidToHaveEnded) {
  Staff(2, 2);
  client::Core& core = workers.front().application->core;
  const client::Association theirs = FirstOf(workers.back()).value;
  for (const bool abort : {false, true}) EXPECT_EQ(core.Close(theirs, abort).status, Status::kNotOwner);
  client::Figures figures;
  EXPECT_EQ(core.Inspect(theirs, figures), Status::kNotOwner);
}

TEST_F(Workers, OrderThatMayBeRepeatedHoldsUpNoChangeOfShares) {
  a().config.permits = {{.application = "app"}};
  Staff(2, 2);
  Application& listener = *workers.front().application;
  a().replica->Arrive(FirstOf(workers.front()), "stays unconsumed");
  Run();
  listener.Receive();
  ASSERT_TRUE(listener.core.Order(client::ToOrder(sctp::Order::Kind::kListen, 0, 3001)));
  Fire(workers.back());
  Work(50ms);
  EXPECT_EQ(workers.front().counts.size(), 2);
}

TEST_F(Workers, RequestThatBeganInAnEarlierGenerationIsRefused) {
  Staff(1, 2);
  client::Core& core = workers.front().application->core;
  const client::OwnershipNumber began_in = core.ownership();
  const auto send = [&] { return core.Send({FirstOf(workers.front()).value, AsBytes("answer")}); };
  Hire();
  Work();
  EXPECT_EQ(core.Within(began_in, send).status, Status::kNotOwner);
  EXPECT_EQ(core.Within(core.ownership(), send).status, Status::kOk);
}

TEST_F(Workers, AnswerBeginsItsBatchAndProgressCanLeaveIt) {
  Staff(1, 1);
  Application& worker = *workers.front().application;
  a().replica->Arrive(ids[0], "before");
  a().replica->Record(OrderAnswered{"app", {.context = 7}});
  Run();
  EXPECT_THAT(worker.Receive(), ElementsAre("before"));
  EXPECT_THAT(worker.Receive(), ElementsAre("answered 7 0"));
  const std::vector<client::Progress> progress{{ids[0].value, UINT64_MAX}, {0, 0}};
  ASSERT_TRUE(worker.core.CommitProgress(progress, {}, std::nullopt));
  Run();
  Fire(workers.front());
  EXPECT_THAT(StartOwner({.worker = true}).Drain(), ElementsAre("answered 7 0 (seen?)"));
}

TEST_F(Workers, GatewayRefusesSuchACommitFromAnyLibrary) {
  Staff(1, 2);
  const ConnectionId id = a().Accept();
  const auto say = [&](const auto& frame) {
    Bytes bytes;
    AppendRecord(bytes, frame);
    a().server.OnBytes(now, id, bytes);
    Run();
  };
  say(frame::Hello{.application = "app"});
  say(frame::Attach{.term = 2, .instance = {7}, .worker = {8}});
  const Position& position = a().replica->mailboxes.PositionOf("app");
  const Share share = position.ShareOf({8});
  ASSERT_EQ(share.seats, 2);
  if (!share.Has(ids[0])) std::swap(ids[0], ids[1]);
  const ByteView message = AsBytes("x");
  say(frame::Commit{.first = position.LastRequestOf(share).next(),
                    .sends = {{ids[0], 0, message}, {ids[1], 0, message}},
                    .selection = Selection{}});
  EXPECT_TRUE(a().pipes[id].closed);
  for (const AssociationId association : ids) EXPECT_THAT(a().replica->Confirm(association), IsEmpty());
}

TEST_F(Workers, CommitOfAnEarlierGenerationTakesNoEffect) {
  Staff(2, 2);
  Counter& sleeper = workers.front();
  const AssociationId id = FirstOf(sleeper);
  const uint64_t generation = sleeper.generation;
  a().replica->Arrive(id, "once");
  Run();
  sleeper.application->silent = true;
  Work(WorkerTimeout::kLeast + 30ms);
  EXPECT_EQ(workers.back().counts.size(), 2);
  EXPECT_EQ(sleeper.Work(), Status::kOk);
  sleeper.application->silent = false;
  Work();
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("once=1"));
  EXPECT_EQ(sleeper.generation, generation + 2);
  EXPECT_EQ(sleeper.counts.size(), 1);
}

TEST_F(Workers, OneThatKeepsFallingSilentForAMomentIsDismissedOnlyOnce) {
  Staff(2, 2);
  const uint64_t generation = workers.front().generation;
  for (int turn = 0; turn < 10; ++turn) {
    workers.back().application->silent = true;
    Work(WorkerTimeout::kLeast * 3 / 2);
    workers.back().application->silent = false;
    Work();
  }
  EXPECT_EQ(workers.front().generation, generation + 2);
}

TEST_F(Workers, TakeoverChangesNoShare) {
  Staff(3, 6);
  const uint64_t generation = workers.front().generation;
  a().gate_shut = true;
  for (const AssociationId id : ids) a().replica->Arrive(id, "never safe");
  Work();
  TakeOver();
  for (const AssociationId id : ids) b().replica->Arrive(id, "after");
  Work(400ms);
  for (const Counter& worker : workers) EXPECT_EQ(worker.generation, generation);
  for (const AssociationId id : ids) EXPECT_THAT(b().replica->Confirm(id), ElementsAre("after=1"));
}

TEST_F(Workers, OneThatNeverReceivesHoldsUpNoOther) {
  Staff(2, 2);
  const AssociationId stalled = FirstOf(workers.front()), other = FirstOf(workers.back());
  for (size_t i = 0; i < 2 * frame::kMaxUncommitted; ++i) a().replica->Arrive(stalled, "x");
  a().replica->Arrive(other, "through");
  Run(100ms);
  EXPECT_THAT(workers.back().application->Receive(), ElementsAre("through"));
}

TEST_F(Workers, SoleOwnerAndWorkersWaitForEachOther) {
  Application& owner = StartOwner();
  Staff(2, 2);
  for (const Counter& worker : workers) EXPECT_EQ(worker.generation, 0);
  Kill(owner);
  Work();
  for (const Counter& worker : workers) EXPECT_EQ(worker.counts.size(), 1);
  Application& next = Start();
  Work(300ms);
  EXPECT_THAT(next.Receive(), IsEmpty());
  while (!workers.empty()) Fire(workers.front());
  Run();
  EXPECT_THAT(next.Receive(), ElementsAre(StartsWith("resumed")));
}

TEST_F(Workers, SpoolOfALostLineageListsTheSendsOfAWorkerThatHasDied) {
  Staff(2, 2);
  for (const AssociationId id : ids) a().replica->Arrive(id, "answered");
  Work();
  const AssociationId kept = FirstOf(workers.front());
  Fire(workers.back());
  machines[0].silent = true;
  b().Spool(now, kFirst, {1}, a().replicated(), /*exact=*/true);
  ColdStart();
  Run(400ms);
  Application& survivor = *workers.front().application;
  const Lines heard = survivor.Receive();
  EXPECT_THAT(heard, Contains("lost"));
  EXPECT_THAT(heard, Contains("unknown answered=1"));
  Run();
  EXPECT_THAT(survivor.Receive(), Contains(StartsWith("spooled")));
  std::vector<Event> spooled;
  for (int turn = 0; turn < 10; ++turn, Run()) std::ignore = survivor.core.ReadSpool(spooled, SIZE_MAX);
  const auto is_others = [&](const Event& event) {
    return event.As<client::SendFailed>() && event.association() != kept.value;
  };
  EXPECT_EQ(std::ranges::count_if(spooled, is_others), 1);
}

TEST_F(Workers, EqualSendsOfTwoComeFromTheSpoolEachUnderTheNameThatItsSenderWasTold) {
  Staff(2, 2);
  for (Counter& worker : workers) ASSERT_EQ(worker.application->Send(FirstOf(worker), "equal"), Status::kOk);
  Run();
  const Bytes copy = a().replica->log;
  ColdStart();
  Run(400ms);
  const auto names_in = [](const std::vector<Event>& events) {
    std::set<uint64_t> names;
    for (const Event& event : events) {
      if (const auto* failed = event.As<client::SendFailed>()) names.insert(failed->name);
    }
    return names;
  };
  std::vector<Event> told, spooled;
  for (Counter& worker : workers) {
    while (worker.application->core.readable()) worker.application->core.Receive(told, SIZE_MAX);
  }
  while (!workers.empty()) Fire(workers.front());
  b().Spool(now, kFirst, {1}, copy, /*exact=*/true);
  Application& successor = StartOwner({.worker = true});
  for (int turn = 0; turn < 40; ++turn, Run()) {
    successor.Drain();
    std::ignore = successor.core.ReadSpool(spooled, SIZE_MAX);
  }
  EXPECT_EQ(names_in(told).size(), 2);
  EXPECT_EQ(names_in(spooled), names_in(told));
}

// One worker answers by plain sends, and commits afterwards. Others come and go at the worst moment.
class PlainWorker : public Workers {
 protected:
  PlainWorker() {
    Staff(2, 6);
    plain = workers.front().application;
    id = FirstOf(workers.front());
    a().replica->Arrive(id, "ask");
    Run();
    std::vector<Event> events;
    plain->core.Receive(events, SIZE_MAX);
    EXPECT_EQ(plain->Send(id, "answer"), Status::kOk);
    progress = {id.value, events.at(0).sequence};
  }
  void FinishAndExpectOneAnswer() {
    a().replica->Arrive(id, "next");
    Run(300ms);
    EXPECT_THAT(plain->Receive(), IsEmpty());
    Finish();
    EXPECT_THAT(primary->replica->Confirm(id), ElementsAre("answer", "next=1"));
  }
  void Finish() {
    EXPECT_EQ(plain->core.CommitProgress({&progress, 1}, {}, std::nullopt).status, Status::kOk);
    Run();
    Work(50ms);
    EXPECT_EQ(primary->replica->mailboxes.PositionOf("app").seats.size(), workers.size());
  }
  void ExpectAnswer(Counter& worker, AssociationId association, const std::string& answer) {
    for (int turn = 0; turn < 20; ++turn, Run(1ms)) worker.Work();
    EXPECT_THAT(primary->replica->Confirm(association), ElementsAre(answer));
  }

  Gateway* primary = &a();
  Application* plain = nullptr;
  AssociationId id;
  client::Progress progress;
};

TEST_F(PlainWorker, RepeatsNoSendWhenAnotherComes) {
  Hire();
  Run();
  FinishAndExpectOneAnswer();
}

TEST_F(PlainWorker, RepeatsNoSendWhenAnotherGoes) {
  Fire(workers.back());
  Run();
  FinishAndExpectOneAnswer();
}

TEST_F(PlainWorker, RepeatsNoSendWhenAnotherComesAsThePrimaryDies) {
  Hire();
  Run();
  plain->silent = true;
  TakeOver();
  Run(20ms);
  plain->silent = false;
  Run(20ms);
  EXPECT_EQ(plain->core.CommitProgress({&progress, 1}, {}, std::nullopt).status, Status::kOk);
  Run();
  Work(50ms);
  EXPECT_THAT(b().replica->Confirm(id), ElementsAre("answer"));
  EXPECT_EQ(b().replica->mailboxes.PositionOf("app").seats.size(), 3);
}

TEST_F(PlainWorker, ThatTakesLongHoldsUpTheOthersForOneSecondAndRepeatsNoSend) {
  Counter& other = workers.back();
  const AssociationId others = FirstOf(other);
  Hire();
  Run();
  a().replica->Arrive(others, "ask");
  Run(1s);
  ExpectAnswer(other, others, "ask=1");
  Run(10s);
  EXPECT_THAT(other.application->Receive(), IsEmpty());
  Finish();
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("answer"));
}

TEST_F(PlainWorker, ThatTakesLongKeepsItsShareWhileANewcomerTakesThatOfOneThatHasGone) {
  const AssociationId orphan = FirstOf(workers.back());
  const uint64_t generation = workers.back().generation;
  a().replica->Arrive(orphan, "one");
  ExpectAnswer(workers.back(), orphan, "one=1");
  a().replica->Arrive(orphan, "two");
  Run();
  Fire(workers.back());
  Run(5s);
  ExpectAnswer(Hire(), orphan, "two=2");
  EXPECT_GT(workers.back().generation, generation);
  TakeOver();
  primary = &b();
  Run(100ms);
  Finish();
  EXPECT_THAT(b().replica->Confirm(id), ElementsAre("answer"));
}

TEST_F(PlainWorker, ThatLeavesAnEventHoldsUpNoOtherShareWhileAnotherWorkerCanYield) {
  Hire();
  Run();
  Finish();
  ASSERT_EQ(a().replica->mailboxes.PositionOf("app").seats.size(), 3);
  a().replica->Confirm(id);
  id = FirstOf(workers.front());
  a().replica->Arrive(id, "left");
  Run();
  plain->Drain();
  ASSERT_EQ(plain->Send(id, "once"), Status::kOk);

  Counter& other = *std::next(workers.begin());
  const std::array both{FirstOf(other), FirstOf(workers.back())};
  Fire(workers.back());
  for (int round = 1; round <= 5; ++round) {
    for (const AssociationId each : both) a().replica->Arrive(each, "ask");
    for (const Instant end = now + 2s; now < end; Run()) other.Work();
    for (const AssociationId each : both) EXPECT_THAT(a().replica->Confirm(each), ElementsAre(StartsWith("ask=")));
  }
  EXPECT_THAT(plain->Drain(), IsEmpty());
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("once"));
}

TEST_F(Workers, TakeTheirTurnsAtEveryVacantSeatThoughEachHasAMessageThatIsLeft) {
  Staff(4, 4);
  for (const AssociationId each : ids) a().replica->Arrive(each, "left");
  Run();
  workers.front().application->Drain();
  ASSERT_EQ(workers.front().application->Send(FirstOf(workers.front()), "plain"), Status::kOk);
  while (workers.size() > 2) Fire(workers.back());
  Run(3s);
  std::set<client::Association> served;
  for (const Instant end = now + 2s; now < end; Run()) {
    for (const Event& event : workers.back().application->Take()) {
      if (event.As<client::Message>() != nullptr) served.insert(event.association());
    }
  }
  EXPECT_EQ(served.size(), 3);
}

// Fails with: the share of the worker that has gone waits
TEST_F(PlainWorker, KnownBugThatLeavesAnEventHoldsUpOnlyThatAssociation) {
  const AssociationId orphan = FirstOf(workers.back());
  Fire(workers.back());
  a().replica->Arrive(orphan, "orphaned");
  Run(3s);
  EXPECT_THAT(plain->Drain(), Contains(StartsWith("orphaned"))) << "the share of the worker that has gone waits";
}

TEST_F(PlainWorker, ThatNeedsALaterMessageToFinishGetsItAfterOneSecond) {
  Hire();
  Run();
  a().replica->Arrive(id, "reply");
  Run(1010ms);
  std::vector<Event> events;
  plain->core.Receive(events, SIZE_MAX);
  ASSERT_EQ(events.size(), 1);
  ASSERT_NE(events[0].As<client::Message>(), nullptr);
  progress.through = events[0].sequence;
  Finish();
  EXPECT_THAT(a().replica->Confirm(id), ElementsAre("answer"));
}

// A worker answers a notice by a plain send, and leaves the notice unconsumed. Then another worker comes.
class AnsweredNotice : public Workers {
 protected:
  AnsweredNotice() { Staff(1, 1); }
  Application& first() { return *workers.front().application; }
  size_t seats() { return a().replica->mailboxes.PositionOf("app").seats.size(); }
  void AnswerAndHire() {
    Run();
    ASSERT_EQ(first().Receive().size(), 1);
    ASSERT_EQ(first().Send(ids[0], "answer"), Status::kOk);
    Hire();
    Run(3s);
    EXPECT_EQ(seats(), 1);
  }
  Lines HeardAfterTheChange() {
    Run(100ms);
    EXPECT_EQ(seats(), 2);
    Lines heard;
    for (Counter& worker : workers) {
      for (const std::string& line : worker.application->Drain()) {
        if (line != "deposed" && !line.starts_with("resumed")) heard.push_back(line);
      }
    }
    return heard;
  }
};

TEST_F(AnsweredNotice, UpHoldsUpTheChangeUntilItIsConsumedAndNeverComesAgain) {
  a().replica->Open();
  AnswerAndHire();
  for (int turn = 0; turn < 5; ++turn, Run(1s)) EXPECT_THAT(first().Receive(), IsEmpty());
  EXPECT_EQ(first().Commit({}, ""), Status::kOk);
  EXPECT_THAT(HeardAfterTheChange(), IsEmpty());
}

TEST_F(AnsweredNotice, PathChangedHoldsUpTheChangeOnlyUntilTheWorkerReceivesAndNeverComesAgain) {
  a().replica->mailboxes.OnPathChanged("app", ids[0], IpAddress{}, /*up=*/false);
  AnswerAndHire();
  first().Receive();
  EXPECT_THAT(HeardAfterTheChange(), IsEmpty());
}

TEST_F(AnsweredNotice, AnsweredHoldsUpTheChangeUntilTheNextCommitAndNeverComesAgain) {
  a().replica->Record(OrderAnswered{"app", {.context = 7}});
  AnswerAndHire();
  for (int turn = 0; turn < 3; ++turn, Run(1s)) EXPECT_THAT(first().Receive(), IsEmpty());
  EXPECT_EQ(first().Commit({}, ""), Status::kOk);
  EXPECT_THAT(HeardAfterTheChange(), IsEmpty());
}

TEST_F(Workers, OneWithNoAssociationNeedNotCommitAnAnswerThatItHasActedOn) {
  a().config.permits = {{.application = "app"}};
  Staff(1, 0);
  Application& asker = *workers.front().application;
  a().replica->Record(OrderAnswered{"app", {.context = 6}});
  Run();
  ASSERT_THAT(asker.Receive(), ElementsAre("answered 6 0"));
  ASSERT_TRUE(asker.core.Order(client::ToOrder(sctp::Order::Kind::kConnect, 1, 0, {{"192.0.2.10"}, 3001})));
  Hire();
  Run(3s);
  a().replica->Record(OrderAnswered{"app", {.context = 7}});
  Run();
  EXPECT_THAT(asker.Receive(), ElementsAre("answered 7 0"));
  Run(100ms);
  EXPECT_THAT(asker.Drain(), ElementsAre("deposed", StartsWith("resumed"), "answered 7 0 (seen?)"));
}

TEST_F(PlainWorker, OneWhoseSilenceHasAlmostChangedTheSharesIsGivenLonger) {
  Application& starved = *workers.back().application;
  const auto fall_silent = [&] {
    starved.silent = true;
    Run(WorkerTimeout::kLeast * 3 / 2);
    starved.silent = false;
    Run(20ms);
  };
  const uint64_t generation = workers.back().generation;
  fall_silent();
  Finish();
  fall_silent();
  EXPECT_EQ(a().replica->mailboxes.PositionOf("app").generation, generation);
}

TEST_F(PlainWorker, AndTheOthersGoOnIfTheNewcomerLeavesAgain) {
  Counter& newcomer = Hire();
  Run();
  Fire(newcomer);
  Run();
  const AssociationId others = FirstOf(workers.back());
  a().replica->Arrive(others, "ask");
  Run(20ms);
  workers.back().Work();
  Run();
  EXPECT_THAT(a().replica->Confirm(others), ElementsAre("ask=1"));
  FinishAndExpectOneAnswer();
}

class WorkersOrders : public Workers {
 protected:
  WorkersOrders() {
    a().config.permits = {{.application = "app"}};
    Staff(3, 0);
  }
  static void Connect(Counter& worker, uint16_t port) {
    const client::Peer peer{{"192.0.2.10"}, port};
    ASSERT_TRUE(worker.application->core.Order(client::ToOrder(sctp::Order::Kind::kConnect, port, 0, peer)));
  }
  static Lines AnswersOf(Counter& worker) {
    Lines lines = worker.application->Drain();
    std::erase_if(lines, [](const std::string& line) { return !line.starts_with("answered"); });
    return lines;
  }
};

TEST_F(WorkersOrders, EachIsAnsweredToItsAskerAndConsumedByIt) {
  uint16_t port = 3000;
  for (Counter& worker : workers) {
    ++port;
    ASSERT_TRUE(worker.application->core.Order(client::ToOrder(sctp::Order::Kind::kListen, port, port)));
  }
  Run();
  port = 3000;
  for (Counter& worker : workers) {
    EXPECT_THAT(AnswersOf(worker), ElementsAre("answered " + std::to_string(++port) + " 0"));
    EXPECT_EQ(worker.application->Commit({}, ""), Status::kOk);
  }
  Run();
  const Mailbox& mailbox = *a().replica->mailboxes.Find("app");
  EXPECT_EQ(mailbox.size() + mailbox.aside().size(), 0);
}

TEST_F(WorkersOrders, ConnectOpensAnAssociationOfTheAskersShare) {
  for (uint16_t port = 1; port <= 4; ++port) Connect(workers.back(), port);
  Run();
  const Position& position = a().replica->mailboxes.PositionOf("app");
  ASSERT_EQ(position.connects.size(), 4);
  for (const auto& [association, asker] : position.connects) {
    EXPECT_TRUE(position.ShareOf(asker).Has(association));
    EXPECT_NE(a().replica->associations.table().Find(association), nullptr);
  }
}

TEST_F(WorkersOrders, FailedConnectIsAnsweredToItsAskerAfterANewGenerationAndATakeover) {
  Counter& asker = workers.back();
  Connect(asker, 7);
  Run();
  Hire();
  Work();
  TakeOver();
  Work();
  const Position& position = b().replica->mailboxes.PositionOf("app");
  b().replica->Record(sctp::Closed{position.connects.at(0).association, sctp::CloseReason::kPeerAborted});
  Run();
  for (Counter& worker : workers) EXPECT_EQ(AnswersOf(worker), &worker == &asker ? Lines{"answered 7 4"} : Lines{});
  EXPECT_THAT(position.connects, IsEmpty());
  Fire(asker);
  Run(20ms);
  EXPECT_THAT(AnswersOf(workers.front()), ElementsAre("answered 7 4 (seen?)"));
}

class WorkersInTurmoil : public Workers, public ::testing::WithParamInterface<int> {};

// Workers come, go, sleep and wake, with commits on their way. The follower lags, and takes over at some moment.
TEST_P(WorkersInTurmoil, EachMessageIsAnsweredOnceWithTheRightCount) {
  SeededRandom random(GetParam());
  Staff(3, 7);
  std::map<AssociationId, Lines> expected;
  const int takeover_at = static_cast<int>(random.Next() % 1500);
  Gateway* primary = &a();
  for (int step = 0; step < 1500; ++step, Run(1ms)) {
    if (step == takeover_at) {
      TakeOver();
      primary = &b();
    }
    if (random.Next() % 5 == 0) primary->gate_shut = !primary->gate_shut;
    if (!primary->gate_shut) {
      const AssociationId id = ids[random.Next() % ids.size()];
      primary->replica->Arrive(id, std::to_string(step));
      expected[id].push_back(std::to_string(step) + "=" + std::to_string(expected[id].size() + 1));
    }
    for (Counter& worker : workers) {
      if (random.Next() % (worker.application->silent ? 200 : 300) == 0) worker.application->silent ^= true;
      if (!worker.application->silent && random.Next() % 3 == 0) worker.Work(1 + random.Next() % 8);
    }
    if (!workers.empty() && random.Next() % 80 == 0) Fire(*std::next(workers.begin(), random.Next() % workers.size()));
    if (workers.size() < 5 && random.Next() % 60 == 0) Hire();
  }
  primary->gate_shut = false;
  for (Counter& worker : workers) worker.application->silent = false;
  Hire();
  Work(1s);
  for (const AssociationId id : ids) EXPECT_EQ(primary->replica->Confirm(id), expected[id]);
  Replica follower;
  follower.Replay(primary->replicated());
  EXPECT_TRUE(follower.mailboxes == primary->replica->mailboxes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WorkersInTurmoil, ::testing::Range(1, 41));

}  // namespace
}  // namespace hitless::mailbox::testing
