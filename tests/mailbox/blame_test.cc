// With max_deliveries, only a crash counts against a message, and only against those that the instance had.

#include "site.h"

namespace hitless::mailbox::testing {
namespace {

using ::testing::IsSupersetOf;

class Blame : public Site {
 protected:
  Blame() {
    a().config.max_deliveries = {{"app", 2}};
    if (even.value % 2 != 0) std::swap(even, odd);
  }

  Lines SetAside() {
    DeliveryNumber after;
    Lines texts;
    for (const auto& [number, item] : a().server.AsideOf("app")->List(after)) texts.push_back(Text(item.payload));
    return texts;
  }
  // All take their events, and consume none.
  void Hold(Duration duration = 50ms) {
    for (const Instant end = now + duration; now < end; Run()) {
      for (Application& each : applications) each.Drain();
    }
  }

  AssociationId even = a().replica->Open();
  AssociationId odd = a().replica->Open();
};

TEST_F(Blame, WorkersThatJoinSetNothingAside) {
  a().replica->Arrive(even, "good");
  StartOwner({.worker = true});
  for (int count = 0; count < 8; ++count, Hold()) Start({.worker = true});
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, HandOversSetNothingAside) {
  a().replica->Arrive(even, "good");
  StartOwner({.auto_commit = false});
  Start({.auto_commit = false});
  for (int count = 0; count < 4; ++count) {
    Hold();
    ASSERT_EQ(a().server.HandOver(now, "app"), std::nullopt);
  }
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, SkipsSetNothingElseAside) {
  for (const char* text : {"good", "3", "2", "1"}) a().replica->Arrive(even, text);
  StartOwner({.auto_commit = false});
  for (int count = 0; count < 3; ++count) {
    Hold();
    Bookmark bookmark;
    const AsideQueue::Entry last = a().server.AsideOf("app")->ListWaiting(bookmark).back();
    ASSERT_EQ(a().server.Skip("app", last.number, last.item.name, 0), std::nullopt);
  }
  EXPECT_THAT(SetAside(), ElementsAre("1", "2", "3"));
}

TEST_F(Blame, CrashesOfOtherWorkersNeitherBlameNorHoldUpAMessage) {
  StartOwner({.worker = true});
  for (const char* text : {"slow", "next"}) a().replica->Arrive(even, text);
  for (int count = 0; count < 4; ++count) {
    Application& other = Start({.worker = true});
    Hold();
    Kill(other);
    Run(50ms);
    EXPECT_THAT(applications.front().Drain(), IsSupersetOf({"slow (seen?)", "next (seen?)"}));
  }
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, InstancesThatDieBeforeTheyReceiveBlameNothing) {
  a().replica->Arrive(even, "good");
  for (int count = 0; count < 4; ++count) {
    Application& instance = Start();
    Run(300ms);
    Kill(instance);
  }
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, OwnerThatComesBackOnANewConnectionHasNotCrashed) {
  a().replica->Arrive(even, "good");
  Application& owner = StartOwner({.auto_commit = false});
  for (int count = 0; count < 3; ++count) {
    Hold();
    owner.Disconnect(now, machines);
    for (size_t endpoint : {0, 1}) owner.core.OnClosed(now, endpoint);
  }
  Hold();
  Kill(owner);
  StartOwner();
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, MessageThatKillsWorkersIsSetAsideWhileAnotherHoldsAnOlderOne) {
  Application& holder = StartOwner({.worker = true});
  Application* victim = &Start({.worker = true});
  Hold();
  a().replica->Arrive(even, "older");
  a().replica->Arrive(odd, "bad");
  Hold();
  ASSERT_EQ(holder.Send(even, "plain"), client::Status::kOk);  // So it keeps its share, and only the other seat passes.
  for (int count = 0; count < 2; ++count) {
    Kill(*victim);
    Hold(1100ms);
    victim = &Start({.worker = true});
    Hold();
  }
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(Blame, MessageThatSilencesOrHangsItsInstancesIsSetAside) {
  a().config.stuck_after = {{"app", 500ms}};
  a().replica->Arrive(even, "bad");
  Application& first = StartOwner({.auto_commit = false});
  for (int count = 0; count < 2; ++count) Start({.auto_commit = false});
  Hold();
  first.silent = true;
  Run(200ms);
  for (Application& each : applications) each.Receive();
  Run(200ms);
  EXPECT_THAT(SetAside(), IsEmpty());
  Run(400ms);
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(Blame, InstancesThatFinishOrHaveNothingInHandAsTheyCloseBlameNothing) {
  a().replica->Arrive(even, "good");
  for (const bool finishes : {true, true, true, false, false, false}) {
    Application& instance = StartOwner({.auto_commit = false});
    if (finishes) {
      Hold();
      instance.core.OnFinished();
    }
    instance.core.OnClosing();
    Run(1ms);
    Kill(instance);
  }
  EXPECT_THAT(SetAside(), IsEmpty());
}

TEST_F(Blame, InstancesThatDieAfterAFinishAmidTheirWorkHaveCrashed) {
  a().replica->Arrive(even, "bad");
  for (int count = 0; count < 3; ++count) {
    Application& instance = StartOwner({.auto_commit = false});
    Hold();
    instance.core.OnFinished();
    Run(1ms);
    Kill(instance);
  }
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(Blame, OwnerOnWhichTheGatewayHangsUpKeepsItsMailboxForAWhile) {
  a().replica->Arrive(even, "good");
  Application& owner = StartOwner({.auto_commit = false});
  Application& twin = Start({.auto_commit = false});
  const auto hang_up_for = [&](Duration absence) {
    Hold();
    for (auto& [id, pipe] : a().pipes) {
      pipe.closed = true;
      a().server.OnHungUp(now, id);
    }
    owner.silent = true;
    Run(absence);
    owner.silent = false;
    Run(100ms);
  };
  hang_up_for(1s);
  EXPECT_THAT(owner.Drain(), IsEmpty());
  EXPECT_THAT(twin.Drain(), IsEmpty());
  hang_up_for(1300ms);
  EXPECT_THAT(twin.Drain(), IsSupersetOf({"good (seen?)"}));
}

TEST_F(Blame, WorkerThatDiesOfItsBatchAfterTheSharesHaveChangedHasCrashedWithIt) {
  a().replica->Arrive(even, "bad");
  StartOwner({.worker = true});
  for (int count = 0; count < 2; ++count) {
    Hold();
    Start({.worker = true});
    Run(50ms);
    Kill(applications.front());
    Run(50ms);
  }
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(Blame, MessageThatKillsAfterSecondsOfWorkIsSetAside) {
  a().replica->Arrive(even, "bad");
  for (int count = 0; count < 3; ++count) {
    Application& instance = Start({.auto_commit = false});
    Run(300ms);
    instance.Receive();
    Run(5s);
    Kill(instance);
  }
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(Blame, OneCrashWithAThousandInHandHoldsLaterMessagesUpForASecond) {
  for (int count = 0; count < 1000; ++count) a().replica->Arrive(even, "good");
  Application& victim = StartOwner({.auto_commit = false});
  Hold();
  Kill(victim);
  a().replica->Arrive(odd, "later");
  Application& owner = StartOwner({.auto_commit = false});
  for (const Instant end = now + 1200ms; now < end; Run(20ms)) {
    owner.Commit({}, "");
    owner.Receive();
  }
  EXPECT_EQ(a().replica->mailboxes.Find("app")->size(), 0);
  EXPECT_THAT(SetAside(), IsEmpty());
}

// An instance leaves the messages of a peer that does not read, and receives only when its descriptor says so.
class BesideAStuckPeer : public Blame {
 protected:
  // Runs one worker, which dies `dying` after it has received "bad", or else after `duration`.
  void Live(Duration duration, Duration dying = 0s) {
    Application& worker = Start({.worker = true});
    const client::Progress progress{odd.value, UINT64_MAX};
    const auto is_bad = [](const std::string& line) { return line.starts_with("bad"); };
    for (Instant end = now + duration; now < end; Run()) {
      if (!worker.core.readable()) continue;
      if (std::ranges::any_of(worker.Receive(), is_bad)) end = now + dying;
      if (now == end) break;
      std::ignore = worker.core.CommitProgress({&progress, 1}, {}, std::nullopt);
    }
    Run(1ms);
    Kill(worker);
  }
};

TEST_F(BesideAStuckPeer, InstanceThatPutsASuspectByIsNotCalledStuck) {
  a().config.stuck_after = {{"app", 300ms}};
  a().replica->Arrive(even, "put by");
  Live(500ms);
  Application& owner = Start({.per_association = true});
  Start({.per_association = true});
  const client::Progress progress{odd.value, UINT64_MAX};
  for (int round = 0; round < 300; ++round, Run(10ms)) {
    a().replica->Arrive(odd, "passing");
    if (owner.core.readable()) owner.Receive();
    std::ignore = owner.core.CommitProgress({&progress, 1}, {}, std::nullopt);
  }
  EXPECT_THAT(a().alarms, IsEmpty());
}

TEST_F(BesideAStuckPeer, DeadlyMessageIsSetAside) {
  a().replica->Arrive(even, "put by");
  a().replica->Arrive(odd, "bad");
  for (int count = 0; count < 6; ++count) Live(10s);
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

// The gateway does not tell these kills from a message that kills after 3 s. So it only calls that one suspect.
TEST_F(BesideAStuckPeer, OutsideKillsMakeAMessageOnlySuspectAndLoseNone) {
  a().replica->Arrive(even, "put by");
  a().replica->Arrive(odd, "bad");
  for (int count = 0; count < 12; ++count) Live(3s);
  DeliveryNumber after;
  for (const auto& [number, item] : a().server.AsideOf("app")->List(after))
    EXPECT_EQ(item.reason, AsideItem::Reason::kDeadly);
  Lines kept = SetAside();
  EXPECT_THAT(kept, ::testing::Contains("bad"));
  Application& survivor = Start({.worker = true});
  Run(1s);
  for (const std::string& line : survivor.Drain()) kept.push_back(line);
  EXPECT_THAT(kept, ::testing::Contains(::testing::StartsWith("put by")).Times(1));
}

// These kills go on while a message is withheld, so a trial without it would clear it.
// Fails with: an innocent message is set aside
TEST_F(BesideAStuckPeer, KnownBugKillsAtAFixedIntervalSetNoInnocentMessageAside) {
  a().replica->Arrive(even, "put by");
  a().replica->Arrive(odd, "bad");
  for (int count = 0; count < 12; ++count) Live(3s);
  EXPECT_THAT(SetAside(), ElementsAre("bad")) << "an innocent message is set aside";
}

TEST_F(BesideAStuckPeer, DeadlyMessageAmongAThousandThatArePutByTakesFewCrashes) {
  for (int count = 0; count < 1000; ++count) a().replica->Arrive(even, count == 617 ? "bad" : "put by");
  for (int count = 0; count < 15 && SetAside().empty(); ++count) Live(40s);
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(BesideAStuckPeer, MessageThatKillsSlowlyIsSetAsideAndNoLaterOne) {
  for (const char* text : {"put by", "bad", "put by", "put by"}) a().replica->Arrive(even, text);
  for (int count = 0; count < 8; ++count) Live(20s, /*dying=*/800ms);
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(BesideAStuckPeer, MessageThatKillsSecondsAfterTheNextReceiveIsSetAside) {
  for (const char* text : {"bad", "put by"}) a().replica->Arrive(even, text);
  for (int count = 0; count < 10 && SetAside().empty(); ++count) Live(60s, /*dying=*/2500ms);
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(BesideAStuckPeer, SoIsOneBehindMessagesThatArePutBy) {
  for (const char* text : {"put by", "bad", "put by", "put by"}) a().replica->Arrive(even, text);
  for (int count = 0; count < 20 && SetAside().empty(); ++count) Live(60s, /*dying=*/2500ms);
  EXPECT_THAT(SetAside(), ElementsAre("bad"));
}

TEST_F(BesideAStuckPeer, ManyKillsOfInstancesThatServeOthersHoldNobodyUpForLong) {
  a().replica->Arrive(even, "put by");
  for (int count = 0; count < 12; ++count) {
    a().replica->Arrive(odd, "good");
    Live(6s);
  }
  a().replica->Arrive(odd, "good");
  Live(2500ms);
  const Mailbox& mailbox = *a().replica->mailboxes.Find("app");
  EXPECT_EQ(mailbox.Find(mailbox.position().last), nullptr);
  EXPECT_THAT(SetAside(), IsEmpty());
}

// Fails with: it is never set aside
TEST_F(BesideAStuckPeer, KnownBugMessageThatKillsLateWhileOthersAreServedIsSetAside) {
  a().replica->Arrive(even, "bad");
  for (int count = 0; count < 25; ++count) {
    a().replica->Arrive(odd, "good");
    Live(60s, /*dying=*/2500ms);
  }
  EXPECT_THAT(SetAside(), ElementsAre("bad")) << "it is never set aside";
}

// Fails with: the search holds the share up
TEST_F(BesideAStuckPeer, KnownBugSearchForADeadlyMessageEndsWithinThreeSeconds) {
  for (int count = 0; count < 1000; ++count) a().replica->Arrive(even, count == 617 ? "bad" : "put by");
  const Instant began = now;
  for (int count = 0; count < 15 && SetAside().empty(); ++count) Live(40s);
  ASSERT_THAT(SetAside(), ElementsAre("bad"));
  EXPECT_LE(now - began, 3s) << "the search holds the share up";
}

TEST_F(BesideAStuckPeer, NeitherLateKillsNorTwoQuickOnesBeginASearch) {
  for (int count = 0; count < 100; ++count) a().replica->Arrive(even, "put by");
  for (const Duration life : {1500ms, 1500ms, 4000ms, 4000ms, 4000ms, 1500ms}) Live(life);
  a().replica->Arrive(odd, "new");
  Application& worker = Start({.worker = true});
  Run(300ms);
  EXPECT_THAT(worker.Drain(), IsSupersetOf({"new"}));
}

TEST_F(BesideAStuckPeer, SearchThatFindsNothingHoldsTrafficUpOnce) {
  for (int count = 0; count < 100; ++count) a().replica->Arrive(even, "put by");
  for (int count = 0; count < 3; ++count) {
    a().replica->Arrive(odd, "consumed");
    Live(1500ms);
  }
  for (const Duration life : {3500ms, 1500ms}) {
    a().replica->Arrive(odd, "new");
    Application& worker = Start({.worker = true});
    Lines lines;
    for (const Instant end = now + life; now < end; Run()) std::ranges::move(worker.Drain(), std::back_inserter(lines));
    EXPECT_THAT(lines, IsSupersetOf({"new"}));
    Hold(4s);
    worker.core.OnFinished();
    worker.core.OnClosing();
    Run(1ms);
    Kill(worker);
  }
}

TEST_F(Blame, AThousandOrderlyChangesUnderLoadSetNothingAsideAndCallNobodyStuck) {
  a().config.stuck_after = {{"app", 200ms}};
  SeededRandom random(1);
  int arrived = 0;
  const auto work = [&] {
    a().replica->Arrive(++arrived % 2 == 0 ? even : odd, "good");
    Run(10ms);
    for (Application& each : applications) {
      each.Commit({}, "");
      each.Receive();  // So it always has a batch in hand.
    }
  };
  const auto leave = [&] {
    applications.front().core.OnFinished();
    applications.front().core.OnClosing();
    Run(1ms);
    Kill(applications.front());
  };
  for (const bool are_workers : {false, true}) {
    while (!applications.empty()) leave();
    for (int change = 0; change < 500; ++change) {
      const uint64_t kind = applications.size() < 2 ? 0 : random.Next() % 4;
      if (kind == 0 && applications.size() < 5) {
        Start({.auto_commit = false, .worker = are_workers});
      } else if (kind <= 1) {
        leave();
      } else if (kind == 2 && !are_workers) {
        a().server.HandOver(now, "app");
      } else {
        for (auto& [id, pipe] : a().pipes) {
          if (!std::exchange(pipe.closed, true)) a().server.OnHungUp(now, id);
        }
      }
      for (uint64_t rounds = 1 + random.Next() % 6; rounds > 0; --rounds) work();
    }
  }
  EXPECT_GT(a().counters.owner_changes, 200);
  EXPECT_THAT(SetAside(), IsEmpty());
  EXPECT_THAT(a().alarms, IsEmpty());
}

}  // namespace
}  // namespace hitless::mailbox::testing
