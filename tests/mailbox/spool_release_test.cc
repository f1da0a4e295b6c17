// A release is a fact in the log, and a spool belongs to both machines.
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

class SpoolReleases : public Spools {
 protected:
  // Both machines have the spool, and the owner has read "one" of it.
  SpoolReleases() : wal(Strand({"one", "two", "three"})) {
    Lose();
    ComeBack(wal, /*exact=*/false);
    application->Receive();
    EXPECT_THAT(Read(2), ElementsAre("up 1", "one"));
  }

  Lines ReadAsSuccessor() {
    Succeed();
    application->Receive();
    return Read();
  }

  Bytes wal;
};

TEST_F(SpoolReleases, HoldsThoughEveryCursorIsLost) {
  Release();
  Reboot(0);  // with an empty disk
  sim::SpoolFolder folder = b().folder;
  ASSERT_EQ(std::erase_if(folder.files, [](const auto& file) { return file.first.ends_with(".cursor"); }), 1);
  RestartPrimaryWith(folder);
  EXPECT_THAT(ReadAsSuccessor(), ElementsAre("up 1", "two", "three", "unknown accepted"));
}

TEST_F(SpoolReleases, HoldsForACopyThatTurnsUpAfterTheFirstHasBeenRemoved) {
  Read();
  Release();
  ASSERT_THAT(b().folder.files, IsEmpty());
  Succeed();
  ComeBack(wal, /*exact=*/false);
  EXPECT_THAT(application->Receive(), IsEmpty());
}

TEST_F(SpoolReleases, MachineThatWasAwayRemovesItsCopyUnread) {
  machines[0].silent = true;
  Read();
  Release();
  Succeed();
  machines[0].silent = false;
  Run(600ms);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_THAT(a().folder.files, IsEmpty());
}

TEST_F(SpoolReleases, IsPassedOnWhenItsOwnLineageEnds) {
  Release();
  const Bytes second = b().replica->log;
  const sim::SpoolFolder unreleased = WithoutCursors(b().folder);
  Reboot(0);
  Reboot(1);
  a().Serve(now, kThird, kThird.first_epoch);
  b().folder = unreleased;
  b().Spool(now, kSecond, kSecond.first_epoch, second, /*exact=*/false);
  EXPECT_THAT(ReadAsSuccessor(), ElementsAre("up 1", "two", "three", "unknown accepted"));
  Release();
  Run(600ms);
  EXPECT_THAT(application->Receive(), IsEmpty()) << "a spool of nothing but releases is not announced";
  EXPECT_THAT(a().folder.files, IsEmpty());
  EXPECT_THAT(b().folder.files, IsEmpty());
}

// The application has been told that it failed, and has taken the batch back.
TEST_F(SpoolReleases, OneThatOnlyADeposedPrimaryHadIsNeitherActedOnNorPassedOn) {
  Read();
  b().gate_shut = true;
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  Run(kForRelease);
  ASSERT_EQ(b().replica->mailboxes.releases().last(), 1u);
  EXPECT_THAT(b().spools(), SizeIs(1));
  const Bytes deposed = b().replica->log;
  application->silent = true;
  TakeBack();
  StartOwner();
  Run(600ms);
  application->silent = false;
  Run(600ms);
  ASSERT_EQ(application->core.SpoolRelease(), Status::kNoSpool);

  while (&applications.back() != application) Kill(applications.back());
  const sim::SpoolFolder folder = a().folder;
  Reboot(0);
  a().folder = folder;
  a().Serve(now, kThird, kThird.first_epoch);
  a().Spool(now, kSecond, kSecond.first_epoch, deposed, /*exact=*/false);
  EXPECT_THAT(ReadAsSuccessor(), Contains("one"));
}

TEST_F(SpoolReleases, OneThatATakeoverCutsOffAtAnyStepTakesEffectOnce) {
  for (int steps = 0; steps < 3; ++steps) {
    ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
    Run(steps * 2ms);
    RestartPrimaryWith(b().folder);
    EXPECT_EQ(application->core.SpoolRelease(), Status::kOk) << steps;
    EXPECT_EQ(b().replica->mailboxes.releases().settled(), steps + 1u);
    Read(1);
  }
  EXPECT_THAT(ReadAsSuccessor(), ElementsAre("up 1", "unknown accepted"));
}

// Its answer was lost with the primary, and a twin has the mailbox by the time that it asks the next.
TEST_F(SpoolReleases, DeposedOwnerLearnsFromTheNextPrimaryThatItHolds) {
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  Run(1ms);
  Application* const paused = std::exchange(application, nullptr);
  paused->silent = true;
  Run();
  TakeBack();
  application = &StartOwner({.auto_commit = false});
  Run(600ms);
  ASSERT_EQ(paused->core.SpoolRelease(), Status::kTimedOut);
  paused->silent = false;
  Run(600ms);
  EXPECT_EQ(paused->core.SpoolRelease(), Status::kOk);
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "two", "three")) << "the other has had its send back";
}

TEST_F(SpoolReleases, LaterOneFailsAtADepositionThoughAnEarlierOneHolds) {
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  Run(1ms);
  Application* const paused = std::exchange(application, nullptr);
  paused->silent = true;
  application = &StartOwner({.auto_commit = false});
  std::vector<client::Event> events;
  ASSERT_EQ(paused->core.ReadSpool(events, 1), Status::kOk);
  ASSERT_EQ(paused->core.ReleaseSpool(), Status::kOk);
  paused->silent = false;
  Run(600ms);
  EXPECT_EQ(paused->core.SpoolRelease(), Status::kNoSpool);
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "two", "three"));  // The paused one has had its send back.
}

TEST_F(SpoolReleases, FailsAtOnceBesideAMateThatCouldNotReadItsFacts) {
  b().has_old_mate = true;
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  Run(kForRelease);
  EXPECT_EQ(b().replica->mailboxes.releases().last(), 0u);
  EXPECT_EQ(application->core.SpoolRelease(), Status::kNoSpool);
  b().has_old_mate = false;
  Run(kForRelease);
  application->Receive();
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "two", "three"));
}

TEST_F(SpoolReleases, OperatorsRemovalOnOneMachineReachesTheOther) {
  const spool::SpoolId spool = a().spools().at(0).id;
  a().folder.files[spool::RemovalName(spool::ReadIndex(a().folder, spool).Edition())];
  ASSERT_EQ(spool::RemoveFiles(a().folder, spool, *PermitRemoval(proof::OwnersWord{true})), std::nullopt);
  Run(3s);
  EXPECT_THAT(a().folder.files, IsEmpty());
  EXPECT_THAT(b().folder.files, IsEmpty());
}

class SpoolCopies : public Spools {
 protected:
  SpoolCopies() : wal(Strand({Text('x'), Text('y'), Text('z')})) { Lose(); }

  static std::string Text(char letter) { return std::string(70'000, letter); }
  static sim::SpoolFolder Damaged(sim::SpoolFolder folder, char letter) {
    FlipBitOf(folder, Text(letter));
    return folder;
  }

  Bytes wal;
};

TEST_F(SpoolCopies, OutlastTheMachineThatWroteTheSpool) {
  ComeBack(wal, /*exact=*/true);
  Reboot(0);
  Run(600ms);
  EXPECT_EQ(a().folder.files, b().folder.files);
  application->Receive();
  EXPECT_THAT(Read(), SizeIs(4));
}

TEST_F(SpoolCopies, PrimaryWhoseDiskIsFullServesTheStandbysSpoolFromMemory) {
  b().folder.full = true;
  ComeBack(wal, /*exact=*/true);
  EXPECT_EQ(b().spools().at(0).state, spool::State::kInMemory);
  application->Receive();
  EXPECT_THAT(Read(), SizeIs(4));
}

class LargeSpoolCopy : public Spools {
 protected:
  LargeSpoolCopy() : wal_(Strand(Lines(kMessages, std::string(500'000, 'x')))) { Lose(); }

  size_t FetchAndRead() {
    ComeBack(wal_, /*exact=*/true);
    application->Receive();
    Read();
    return names.size();
  }

  static constexpr size_t kMessages = 24;
  Bytes wal_;
};

TEST_F(LargeSpoolCopy, GoesToTheDiskAsItArrives) {
  EXPECT_EQ(FetchAndRead(), kMessages);
  EXPECT_LT(b().most_fetched_in_memory, 5 * kMiB);
  RestartPrimaryWith(b().folder);
  EXPECT_EQ(b().spools().at(0).unreleased.messages, kMessages);
  EXPECT_THAT(b().alarms, IsEmpty());
}

TEST_F(LargeSpoolCopy, IsFetchedAnewIntoMemoryIfTheDiskFillsMeanwhile) {
  b().folder.capacity = 8 * kMiB;
  EXPECT_EQ(FetchAndRead(), kMessages);
  EXPECT_THAT(b().folder.files, IsEmpty());
}

TEST_F(SpoolCopies, NeedNotLeaveTheWalWhatItHasTakenAlready) {
  b().wal_room = b().folder.room_of_wal = 8 * kMiB;
  b().folder.capacity = kMiB;
  Run();
  SpoolOnPrimary(wal, /*exact=*/true);
  EXPECT_EQ(b().spools().at(0).state, spool::State::kOnDisk);
}

TEST_F(SpoolCopies, SpoolThatWouldTakeTheWalsRoomIsReadFromMemory) {
  b().wal_room = kMiB;
  b().folder.capacity = kMiB + 100'000;
  Run();
  SpoolOnPrimary(wal, /*exact=*/true);
  EXPECT_THAT(b().folder.files, IsEmpty());
  EXPECT_THAT(b().alarms, Contains("spool_failed"));
  application->Receive();
  EXPECT_THAT(Read(), SizeIs(4));
}

TEST_F(SpoolCopies, TwoDamagedOnesMakeASoundOne) {
  ComeBack(wal, /*exact=*/true);
  const sim::SpoolFolder sound = a().folder;
  machines[0].silent = true;
  RestartPrimaryWith(Damaged(sound, 'x'));
  RestartWith(Damaged(sound, 'z'));
  Run(2s);
  const auto& [name, file] = *sound.files.begin();
  EXPECT_EQ(a().folder.files[name], file);
  EXPECT_EQ(b().folder.files[name], file);
  Succeed();
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' late"));
  EXPECT_THAT(Read(), SizeIs(5));
  Release();
  Run(2s);
  EXPECT_THAT(b().spools(), IsEmpty());
}

TEST_F(SpoolCopies, DamageThatAReadingFindsIsMendedBeforeLaterMessagesAreGiven) {
  ComeBack(wal, /*exact=*/true);
  Run(2s);
  Succeed();
  FlipBitOf(b().folder, Text('y'));
  application->Receive();
  EXPECT_THAT(Read(), ::testing::Not(Contains(Text('z'))));
  EXPECT_EQ(status, client::Status::kNoSpool);
  Run(2s);
  application->Receive();
  const Lines all = Read();
  EXPECT_EQ(status, client::Status::kEndOfSpool);
  EXPECT_TRUE(all == (Lines{"up 1", Text('x'), Text('y'), Text('z'), "unknown accepted"}));
}

TEST_F(SpoolCopies, ReleaseOfADamagedOneLeavesTheSoundOneToTheOperator) {
  ComeBack(wal, /*exact=*/true);
  machines[0].silent = true;
  RestartPrimaryWith(Damaged(b().folder, 'y'));
  Succeed();
  application->Receive();
  ASSERT_THAT(Read(), ::testing::Not(Contains(Text('y'))));
  Release();
  machines[0].silent = false;
  Succeed();
  EXPECT_THAT(application->Receive(), IsEmpty());
  ASSERT_THAT(b().spools(), SizeIs(1));
  EXPECT_TRUE(b().spools().front().is_late && !b().spools().front().damaged);
}

TEST_F(SpoolCopies, NothingIsOfferedBesideAMateThatCouldNotReadReleases) {
  b().has_old_mate = true;
  SpoolOnPrimary(wal, /*exact=*/true);
  EXPECT_THAT(application->Receive(), IsEmpty());
  b().has_old_mate = false;
  Run(100ms);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' exact"));
}

TEST_F(SpoolCopies, OlderOneGivesWhatTheExactOneTurnsOutToLack) {
  sim::SpoolFolder older;
  Together([&] {
    b().Spool(now, kFirst, {1}, wal, /*exact=*/false);
    older = b().folder;
    SpoolOnPrimary(wal, /*exact=*/true);
  });
  Succeed();
  application->Receive();
  FlipBitOf(b().folder, Text('y'));
  for (const auto& [name, file] : older.files) b().folder.files[name] = file;
  EXPECT_THAT(Read(), IsEmpty());
  Run(600ms);
  application->Receive();
  EXPECT_EQ(std::ranges::count(Read(), Text('y')), 1);
}

// Only one of two machines recorded a release, and named how far that went in the other's spool.
TEST_F(SpoolCopies, CursorOfVersion1HoldsForItsCompanion) {
  b().more_to_come = true;
  SpoolOnPrimary(wal, /*exact=*/false);
  ComeBack(wal, /*exact=*/false);
  spool::Index index = spool::ReadIndex(b().folder, b().spools().at(0).id);
  index.cursor = {.before = {.block = 3}, .companions = {{b().spools().at(1).id, {.block = 3}}}};
  ASSERT_EQ(spool::WriteCursor(b().folder, index), std::nullopt);
  RestartPrimaryWith(b().folder);
  application->Receive();
  EXPECT_TRUE(Read() == (Lines{"up 1", Text('z')}));
}

TEST_F(SpoolCopies, SparesProvisionalOneGoesOnlyForWholeLaterCopiesOfItsOwnBranch) {
  struct : EventLog {
    void Write(Severity, std::string_view, std::string_view) override {}
  } silence;
  const auto stays_beside = [&](std::optional<spool::View::WholeCopies> whole_copies) {
    const auto replica = std::make_shared<Replica>();
    replica->Replay(wal);
    spool::Copy copy{replica, &replica->mailboxes, &replica->associations, kFirst, {2}};
    copy.provisional = true;
    std::array<sim::SpoolFolder, 2> folders;
    spool::Shelf spare(folders[0], silence);
    spool::Shelf primary(folders[1], silence);
    for (spool::Shelf* shelf : {&spare, &primary}) shelf->Execute(spool::Inspect{});
    primary.Execute(spool::View{spool::Standing::kPrimary, kFirst, whole_copies});
    spare.Execute(spool::Keep{{1}, {1}, {copy}});
    spare.Step();
    spare.Execute(spool::View{.calls = true});
    primary.Execute(spool::Call{{}, spare.TakeReport().call.value()});
    spare.Execute(spool::Reply{primary.TakeReport().replies.at(0).bytes});
    return !spare.TakeReport().spools.empty();
  };
  EXPECT_TRUE(stays_beside(std::nullopt));
  EXPECT_TRUE(stays_beside({{.epoch = {1}}}));
  EXPECT_TRUE(stays_beside({{.epoch = {3}, .branch = 7}}));
  EXPECT_FALSE(stays_beside({{.epoch = {3}}}));
}

// A node inspects only a shelf that asks for it, and a copy under way holds up every other.
TEST_F(SpoolCopies, OneWhoseMachineFallsSilentIsGivenUpThoughThePrimaryHasNoFile) {
  struct : EventLog {
    void Write(Severity, std::string_view, std::string_view) override {}
  } silence;
  sim::SpoolFolder folder;
  spool::Shelf primary(folder, silence);
  primary.Execute(spool::Inspect{});
  primary.Execute(spool::View{.standing = spool::Standing::kPrimary, .living = kSecond, .memory = kMiB});
  spool::Call call;
  AppendRecord(call.message, spool::exchange::Message{.spools = {{{.application = "app", .lineage = kFirst}}}});
  primary.Execute(call);
  ASSERT_TRUE(primary.TakeReport().has_files);
  for (int seconds = 0; seconds < 10 && primary.TakeReport().has_files; ++seconds) primary.Execute(spool::Inspect{});
  EXPECT_FALSE(primary.TakeReport().has_files);
}

// The standby's copy has a commit that the WAL, which was put back and resumed, has forgotten with its message.
TEST_F(Spools, ForkedHistoriesGiveEachCopysCheckpoint) {
  Bytes resumed = a().replica->log;
  Strand({"forgotten"});
  Run();
  application->Receive();
  application->Commit({}, "after forgotten");
  Run(2 * frame::kRoleInterval);
  const Bytes standbys = a().replica->log;
  AppendRecord(resumed, sctp::Fact{sctp::Founded{.next_id = id + 1000, .first_since_wal = id + 1000}});
  Lose();
  Succeed();
  b().more_to_come = true;
  ComeBack(standbys, /*exact=*/false);
  b().Spool(now, kFirst, {2}, resumed, /*exact=*/false);
  b().more_to_come = false;
  Run(600ms);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after forgotten' late"));
  EXPECT_THAT(Read(), IsEmpty());
  Release();
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'state' late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "unknown accepted"));
  Release();
  EXPECT_THAT(b().folder.files, IsEmpty());
}

TEST(ReleasedNames, JoinRangesInAnyOrderAndKnowTheirHoles) {
  ReleasedNames some;
  ReleasedNames others;
  for (const uint64_t first : {20, 40}) some.AddMessage(7, {{first}, {first + 9}});
  for (const uint64_t first : {30, 10}) others.AddMessage(7, {{first}, {first + (first == 30 ? 8 : 9)}});
  others.AddMessage(8, {{0}, {0}});
  some.AddAll(others);
  EXPECT_THAT(some.messages, SizeIs(3));
  EXPECT_TRUE(some.IsWellFormed());
  for (uint64_t tsn = 0; tsn < 60; ++tsn) EXPECT_EQ(some.HasMessage(7, {tsn}), tsn >= 10 && tsn < 50 && tsn != 39);
  EXPECT_FALSE(some.HasMessage(6, {10}));
}

TEST_F(Spools, ReaderThatReleasesEachBatchIsToldOfDamageAtTheEnd) {
  const Bytes wal = Strand({std::string(70'000, 'x'), std::string(70'000, 'y'), std::string(70'000, 'z')});
  Lose();
  SpoolOnPrimary(wal, /*exact=*/true);
  Succeed();
  ASSERT_THAT(application->Receive(), ElementsAre("spooled 'state' late"));
  FlipBitOf(b().folder, "yyyyyyyy");
  while (!Read(1).empty()) Release();
  ASSERT_EQ(status, Status::kNoSpool);  // It breaks off, since another copy might have the rest.
  Run(600ms);
  ASSERT_THAT(application->Receive(), ElementsAre("spooled 'state' late damaged"));
  while (!Read(1).empty()) Release();
  EXPECT_EQ(status, Status::kSpoolDamaged);
  EXPECT_THAT(names, SizeIs(2));
  Release();
  EXPECT_THAT(b().spools(), IsEmpty());
}

}  // namespace
}  // namespace hitless::mailbox::testing
