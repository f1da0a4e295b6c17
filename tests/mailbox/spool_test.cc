#include "mailbox/snapshot.h"
#include "sctp/state/snapshot.h"
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

TEST_F(Spools, NothingEntersTheEventStreamAndTheSpoolIsGoneOnceReleased) {
  const Bytes wal = Strand({"one", "two"});
  Lose();
  ComeBack(wal, /*exact=*/true);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' exact"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "two"));
  EXPECT_EQ(status, Status::kEndOfSpool);
  EXPECT_THAT(a().folder.files, SizeIs(1));
  Release();
  EXPECT_THAT(a().folder.files, IsEmpty());
  EXPECT_THAT(application->Receive(), IsEmpty());
}

TEST_F(Spools, FirstOwnersSpoolIsLateIfItsPrimaryMayHaveBeenSuperseded) {
  const Bytes wal = Strand({"one"});
  Lose();
  b().cut_off = true;
  ComeBack(wal, /*exact=*/true);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' exact late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one"));
}

TEST_F(Spools, MessageBehindAHoleIsNotHeldBack) {
  a().replica->ArriveBehindHole(id, "held");
  const Bytes copy = a().replica->log;
  Lose();
  ComeBack(copy, /*exact=*/false);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state'"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "held"));
}

TEST_F(Spools, StreamKeepsItsOrderThoughThePeerNumberedItAgainstTheTsns) {
  const sctp::InboundPosition inbound = a().replica->associations.table().Find(id)->inbound;
  for (const int turn : {1, 2}) {
    const sctp::HeldChunk chunk{.payload = Payload(AsBytes(std::to_string(turn))),
                                .ssn = inbound.next_ssn[0] + turn,
                                .beginning = true,
                                .ending = true};
    a().replica->Record(sctp::ChunkHeld{id, inbound.received.cumulative() + (9 - turn), chunk});
  }
  const Bytes copy = a().replica->log;
  Lose();
  ComeBack(copy, /*exact=*/true);
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "1", "2"));
}

TEST_F(Spools, InstanceIsSparedWhatItCommittedAndGetsWhatItOnlyReceived) {
  const Bytes wal = Strand({"committed", "received"});
  Run();
  application->Receive(1);
  application->Commit({}, "unaccepted");
  application->Receive(1);
  Lose();
  ComeBack(wal, /*exact=*/true);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'unaccepted' exact"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "received"));
}

TEST_F(Spools, SuccessorGetsTheCheckpointTheSendsAndARepeatUnderTheSameName) {
  const Bytes stale = Strand({"once"});
  Run();
  std::vector<client::Event> live;
  application->core.Receive(live, 1);
  application->Commit({}, "later");
  Run();
  Lose();
  Succeed();
  ComeBack(stale, /*exact=*/false);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "once", "unknown accepted"));
  EXPECT_THAT(names, ElementsAre(live.at(0).As<client::Message>()->name));
}

TEST_F(Spools, WalThatLacksAnAcceptedCommitIsNotExact) {
  const Bytes put_back = Strand({"one"});
  Run();
  application->Receive();
  application->Commit({}, "later");
  Run();
  Lose();
  ComeBack(put_back, /*exact=*/true);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'later'"));
}

TEST_F(Spools, CommitThatOnlyADeposedPrimaryHadLeavesItsMessagesInThatSpool) {
  const Bytes successor = a().replica->log;  // Its WAL never got as far as the message.
  Strand({"one"});
  Run();
  application->Receive();
  a().replica->unreplicated = 1;
  application->Commit({}, "after one");
  Run();
  const Bytes deposed = a().replica->log;
  Lose();
  Succeed();
  b().more_to_come = true;
  Run(frame::kRoleInterval);
  ComeBack(deposed, /*exact=*/false);
  b().more_to_come = false;
  b().Spool(now, kFirst, {2}, successor, /*exact=*/false);
  Run(10ms);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "unknown accepted"));
}

// A stale standby has the oldest messages, and a WAL that was still filling the newest.
class TwoSpools : public Spools {
 protected:
  TwoSpools() : stale(Strand({"one", "two"})) {
    Replica wal;
    sctp::Snapshot associations(a().replica->associations, wal);
    while (associations.StepControl()) continue;
    const Snapshot mailboxes(a().replica->mailboxes, wal);
    const DeliveryNumber last = a().replica->mailboxes.PositionOf("app").last;
    a().replica->mailboxes.Find("app")->at(last).Visit([&]<typename Content>(const Content& content) {
      wal.Record(Restated<Content>{"app", last, content});
    });
    wal.Arrive(id, "three");
    filling = wal.log;
    Lose();
  }

  Bytes stale;
  Bytes filling;
};

TEST_F(TwoSpools, AreMergedInStreamOrderOnceBothMachinesOfferThem) {
  b().more_to_come = true;
  Run(frame::kRoleInterval);
  ComeBack(filling, /*exact=*/false);
  EXPECT_THAT(application->Receive(), IsEmpty());
  b().more_to_come = false;
  b().Spool(now, kFirst, {1}, stale, /*exact=*/false);
  Run(10ms);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state'"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "two", "three"));
  Release();
  EXPECT_TRUE(a().folder.files.empty() && b().folder.files.empty());
}

TEST_F(Spools, AssociationComesWithItsCheckpointFromTheLatestCopy) {
  const auto copy_with = [&](std::string_view checkpoint) {
    const Selection selection{.checkpoints = {{id, AsBytes(checkpoint)}}};
    a().replica->Record(Committed{.application = "app", .selection = selection});
    return a().replica->log;
  };
  const Bytes earlier = copy_with("earlier");
  const Bytes later = copy_with("later");
  Lose();
  Reboot(0);
  a().Spool(now, kFirst, {1}, earlier, /*exact=*/false);
  a().Spool(now, kFirst, {2}, later, /*exact=*/false);
  Run(600ms);
  application->Receive();

  std::vector<client::Event> events;
  EXPECT_EQ(application->core.ReadSpool(events, SIZE_MAX), Status::kTimedOut);
  EXPECT_FALSE(application->core.spool_readable());
  Run();
  EXPECT_TRUE(application->core.spool_readable());
  EXPECT_EQ(application->core.ReadSpool(events, SIZE_MAX), Status::kOk);
  EXPECT_FALSE(application->core.spool_readable());
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(Text(events[0].As<client::Up>()->checkpoint), "later");
  EXPECT_EQ(application->core.ReadSpool(events, SIZE_MAX), Status::kEndOfSpool);
  Release();
  EXPECT_THAT(a().folder.files, IsEmpty());
}

// As a WAL that was put back leaves them.
class SplitSpools : public Spools {
 protected:
  struct Part {
    uint64_t ahead = 0;  // of the cumulative TSN
    std::string text;
    bool beginning = false;
    bool ending = false;
  };

  Bytes CopyWith(const std::vector<Part>& parts) {
    Bytes copy = a().replica->log;
    const sctp::Tsn cumulative = a().replica->associations.table().Find(id)->inbound.received.cumulative();
    for (const Part& part : parts) {
      const sctp::HeldChunk chunk{.payload = Payload(AsBytes(part.text)),
                                  .ssn = {5},
                                  .unordered = true,
                                  .beginning = part.beginning,
                                  .ending = part.ending};
      AppendRecord(copy, sctp::Fact{sctp::ChunkHeld{id, cumulative + part.ahead, chunk}});
    }
    return copy;
  }
  void SpoolBoth(const std::vector<Part>& of_a, const std::vector<Part>& of_b) {
    const Bytes first = CopyWith(of_a), second = CopyWith(of_b);
    Lose();
    b().more_to_come = true;
    Run(frame::kRoleInterval);
    ComeBack(first, /*exact=*/false);
    b().Spool(now, kFirst, {1}, second, /*exact=*/false);
    b().more_to_come = false;
    Run(600ms);
    application->Receive();
  }
};

TEST_F(SplitSpools, FragmentsAreJoinedInTheirTurn) {
  SpoolBoth({{2, "before", true, true}, {3, "a", true}, {4, "b"}, {6, "d", false, true}, {7, "after", true, true}},
            {{4, "b"}, {5, "c"}});
  EXPECT_THAT(Read(), ElementsAre("up 1", "before", "abcd", "after"));
  Release();
  EXPECT_THAT(a().folder.files, IsEmpty());
  EXPECT_THAT(b().folder.files, IsEmpty());
}

TEST_F(SplitSpools, MessageThatOneHasWholeComesOnce) {
  SpoolBoth({{2, "a", true}}, {{2, "a", true}, {3, "b", false, true}});
  EXPECT_THAT(Read(), ElementsAre("up 1", "ab"));
}

TEST_F(SplitSpools, FragmentsThatMakeNoMessageAreReleasedUnseen) {
  SpoolBoth({{2, "a", true}, {6, "x", true}}, {{4, "c", false, true}});
  EXPECT_THAT(Read(), IsEmpty());
  EXPECT_EQ(status, Status::kEndOfSpool);
  Release();
  EXPECT_THAT(a().spools(), IsEmpty());
  EXPECT_THAT(b().spools(), IsEmpty());
  Run(2s);
  EXPECT_THAT(application->Receive(), IsEmpty());
}

TEST_F(SplitSpools, FragmentsAreNotReleasedBeforeTheirMessage) {
  constexpr uint64_t kParts = 900;
  std::vector<Part> most{{2, "before", true, true}};
  for (uint64_t part = 0; part < kParts; ++part) most.push_back({3 + part, std::string(1000, 'x'), part == 0});
  SpoolBoth(most, {{3 + kParts, "!", false, true}});
  ASSERT_THAT(Read(2), ElementsAre("up 1", "before"));
  Release();
  Succeed();
  application->Receive();
  EXPECT_TRUE(Read().at(1) == std::string(kParts * 1000, 'x') + "!");
}

TEST_F(Spools, CursorOutlastsBothTheGatewayAndTheReader) {
  const Bytes wal = Strand({"released", "read", "unread"});
  Lose();
  ComeBack(wal, /*exact=*/true);
  application->Receive();
  Read(2);
  Release();
  Read(1);
  RestartWith(sim::SpoolFolder(a().folder));
  EXPECT_EQ(a().spools().at(0).unreleased.messages, 2u);
  Succeed();
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "read", "unread", "unknown accepted"));
}

TEST_F(Spools, ReleaseWaitsForTheCommitBeforeIt) {
  const Bytes wal = Strand({"one"});
  Lose();
  ComeBack(wal, /*exact=*/true);
  application->Receive();
  Read();
  b().gate_shut = true;
  application->Commit({}, "has one");
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  Run(kForRelease);
  EXPECT_EQ(application->core.SpoolRelease(), Status::kTimedOut);
  EXPECT_EQ(b().replica->mailboxes.releases().last(), 0u);
  EXPECT_THAT(a().folder.files, SizeIs(1));

  b().gate_shut = false;
  Run(kForRelease);
  EXPECT_EQ(application->core.SpoolRelease(), Status::kOk);
  EXPECT_THAT(a().folder.files, IsEmpty());
}

TEST_F(Spools, OwnerThatMayHaveBeenDeposedIsNotToldOfOne) {
  const Bytes wal = Strand({"one"});
  Lose();
  b().gate_shut = true;
  ComeBack(wal, /*exact=*/true);
  EXPECT_THAT(application->Receive(), IsEmpty());
  b().gate_shut = false;
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' exact"));
}

TEST_F(Spools, OwnerThatIsDeposedUnawaresReleasesNothingAndGetsItAgainIfItReturns) {
  const Bytes wal = Strand({"one"});
  Lose();
  ComeBack(wal, /*exact=*/true);
  application->Receive();
  Read();
  application->silent = true;
  Application& twin = StartOwner();
  twin.silent = true;

  application->silent = false;
  machines[1].silent = true;
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  Run();
  EXPECT_THAT(a().folder.files, SizeIs(1));

  machines[1].silent = false;
  Kill(twin);
  Run(600ms);
  EXPECT_EQ(application->core.ReleaseSpool(), Status::kNotOwner) << "asked again, after a timeout";
  EXPECT_THAT(application->Receive(), ElementsAre("deposed", "resumed ''"));
  Run();
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' exact late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one"));
}

TEST_F(Spools, ReadingThatATakeoverBreaksOffGoesOnFromTheLastRelease) {
  Strand({"released", "read"});
  const Bytes wal = Strand(Lines(30, std::string(70'000, 'x')));  // more than the library fetches ahead
  Lose();
  ComeBack(wal, /*exact=*/true);
  application->Receive();
  Read(2);
  Release();
  Read(1);
  TakeBack();
  EXPECT_THAT(Read(), IsEmpty());
  EXPECT_EQ(status, Status::kNoSpool);
  EXPECT_THAT(application->Receive(), SizeIs(1));
  EXPECT_EQ(application->core.ReleaseSpool(), Status::kNoSpool);  // It would seem to cover "read".
  const Lines rest = Read();
  ASSERT_THAT(rest, SizeIs(32));
  EXPECT_EQ(rest[1], "read");
}

TEST_F(Spools, ReleaseThatIsRepeatedAfterADepositionSaysWhetherItHeld) {
  const Bytes wal = Strand({"released", "unread"});
  Lose();
  ComeBack(wal, /*exact=*/true);
  application->Receive();
  Read(2);
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  Run();
  application->silent = true;
  StartOwner();
  application->silent = false;
  Run(600ms);
  EXPECT_EQ(a().spools().at(0).unreleased.messages, 1u);
  EXPECT_EQ(application->core.ReleaseSpool(), Status::kOk) << "asked again, after a timeout";
  EXPECT_EQ(application->core.SpoolRelease(), Status::kOk);
}

// The owner is paused after some steps of its release, and its twin opens the spool meanwhile.
TEST_F(Spools, ReleaseThatMeetsADepositionSucceedsOnlyIfTheTwinIsSparedItsMessages) {
  const Bytes wal = Strand(Lines(8, "message"));
  Lose();
  ComeBack(wal, /*exact=*/true);
  std::set<Status> outcomes;
  for (int steps = 0; steps < 6; ++steps) {
    application->Receive();
    ASSERT_THAT(Read(2), ElementsAre("up 1", "message"));
    const size_t before = a().spools().at(0).unreleased.messages;
    ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
    Run(steps * 1ms);
    Application* const paused = std::exchange(application, nullptr);
    paused->silent = true;
    application = &StartOwner({.auto_commit = false});
    Run(600ms);
    paused->silent = false;
    Run(600ms);
    const bool recorded = a().spools().at(0).unreleased.messages < before;
    EXPECT_EQ(paused->core.SpoolRelease(), recorded ? Status::kOk : Status::kNoSpool) << steps;
    EXPECT_EQ(paused->core.ReleaseSpool(), recorded ? Status::kOk : Status::kNotOwner) << steps;
    outcomes.insert(paused->core.SpoolRelease());
    Kill(*paused);
  }
  EXPECT_THAT(outcomes, SizeIs(2));
}

// journal/bug-refused-release-succeeds.md
TEST_F(Spools, ReleaseWhileAMachineWasAwayIsNotRepeatedFromItsSpool) {
  const Bytes wal = Strand({"one", "two"});
  Lose();
  ComeBack(wal, /*exact=*/false);
  application->Receive();
  Read(2);
  Release();
  b().Spool(now, kFirst, {1}, wal, /*exact=*/false);
  Succeed();
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "two", "unknown accepted"));
}

// A reading passes over a block that cannot be read, so not all that lies before its place has been given to anybody.
TEST_F(Spools, LateSpoolGivesWhatAReleaseHasPassedUnreadInAnother) {
  const std::string missed(70'000, 'x');
  const Bytes wal = Strand({missed, std::string(70'000, 'y'), std::string(70'000, 'z')});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/false);
  const auto flip = [&](std::string_view text) {
    sim::SpoolFolder folder = b().folder;
    FlipBitOf(folder, text);
    RestartPrimaryWith(folder);
  };
  flip(missed);
  application->Receive();
  ASSERT_THAT(Read(2), ElementsAre("up 1", std::string(70'000, 'y')));
  Release();
  flip("y" + missed.substr(1));  // The disk has recovered.
  ComeBack(wal, /*exact=*/false);
  Succeed();
  application->Receive();
  EXPECT_EQ(std::ranges::count(Read(), missed), 1);
}

TEST_F(Spools, ReleaseCoversTheLastMessageOfItsBatchInBothSpools) {
  const Bytes wal = Strand({"one", "two"});
  Lose();
  Together([&] {
    b().Spool(now, kFirst, {1}, wal, /*exact=*/false);
    ComeBack(wal, /*exact=*/false);
  });
  application->Receive();
  ASSERT_THAT(Read(2), ElementsAre("up 1", "one"));
  Release();
  Succeed();
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "two", "unknown accepted"));
}

TEST_F(Spools, FullDiskRaisesAnAlarmAndTheSpoolIsReadFromMemoryUntilItCanBeWritten) {
  const Bytes wal = Strand({"one", "two"});
  Lose();
  Reboot(0);
  a().folder.full = true;
  a().Spool(now, kFirst, {1}, wal, /*exact=*/true);
  Run(600ms);
  EXPECT_THAT(a().alarms, Contains("spool_failed"));
  EXPECT_EQ(a().spools().at(0).state, spool::State::kInMemory);
  EXPECT_THAT(a().folder.files, IsEmpty());
  application->Receive();
  EXPECT_THAT(Read(2), ElementsAre("up 1", "one"));
  Release();

  a().folder.full = false;
  Run(5s);
  RestartWith(sim::SpoolFolder(a().folder));
  EXPECT_EQ(a().spools().at(0).unreleased.messages, 1u);
}

TEST_F(Spools, FailedWriteThatCouldNotBeRemovedSpoilsNoLaterOne) {
  const Bytes wal = Strand({"one", "two"});
  Lose();
  Reboot(0);
  a().folder.full = a().folder.unremovable = true;
  a().Spool(now, kFirst, {1}, wal, /*exact=*/true);
  Run(600ms);
  a().folder.full = a().folder.unremovable = false;
  Run(5s);
  ASSERT_EQ(a().spools().at(0).state, spool::State::kOnDisk);
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "two"));
  EXPECT_EQ(status, Status::kEndOfSpool);
}

// The mate's copy would mend it.
TEST_F(Spools, FailedWriteThatCouldNotBeRemovedLeavesNothingInTheOnlyCopy) {
  const Bytes wal = Strand({"one", "two"});
  Lose();
  machines_are_apart = true;
  const auto size_after_a_write = [&](bool fails_at_first) {
    Reboot(0);
    a().folder = {};
    a().folder.full = a().folder.unremovable = fails_at_first;
    a().Spool(now, kFirst, {1}, wal, /*exact=*/true);
    Run(600ms);
    a().folder.full = a().folder.unremovable = false;
    Run(5s);
    EXPECT_EQ(a().spools().at(0).state, spool::State::kOnDisk);
    return a().folder.files.at(spool::FileName(a().spools().at(0).id)).size();
  };
  EXPECT_EQ(size_after_a_write(true), size_after_a_write(false));
}

TEST_F(Spools, FailedReleaseThatCouldNotBeRemovedSpoilsNoLaterOne) {
  const Bytes wal = Strand({"one", "two", "three"});
  Lose();
  ComeBack(wal, /*exact=*/true);
  application->Receive();
  a().folder.full = a().folder.unremovable = true;
  EXPECT_THAT(Read(2), ElementsAre("up 1", "one"));
  Release();
  a().folder.full = a().folder.unremovable = false;
  EXPECT_THAT(Read(1), ElementsAre("two"));
  Release();
  RestartWith(sim::SpoolFolder(a().folder));
  EXPECT_EQ(a().spools().at(0).unreleased.messages, 1u);
}

TEST_F(Spools, ReleaseThatTheDiskHasFailedIsWrittenOnceItRecovers) {
  const Bytes wal = Strand({"one", "two"});
  Lose();
  ComeBack(wal, /*exact=*/true);
  const auto release_on_a_bad_disk = [&](size_t events) {
    application->Receive();
    Read(events);
    a().folder.full = a().folder.unremovable = true;
    Release();
    Run(2s);
    a().folder.full = a().folder.unremovable = false;
    Run(2s);
    RestartWith(sim::SpoolFolder(a().folder));
  };
  release_on_a_bad_disk(2);
  EXPECT_EQ(a().spools().at(0).unreleased.messages, 1u);
  release_on_a_bad_disk(SIZE_MAX);
  EXPECT_THAT(a().folder.files, IsEmpty());
}

TEST_F(Spools, DamageAnywhereRaisesAnAlarmIsToldAndCostsOneBlockAtMost) {
  const Bytes wal = Strand(Lines(5, std::string(70'000, 'x')));
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  sim::SpoolFolder sound = b().folder;
  DropParity(sound.files.begin()->second);
  const size_t size = sound.files.begin()->second.size();
  for (const size_t position : {size_t{0}, size_t{9}, size_t{40}, size / 2, size - 1, size}) {
    sim::SpoolFolder folder = sound;
    Bytes& file = folder.files.begin()->second;
    position < size ? void(file[position] ^= 1) : file.resize(size - 1000);
    RestartPrimaryWith(folder);
    EXPECT_THAT(b().alarms, ElementsAre("spool_damaged"));
    Succeed();
    EXPECT_THAT(application->Receive(), ElementsAre(::testing::EndsWith("' late damaged")));
    names.clear();
    Read();
    EXPECT_EQ(status, Status::kSpoolDamaged);
    EXPECT_GE(names.size(), 4u);
  }
}

// The later copy stems from a WAL that was put back, so only the earlier one had "forgotten".
TEST_F(Spools, DamageToAnEarlierCopyIsToldThoughTheLatestIsSound) {
  const Bytes resumed = Strand({"kept"});
  const Bytes earlier = Strand({"forgotten"});
  Lose();
  b().more_to_come = true;
  Run(frame::kRoleInterval);
  Reboot(0);
  a().Spool(now, kFirst, {2}, resumed, /*exact=*/false);
  b().Spool(now, kFirst, {1}, earlier, /*exact=*/false);
  FlipBitOf(b().folder, "forgotten");
  b().more_to_come = false;
  Run(600ms);
  FlipBitOf(a().folder, "forgotten");
  application->Receive();
  EXPECT_THAT(Read(), IsEmpty());  // It breaks off, to try the other machine's copy.
  Run(2s);
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "kept"));
  EXPECT_EQ(status, Status::kSpoolDamaged);
}

TEST_F(Spools, ProvisionalOneKeepsTheMarkOfTheWalThroughARestart) {
  const auto replica = std::make_shared<Replica>();
  replica->Replay(Strand({"one"}));
  spool::Copy copy{replica, &replica->mailboxes, &replica->associations, kFirst, {1}};
  copy.provisional = true;
  copy.wal_synced = {{1}, 7, 42};
  struct : EventLog {
    void Write(Severity, std::string_view, std::string_view) override {}
  } silence;
  spool::Shelf shelf(a().folder, silence);
  shelf.Execute(spool::Keep{{1}, {1}, {copy}});
  while (shelf.wants_step()) shelf.Step();
  RestartWith(sim::SpoolFolder(a().folder));
  const spool::WalReach mark = a().spools().at(0).wal_synced;
  EXPECT_EQ(std::tuple(mark.epoch.value, mark.wal, mark.position), std::tuple(1u, 7u, 42u));
}

TEST_F(Spools, DamagedOneIsSetAsideAndNotDeleted) {
  const Bytes wal = Strand({"one"});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  DropParity(b().folder.files.begin()->second);
  b().folder.files.begin()->second.back() ^= 1;
  application->Receive();
  EXPECT_THAT(Read(), IsEmpty());  // It breaks off, since another copy might have the rest.
  Run(600ms);
  application->Receive();
  Read();
  ASSERT_EQ(status, Status::kSpoolDamaged);
  Release();
  EXPECT_THAT(b().folder.files, ElementsAre(::testing::Key(::testing::EndsWith(".damaged"))));
  RestartPrimaryWith(b().folder);
  EXPECT_THAT(b().spools(), IsEmpty());
}

TEST_F(Spools, FileThatGoesMissingUnderItsReaderIsToldAsDamage) {
  const Bytes wal = Strand({"one"});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  application->Receive();
  b().folder.files.clear();
  EXPECT_THAT(Read(), IsEmpty());
  EXPECT_EQ(status, Status::kNoSpool);
  Run(2s);
  EXPECT_THAT(application->Receive(), Contains(::testing::EndsWith("damaged")));
  EXPECT_THAT(Read(), IsEmpty());
  EXPECT_EQ(status, Status::kSpoolDamaged);
  Release();
  EXPECT_THAT(b().spools(), IsEmpty());
}

TEST_F(Spools, ErrorThatPassesIsNoDamageWhileReadingOrAtTheStart) {
  const Bytes wal = Strand({"one"});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  application->Receive();
  b().folder.unreadable = true;
  EXPECT_THAT(Read(), IsEmpty());
  EXPECT_EQ(status, Status::kNoSpool);
  RestartPrimaryWith(b().folder);
  Run(3s);
  b().folder.unreadable = false;
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' exact late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one"));
  EXPECT_EQ(status, Status::kEndOfSpool);
}

TEST_F(Spools, ErrorThatLastsDoesNotHoldUpTheReaderForEver) {
  const Bytes wal = Strand({"one"});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  b().folder.unreadable = true;
  for (const Instant end = now + 70s; now < end && status != Status::kSpoolDamaged; Run(1s)) {
    application->Receive();
    Read();
  }
  EXPECT_EQ(status, Status::kSpoolDamaged);
}

TEST_F(Spools, OneThatCannotBeOpenedForOverAMinuteIsKeptAndIsWholeAfterARestart) {
  const Bytes wal = Strand({"one"});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  const auto files = b().folder.files;
  b().folder.unreadable = true;
  RestartPrimaryWith(b().folder);
  for (const Instant end = now + 70s; now < end; Run(1s)) application->Receive();
  ASSERT_TRUE(b().spools().at(0).damaged);
  EXPECT_EQ(b().folder.files, files);
  b().folder.unreadable = false;
  RestartPrimaryWith(b().folder);
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' exact late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "one"));
  EXPECT_EQ(status, Status::kEndOfSpool);
}

TEST_F(Spools, SecondCopyStaysUntilTheExactOneHasBeenRead) {
  Strand({"one", "two"});
  const Bytes wal = Strand(Lines(30, std::string(70'000, 'x')));
  Lose();
  std::string second;
  Together([&] {
    b().Spool(now, kFirst, {1}, wal, /*exact=*/false);
    second = b().folder.files.begin()->first;
    SpoolOnPrimary(wal, /*exact=*/true);
  });
  Succeed();
  application->Receive();
  ASSERT_TRUE(application->core.spool_is_last_state());
  Read(2);
  Release();
  sim::SpoolFolder folder = b().folder;
  std::erase_if(folder.files, [&](const auto& file) { return file.first != second; });
  RestartPrimaryWith(folder);
  application->Receive();
  EXPECT_THAT(Read(2), ElementsAre("up 1", "two"));
}

TEST_F(Spools, IsOpenedOnceThoughTwoEndpointsLeadToItsMachine) {
  const Bytes wal = Strand({"one"});
  Lose();
  b().Spool(now, kFirst, {1}, wal, /*exact=*/true);
  Kill(*application);
  application = &Start({.auto_commit = false});
  application->routes = {1, 1};
  Run(600ms);
  application->Receive();
  Run(600ms);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' late"));
  EXPECT_TRUE(application->core.spool_is_last_state());
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "unknown accepted"));
}

// No other copy has gone on without that commit.
TEST_F(Spools, LatestOneHasItsLastCheckpointAndNotTheMessagesThatThisCovers) {
  Strand({"one"});
  Run();
  application->Receive();
  application->Commit({}, "after one");
  Run();
  const Bytes copy = a().replica->log;
  Lose();
  Succeed();
  ComeBack(copy, /*exact=*/false);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "unknown accepted"));
}

TEST_F(Spools, LatestOneRepeatsNothingOfACommitThatOnlyItsSuccessorAccepted) {
  Strand({"one"});
  Run();
  application->Receive();
  a().gate_shut = true;
  const client::Ticket ticket = application->core.Commit({}, AsBytes("after one")).ticket;
  Run();
  const Bytes copy = a().replica->log;
  machines[0].silent = true;
  ASSERT_EQ(application->core.Acceptance(ticket), Status::kTimedOut);
  b().Serve(now, kFirst, {2}, copy);
  Run(300ms);
  ASSERT_EQ(application->core.Acceptance(ticket), Status::kOk);
  Lose();
  Succeed();
  ComeBack(copy, /*exact=*/false);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "unknown accepted"));
}

TEST_F(Spools, OneThatTheOperatorRemovesIsNoLongerOffered) {
  const Bytes wal = Strand({"one"});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  const SpoolDigest edition = spool::ReadIndex(b().folder, b().spools().at(0).id).Edition();
  b().folder.files = {{spool::RemovalName(edition), {}}};
  Run(3s);
  EXPECT_THAT(b().spools(), IsEmpty());
  EXPECT_THAT(b().folder.files, IsEmpty());
}

TEST_F(Spools, AnotherApplicationIsNotOfferedIt) {
  const Bytes wal = Strand({"one"});
  Lose();
  Application& other = StartOwner({.application = "other"});
  ComeBack(wal, /*exact=*/true);
  EXPECT_THAT(other.Receive(), IsEmpty());
}

TEST(NameSet, JoinsRangesInAnyOrderAndKnowsItsHoles) {
  client::NameSet set;
  for (const uint64_t first : {20, 10, 40, 30}) set.Add({1, 2, 3, first}, first + (first == 30 ? 8 : 9));
  for (uint64_t tsn = 0; tsn < 60; ++tsn) EXPECT_EQ(set.Contains({1, 2, 3, tsn}), tsn >= 10 && tsn < 50 && tsn != 39);
  EXPECT_FALSE(set.Contains({2, 2, 3, 10}));
}

}  // namespace
}  // namespace hitless::mailbox::testing
