// What the library believes after a silence, and after a release that no gateway has answered.
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

// "one" waits in the owner's library.
class SilentOwner : public Spools {
 protected:
  SilentOwner() {
    application->Drain();
    a().replica->Arrive(id, "one");
    Run();
  }
  // The application's thread runs before the library has read anything.
  Lines Wake() {
    owner.silent = false;
    owner.core.WatchSilence(now);
    return owner.Drain();
  }
  void PauseOverTheLineagesEnd() {
    owner.silent = true;
    ColdStart();
    Run(1s);
  }
  // Returns the log that is away.
  Bytes WakeWithoutTheOldPrimary() {
    Bytes wal = a().replica->log;
    b().more_to_come = true;
    PauseOverTheLineagesEnd();
    Wake();
    Run(1200ms);
    return wal;
  }
  void EndTheWait(const Bytes& wal = {}) {
    if (!wal.empty()) b().Spool(now, kFirst, {1}, wal, /*exact=*/false);
    b().more_to_come = false;
    Run(600ms);
  }
  DeliveryNumber offered() { return a().replica->mailboxes.PositionOf("app").offered; }

  Application& owner = *application;
};

TEST_F(SilentOwner, GetsNothingAfterAPauseInWhichOnlyASuccessorWouldHaveReplacedIt) {
  Application& twin = Start();
  Run(20ms);
  owner.silent = true;
  TakeOver();
  Run(70ms);
  ASSERT_THAT(twin.Drain(), Contains(StartsWith("one")));
  EXPECT_THAT(Wake(), IsEmpty());
}

TEST_F(SilentOwner, GetsNothingOnceItsConnectionIsReset) {
  Application& twin = Start();
  Run(20ms);
  owner.Disconnect(now, machines);
  owner.core.OnClosed(now, 0);
  owner.silent = true;
  Run(15ms);
  ASSERT_THAT(twin.Drain(), Contains(StartsWith("one")));
  EXPECT_THAT(Wake(), IsEmpty());
}

TEST_F(Site, WorkerGetsNothingAfterAPauseThatIsShortOfTenSlowPings) {
  for (Machine& machine : machines) machine.gateway.emplace("site", 1, /*ping_interval=*/100ms);
  a().Serve(now, kFirst, {1});
  const AssociationId id = a().replica->Open();
  Application& worker = StartOwner({.worker = true});
  worker.Drain();
  a().replica->Arrive(id, "one");
  Run(100ms);
  worker.silent = true;
  TakeOver();
  Application& other = Start({.worker = true});
  Run(700ms);
  ASSERT_THAT(other.Drain(), Contains(StartsWith("one")));
  worker.core.WatchSilence(now);
  EXPECT_THAT(worker.Drain(), IsEmpty());
}

TEST_F(SilentOwner, GetsNothingWhileThePrimaryThatItHearsHasNoLease) {
  a().gate_shut = a().lacks_lease = true;
  Run(2ms);
  EXPECT_THAT(owner.Drain(), IsEmpty());
  Run(500ms);
  EXPECT_THAT(owner.Drain(), IsEmpty());
  a().gate_shut = a().lacks_lease = false;
  Run();
  EXPECT_THAT(owner.Drain(), ElementsAre("one"));
}

TEST_F(SilentOwner, GetsNothingOnceItsPrimaryHasYieldedToAMateThatItCannotReach) {
  machines[1].silent = true;
  a().Withdraw(now);
  Run(2ms);
  EXPECT_THAT(owner.Drain(), IsEmpty());
}

TEST_F(SilentOwner, GetsItsMessagesUnflaggedOnceThePrimaryHasConfirmedIt) {
  owner.silent = true;
  Run(1s);
  a().gate_shut = true;
  EXPECT_THAT(Wake(), IsEmpty());
  Run(200ms);
  EXPECT_THAT(owner.Drain(), IsEmpty()) << "a Role is no confirmation, since a deposed primary sends those too";
  a().gate_shut = false;
  Run();
  EXPECT_THAT(owner.Drain(), ElementsAre("one"));
}

TEST_F(SilentOwner, IsNotHeldUpByAPauseThatNoTwinCouldUse) {
  owner.silent = true;
  Run(19ms);  // With the time since its last ping, that is just under what a successor waits.
  EXPECT_THAT(Wake(), ElementsAre("one"));
}

TEST_F(SilentOwner, NeverGetsWhatItsTwinHasCommitted) {
  owner.silent = true;
  Application& twin = StartOwner({.auto_commit = false});
  ASSERT_THAT(twin.Drain(), ElementsAre("one (seen?)"));
  ASSERT_EQ(twin.Commit({}, "has one"), Status::kOk);
  Run();
  EXPECT_THAT(Wake(), IsEmpty());
  Run();
  EXPECT_THAT(owner.Drain(), ElementsAre("deposed"));
}

TEST_F(SilentOwner, DoesNotBelieveAConfirmationThatHasWaitedInItsSocket) {
  owner.silent = true;
  Run(1s);
  Wake();
  Run(2ms);  // It has asked, and the primary has answered.
  owner.silent = true;
  Run(1s);
  a().gate_shut = true;
  Wake();
  Run(200ms);
  EXPECT_THAT(owner.Drain(), IsEmpty());
}

TEST_F(SilentOwner, WaitsForTheSuccessorOfASilentPrimary) {
  machines[0].silent = true;
  Run(200ms);
  EXPECT_THAT(owner.Drain(), IsEmpty());
  TakeOver();
  Run();
  EXPECT_THAT(owner.Drain(), ElementsAre("one"));
}

TEST_F(SilentOwner, LeavesToTheSpoolWhatThePairHasKept) {
  b().kept = {{kFirst, offered()}};
  PauseOverTheLineagesEnd();
  EXPECT_THAT(Wake(), IsEmpty());
  Run();
  EXPECT_THAT(owner.Drain(), ElementsAre("lost", "unknown accepted (seen?)", "down 1 inbound?", "resumed ''"));
}

TEST_F(SilentOwner, GetsFlaggedWhatMayBeTheLastCopy) {
  b().kept = {{kFirst, DeliveryNumber{offered().value - 1}}};
  PauseOverTheLineagesEnd();
  EXPECT_THAT(Wake(), IsEmpty());
  Run();
  EXPECT_THAT(owner.Receive(), ElementsAre("one (seen?)"));
}

// It has missed its deposition, and the twin has had the end of the association.
class OwnerWhoseTwinHasTakenOver : public SilentOwner {
 protected:
  void HaveAllCommittedBy(Application& twin) {
    a().End(id);
    Run();
    ASSERT_THAT(twin.Drain(), Contains(HasSubstr("accepted")));
    ASSERT_EQ(twin.Commit({}, "has all"), Status::kOk);
    Run();
    Kill(twin);
  }
  void EndTheLineageUnder(Application& twin) {
    HaveAllCommittedBy(twin);
    const Bytes wal = a().replica->log;
    ColdStart();
    SpoolOnPrimary(wal, /*exact=*/false);
  }
};

TEST_F(OwnerWhoseTwinHasTakenOver, DoesNotGetASendBackWhoseNoticeThatHasCommitted) {
  owner.silent = true;
  EndTheLineageUnder(StartOwner({.auto_commit = false}));
  EXPECT_THAT(Wake(), IsEmpty());
  Run(300ms);
  EXPECT_THAT(owner.Drain(), ElementsAre("deposed", "resumed ''"));
}

// Only the absent machine knows of the deposition.
TEST_F(OwnerWhoseTwinHasTakenOver, DoesNotGetThatSendBackWhileTheOldPrimaryIsAway) {
  owner.silent = true;
  HaveAllCommittedBy(StartOwner({.auto_commit = false}));
  const Bytes wal = WakeWithoutTheOldPrimary();
  EXPECT_THAT(owner.Drain(), ElementsAre("lost", "down 1 inbound? sends?", "resumed ''"));
  EndTheWait(wal);
  EXPECT_THAT(owner.Drain(), ElementsAre("spooled 'has all'"));
  EXPECT_THAT(Read(), IsEmpty());
}

TEST_F(OwnerWhoseTwinHasTakenOver, IsNotToldOfAnAssociationWhoseUpThatHasCommitted) {
  a().replica->Arrive(a().replica->Open(), "two");
  Run();
  owner.silent = true;
  HaveAllCommittedBy(StartOwner({.auto_commit = false}));
  WakeWithoutTheOldPrimary();
  EXPECT_THAT(owner.Drain(), ElementsAre("lost", "down 1 inbound? sends?", "resumed ''"));
}

// It must hear of the end of each association that it knows, whoever else has.
TEST_F(OwnerWhoseTwinHasTakenOver, GetsADownFlaggedThatThatHasCommitted) {
  a().End(id);
  Run();
  owner.silent = true;
  Application& twin = StartOwner({.auto_commit = false});
  ASSERT_THAT(twin.Drain(), Contains(StartsWith("down 1")));
  ASSERT_EQ(twin.Commit({}, "has all"), Status::kOk);
  Run();
  Kill(twin);
  WakeWithoutTheOldPrimary();
  EXPECT_THAT(owner.Drain(), ElementsAre("down 1 inbound? sends? (seen?)", "lost", "resumed ''"));
}

// At Lost a program keeps what a Commit has returned kOk for.
// Fails with: both twins keep it
TEST_F(OwnerWhoseTwinHasTakenOver, KnownBugCannotCommitTheBatchInHandWhileTheOldPrimaryIsAway) {
  ASSERT_THAT(owner.Drain(), ElementsAre("one"));
  owner.silent = true;
  HaveAllCommittedBy(StartOwner({.auto_commit = false}));
  WakeWithoutTheOldPrimary();
  EXPECT_NE(owner.Commit({}, "has one"), Status::kOk) << "both twins keep it";
}

TEST_F(OwnerWhoseTwinHasTakenOver, GetsFromTheSpoolWhatThatHasNotCommitted) {
  owner.silent = true;
  Kill(StartOwner({.auto_commit = false}));
  const Bytes wal = WakeWithoutTheOldPrimary();
  EXPECT_THAT(owner.Drain(), ElementsAre("lost", "down 1 inbound? sends?", "resumed ''"));
  EndTheWait(wal);
  EXPECT_THAT(owner.Drain(), ElementsAre(StartsWith("spooled")));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "unknown accepted"));
}

TEST_F(SilentOwner, GetsItsSendsBackOnceTheSealShowsNoLaterOwner) {
  const Bytes wal = WakeWithoutTheOldPrimary();
  owner.Drain();
  EndTheWait(wal);
  EXPECT_THAT(owner.Receive(), ElementsAre("unknown accepted (seen?)"));
  Run(200ms);
  EXPECT_THAT(owner.Drain(), ElementsAre(StartsWith("spooled")));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one"));
}

TEST_F(SilentOwner, IsWarnedOfThemByAGatewaysDownToo) {
  a().End(id);
  Run();
  owner.Receive(2);  // The message, and the gateway's notice of the earlier send.
  machines[0].silent = true;
  ASSERT_EQ(owner.Commit({{id, "too late"}}, ""), Status::kOk);
  WakeWithoutTheOldPrimary();
  EXPECT_THAT(owner.Drain(), Contains(::testing::AllOf(StartsWith("down"), HasSubstr("sends?"))));
}

TEST_F(SilentOwner, GetsThemInABatchOfTheirOwn) {
  WakeWithoutTheOldPrimary();
  owner.Drain();
  b().replica->Open();
  EndTheWait();
  EXPECT_THAT(owner.Receive(), ElementsAre("unknown accepted (seen?)"));
  EXPECT_THAT(owner.Receive(), ElementsAre(StartsWith("up")));
}

TEST_F(SilentOwner, GetsTheLastCopiesAsASpoolIfTheSealLacksThem) {
  WakeWithoutTheOldPrimary();
  owner.Drain();
  EndTheWait();
  EXPECT_THAT(owner.Receive(), ElementsAre("unknown accepted (seen?)"));
  Run();
  EXPECT_THAT(owner.Drain(), ElementsAre(StartsWith("spooled")));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one"));
  EXPECT_EQ(status, Status::kEndOfSpool);
  Release();
  Run(600ms);
  EXPECT_THAT(owner.Drain(), IsEmpty());
}

TEST_F(SilentOwner, IsToldThatThisSpoolIsLateIfItBeginsAgain) {
  WakeWithoutTheOldPrimary();
  EndTheWait();
  owner.Drain();
  Run();
  ASSERT_THAT(owner.Drain(), ElementsAre("spooled 'state'"));
  ASSERT_THAT(Read(), ElementsAre("up 1", "one"));
  BeginThird();
  Run(600ms);
  owner.Drain();
  Run(600ms);
  EXPECT_THAT(owner.Drain(), ElementsAre("spooled 'state' late"));
}

TEST_F(SilentOwner, IsToldOfThatSpoolOnlyAfterResumed) {
  WakeWithoutTheOldPrimary();
  ASSERT_THAT(owner.Receive(2), ElementsAre("lost", StartsWith("down")));
  EndTheWait();
  EXPECT_THAT(owner.Receive(1), ElementsAre("unknown accepted (seen?)"));
  Run();
  EXPECT_THAT(owner.Receive(), ElementsAre("resumed ''"));
  Run();
  EXPECT_THAT(owner.Receive(), ElementsAre(StartsWith("spooled")));
}

// The older copy that is sealed has the first of them too.
TEST_F(SilentOwner, GetsTheLastCopiesThoughATwinOwnsTheNextLineage) {
  const Bytes older = a().replica->log;
  a().replica->Arrive(id, "two");
  Run();
  owner.silent = b().more_to_come = true;
  ColdStart();
  Application& twin = StartOwner({.auto_commit = false});
  Wake();
  Run(1200ms);
  owner.Drain();
  EndTheWait(older);
  owner.Drain();
  Run(600ms);
  EXPECT_THAT(owner.Drain(), ElementsAre(StartsWith("spooled")));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "two"));
  Release();
  Run(600ms);
  application = &twin;
  twin.Drain();
  EXPECT_THAT(Read(), IsEmpty());
}

// The only copy is a paused primary's, which changed the owner after its successor had taken over.
TEST_F(SilentOwner, KeepsTheOrderThoughTheSealShowsADepositionThatNeverHeld) {
  Bytes stale = a().replica->log;
  AppendRecord(stale, Claimed{"app", InstanceId{7}});
  TakeOver();
  Run(200ms);
  b().replica->Arrive(id, "two");
  Run();
  owner.silent = true;
  Reboot(1);
  ColdStart();
  Application& twin = StartOwner({.auto_commit = false});
  b().more_to_come = true;
  Run(1s);
  Wake();
  Run(200ms);
  EndTheWait(stale);
  for (int turn = 0; turn < 3; ++turn) {
    EXPECT_THAT(owner.Drain(), Not(Contains(StartsWith("two")))) << "it overtakes the spool's";
    Run(1s);
  }
  owner.Drain();
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "two"));
  Release();
  Run(600ms);
  application = &twin;
  twin.Drain();
  EXPECT_THAT(Read(), ElementsAre("up 1", "unknown accepted"));
}

// The twin has opened the pair's spool, and waits for the owner, whose last report never comes.
TEST_F(SilentOwner, ReleaseOfItsLastCopiesHoldsThoughItDiesAtOnce) {
  const Bytes older = a().replica->log;
  a().replica->Arrive(id, "two");
  Run();
  owner.silent = b().more_to_come = true;
  ColdStart();
  Application& twin = StartOwner({.auto_commit = false});
  Wake();
  Run(1200ms);
  owner.Drain();
  EndTheWait(older);
  owner.Drain();
  Run(600ms);
  owner.Drain();
  ASSERT_THAT(Read(), ElementsAre("up 1", "one", "two"));
  ASSERT_EQ(owner.core.ReleaseSpool(), Status::kOk);
  for (int turn = 0; turn < 100 && owner.core.SpoolRelease() == Status::kTimedOut; ++turn) Run(1ms);
  ASSERT_EQ(owner.core.SpoolRelease(), Status::kOk);
  Kill(owner);
  Run(2s);
  application = &twin;
  ASSERT_THAT(twin.Drain(), ElementsAre(StartsWith("spooled")));
  EXPECT_THAT(Read(), Not(Contains("one")));
}

TEST_F(SilentOwner, DoubtsANoticeAgainThatItHadNotTakenBeforeAnotherSilence) {
  const Bytes wal = WakeWithoutTheOldPrimary();
  owner.Drain();
  EndTheWait(wal);
  ASSERT_TRUE(owner.core.readable());
  owner.silent = true;
  application = &StartOwner({.auto_commit = false});
  Run(2s);
  application->Drain();
  ASSERT_THAT(Read(), Contains("unknown accepted"));
  Release();
  EXPECT_THAT(Wake(), IsEmpty());
  Run(300ms);
  EXPECT_THAT(owner.Drain(), ElementsAre("deposed"));
}

class OwnSpool : public SilentOwner {
 protected:
  // The owner has "one" and "two" in a spool of its own. While it is paused, its twin releases "one" from the pair's.
  void PauseWhileATwinReleases() {
    const Bytes older = a().replica->log;
    a().replica->Arrive(id, "two");
    Run();
    WakeWithoutTheOldPrimary();
    owner.Drain();
    EndTheWait(older);
    owner.Drain();
    Run();
    ASSERT_THAT(owner.Drain(), ElementsAre(StartsWith("spooled")));
    owner.silent = true;
    application = &StartOwner({.auto_commit = false});
    Run(2s);
    application->Drain();
    ASSERT_THAT(Read(), Contains("one"));
    Release();
  }
};

// The owner wakes before the third lineage has read what the second had released.
TEST_F(OwnSpool, LeavesOutWhatATwinReleasedThoughThatLineageHasEndedToo) {
  ASSERT_NO_FATAL_FAILURE(PauseWhileATwinReleases());
  Run(1s);
  const Bytes second = b().replica->log;
  BeginThird();
  b().more_to_come = true;
  Run(2s);
  Wake();
  application = &owner;
  for (int turn = 0; turn < 3; ++turn) {
    Run(1s);
    owner.Drain();
  }
  EXPECT_THAT(Read(), IsEmpty());
  b().Spool(now, kSecond, kSecond.first_epoch, second, /*exact=*/false);
  b().more_to_come = false;
  for (int turn = 0; turn < 3; ++turn) {
    Run(1s);
    owner.Drain();
  }
  const Lines lines = Read();
  ASSERT_THAT(lines, Contains("two"));
  EXPECT_THAT(lines, ::testing::Not(Contains("one"))) << "a released message comes again";
}

TEST_F(OwnSpool, IsDoubtedAfterAnotherSilence) {
  ASSERT_NO_FATAL_FAILURE(PauseWhileATwinReleases());
  Wake();
  std::vector<client::Event> events;
  EXPECT_EQ(owner.core.ReadSpool(events, 9), Status::kTimedOut);
  Run(1500ms);
  application = &owner;
  owner.Drain();
  EXPECT_THAT(Read(), ElementsAre("up 1", "two"));
}

// The older copy that is sealed has offered "one", holds "two", and lacks "three".
TEST_F(SilentOwner, GetsNoLastCopyThatItsTwinHasReleasedFromAnOlderOne) {
  const Bytes older = Strand({"two"});
  a().replica->Arrive(id, "three");
  Run();
  PauseOverTheLineagesEnd();
  application = &StartOwner({.auto_commit = false});
  SpoolOnPrimary(older, /*exact=*/false);
  Run(2s);
  application->Drain();
  ASSERT_THAT(Read(), ElementsAre("up 1", "one", "two", "unknown accepted"));
  Release();
  Wake();
  Run(300ms);
  EXPECT_THAT(owner.Receive(), ElementsAre("three (seen?)"));
}

TEST_F(SilentOwner, KeepsTheOrderOfItsNoticesIfTheSealComesSoon) {
  const Bytes wal = a().replica->log;
  b().more_to_come = true;
  PauseOverTheLineagesEnd();
  Wake();
  Run(200ms);
  EXPECT_THAT(owner.Drain(), IsEmpty());
  EndTheWait(wal);
  EXPECT_THAT(owner.Drain(), ElementsAre("lost", "unknown accepted (seen?)", "down 1 inbound?", "resumed ''"));
}

TEST_F(SilentOwner, DoesNotWaitWithNewCallsForAMachineThatIsAway) {
  b().more_to_come = true;
  b().awaited_machines = {"a"};
  PauseOverTheLineagesEnd();
  Wake();
  Run(20ms);
  EXPECT_THAT(owner.Drain(), Contains("resumed ''"));
}

TEST_F(SilentOwner, DoesNotGetASendBackThatItsTwinHasReleasedFromTheSpool) {
  const Bytes wal = a().replica->log;
  PauseOverTheLineagesEnd();
  application = &StartOwner({.auto_commit = false});
  SpoolOnPrimary(wal, /*exact=*/false);
  Run(2s);
  application->Drain();
  ASSERT_THAT(Read(), ElementsAre("up 1", "one", "unknown accepted"));
  Release();
  Wake();
  Run(300ms);
  EXPECT_THAT(owner.Drain(), ElementsAre("lost", "down 1 inbound? sends?"));
}

TEST_F(SilentOwner, GetsItsSendBackThoughItsTwinWasToldOfASpoolThatItDoesNotRead) {
  const Bytes wal = a().replica->log;
  PauseOverTheLineagesEnd();
  application = &StartOwner({.auto_commit = false});
  SpoolOnPrimary(wal, /*exact=*/false);
  Run(2s);
  ASSERT_THAT(application->Drain(), Contains(StartsWith("spooled")));
  Wake();
  Run(300ms);
  EXPECT_THAT(owner.Drain(), Contains(StartsWith("unknown accepted")));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one")) << "a late reading leaves it out";
}

TEST_F(SilentOwner, DoubtsTheNoticesBehindALostThatItHasTaken) {
  const Bytes wal = a().replica->log;
  ColdStart();
  Run();
  ASSERT_THAT(owner.Receive(1), ElementsAre("one"));
  ASSERT_THAT(owner.Receive(1), ElementsAre("lost"));
  owner.silent = true;
  application = &StartOwner({.auto_commit = false});
  SpoolOnPrimary(wal, /*exact=*/false);
  Run(2s);
  application->Drain();
  ASSERT_THAT(Read(), Contains("unknown accepted"));
  Release();
  EXPECT_THAT(Wake(), IsEmpty());
  Run(300ms);
  EXPECT_THAT(owner.Drain(), ElementsAre("down 1 inbound? sends?"));
}

TEST_F(OwnerWhoseTwinHasTakenOver, IsNotToldOfAnOwnershipThatItHadNotTaken) {
  Kill(owner);
  Application& paused = Start({.auto_commit = false});
  Run(300ms);
  ASSERT_TRUE(paused.core.readable());
  paused.silent = true;
  EndTheLineageUnder(StartOwner({.auto_commit = false}));
  paused.silent = false;
  paused.core.WatchSilence(now);
  Run(300ms);
  EXPECT_THAT(paused.Drain(), ElementsAre("resumed ''"));
}

TEST_F(SilentOwner, GetsItsSendsBackUnflaggedIfTheSealShowsNoLaterOwner) {
  owner.silent = true;
  const Bytes wal = a().replica->log;
  ColdStart();
  SpoolOnPrimary(wal, /*exact=*/false);
  EXPECT_THAT(Wake(), IsEmpty());
  Run();
  EXPECT_THAT(owner.Drain(), ElementsAre("lost", "unknown accepted", "down 1 inbound?", "resumed ''"));
}

TEST_F(SilentOwner, DoubtsWhatWaitsAheadOfALostToo) {
  ColdStart();
  Run();
  owner.silent = true;
  Run(2s);
  b().kept = {{kFirst, offered()}};
  EXPECT_THAT(Wake(), IsEmpty());
  Run();
  const Lines events = owner.Drain();
  ASSERT_THAT(events, Not(IsEmpty()));
  EXPECT_EQ(events.front(), "lost");
}

TEST_F(SilentOwner, IsNotWokenForWhatWaitsBehindHeldMessages) {
  ColdStart();
  Run();
  ASSERT_EQ(owner.Commit({{id, "too late"}}, ""), Status::kOk);
  machines[1].silent = true;
  Run(200ms);
  EXPECT_THAT(owner.Drain(), IsEmpty());
  EXPECT_FALSE(owner.core.readable());
}

TEST_F(SilentOwner, LeavesToTheSpoolWhatItHasHungOver) {
  b().kept = {{kFirst, offered()}};
  const Bytes wal = a().replica->log;
  ColdStart();
  SpoolOnPrimary(wal, /*exact=*/false);
  Run(11s);
  EXPECT_THAT(owner.Receive(1), ElementsAre("lost"));
}

TEST_F(Spools, ApplicationIsToldOnceForWhatASpoolWaits) {
  Lose();
  for (const std::string machine : {"a", "spare", "", "spare"}) {
    b().awaited_machines = machine.empty() ? Lines() : Lines{machine};
    Run(200ms);
    if (machine.empty()) continue;
    EXPECT_THAT(application->Drain(), ElementsAre(::testing::HasSubstr("`hitless spool give-up " + machine + "`")));
    Run(200ms);
    EXPECT_THAT(application->Drain(), IsEmpty());
  }
}

// The owner has read "one" of a spool, and `b` is alone.
class UnansweredRelease : public Spools {
 protected:
  UnansweredRelease() : wal(Strand({"one", "two"})) {
    Lose();
    SpoolOnPrimary(wal, /*exact=*/false);
    application->Receive();
    EXPECT_THAT(Read(2), ElementsAre("up 1", "one"));
  }
  void AskInVain() {
    machines[1].silent = true;
    ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
    Run();
  }
  Lines ReadAsSuccessor() {
    while (!applications.empty()) Kill(applications.back());
    application = &StartOwner({.auto_commit = false});
    Run(600ms);
    application->Receive();
    return Read();
  }

  Bytes wal;
};

TEST_F(UnansweredRelease, SucceedsOnlyOnceTheNextLineageHasRecordedIt) {
  AskInVain();
  BeginThird();
  b().gate_shut = true;
  Run(600ms);
  EXPECT_EQ(application->core.SpoolRelease(), Status::kTimedOut);
  b().gate_shut = false;
  Run(600ms);
  EXPECT_EQ(application->core.SpoolRelease(), Status::kOk);
  EXPECT_THAT(ReadAsSuccessor(), ElementsAre("up 1", "two", "unknown accepted"));
}

TEST_F(UnansweredRelease, IsFollowedIntoTheNextLineageByOneThatWaitedBehindIt) {
  AskInVain();
  ASSERT_THAT(Read(1), ElementsAre("two"));
  AskInVain();
  BeginThird();
  Run(600ms);
  EXPECT_EQ(application->core.SpoolRelease(), Status::kOk);
  EXPECT_THAT(ReadAsSuccessor(), ElementsAre("up 1", "unknown accepted"));
}

// The ended lineage's log may have it, so to say that it has failed could lose its messages.
TEST_F(UnansweredRelease, IsRecordedThoughATwinOwnsTheNextLineage) {
  AskInVain();
  application->silent = true;
  BeginThird();
  StartOwner();
  application->silent = false;
  Run(600ms);
  EXPECT_EQ(application->core.SpoolRelease(), Status::kOk);
  EXPECT_THAT(ReadAsSuccessor(), ElementsAre("up 1", "two", "unknown accepted"));
}

// That commit may have held all that came of the messages.
TEST_F(UnansweredRelease, FailsWithoutEffectBehindACommitThatWasNeverAccepted) {
  machines[1].silent = true;
  ASSERT_EQ(application->Commit({}, "has one"), Status::kOk);
  AskInVain();
  BeginThird();
  Run(600ms);
  EXPECT_EQ(application->core.SpoolRelease(), Status::kNoSpool);
  application->Drain();
  Run(600ms);
  application->Drain();
  EXPECT_EQ(application->core.ReleaseSpool(), Status::kNoSpool) << "a caller that tries again must not be told yes";
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "two"));
}

TEST_F(UnansweredRelease, ReaderThatWasPausedReadsOnOnlyOnceItIsConfirmed) {
  application->silent = true;
  Run(1s);
  application->silent = false;
  application->core.WatchSilence(now);
  std::vector<client::Event> events;
  EXPECT_EQ(application->core.ReadSpool(events, 1), Status::kTimedOut);
  Run();
  EXPECT_TRUE(application->core.spool_readable());
  EXPECT_THAT(Read(), ElementsAre("two"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
