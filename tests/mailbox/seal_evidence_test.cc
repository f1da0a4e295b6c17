// What the seal goes by once copies have been dropped, removed or released.
#include "seal_fixture.h"
#include "spool/traces.h"

namespace hitless::mailbox::testing {
namespace {

struct Unheard : EventLog {
  void Write(Severity, std::string_view, std::string_view) override {}
};

class SealsEvidence : public Sealing {
 protected:
  // What is left on an idle machine once the pair has told it to drop its copy.
  static sim::SpoolFolder AfterDropping(const Bytes& log, uint64_t index) {
    const auto replica = std::make_shared<Replica>();
    replica->Replay(log);
    replica->mailboxes.StampCommits(index);
    spool::Copy copy{replica, &replica->mailboxes, &replica->associations, kFirst, {1}};
    copy.provisional = true;
    copy.maker = {kA};
    copy.revealed = {{1}, index};
    Unheard unheard;
    std::array<sim::SpoolFolder, 2> folders;
    spool::Shelf idle(folders[0], unheard), primary(folders[1], unheard);
    primary.Execute(spool::View{spool::Standing::kPrimary, kFirst, {{.epoch = {3}}}});
    primary.Execute(spool::Inspect{});
    idle.Execute(spool::View{.calls = true});
    idle.Execute(spool::Keep{{1}, {1}, {copy}});
    for (int second = 0; second < 3; ++second) {
      idle.Execute(spool::Inspect{});
      idle.Step();
      primary.Execute(spool::Call{{}, idle.TakeReport().call.value()});
      idle.Execute(spool::Reply{primary.TakeReport().replies.at(0).bytes});
    }
    return folders[0];
  }
  // As `hitless spool remove` does.
  void Remove(SpoolId spool) {
    b().folder.files[spool::RemovalName(spool::ReadIndex(b().folder, spool).Edition())];
    b().folder.files.erase(spool::FileName(spool));
    Run(3s);
  }
  SpoolId SpoolOf(const std::string& name) {
    const std::vector<spool::Status> spools = b().spools();
    return std::ranges::find(spools, name, &spool::Status::application)->id;
  }
  // A second application, which never reads its spool.
  Bytes WithOther(Bytes log) {
    AppendRecord(log, PositionRestated{"other", a().replica->mailboxes.PositionOf("app")});
    return log;
  }
  Bytes Partial() {
    Bytes log;
    AppendRecord(log, PositionRestated{"app", latest_position});
    return Named(log, {kA, kB});
  }

  const Position latest_position = a().replica->mailboxes.PositionOf("app");
};

TEST_F(SealsEvidence, MachineThatHasDroppedItsCopyStillLeadsToThoseThatWentOn) {
  const sim::SpoolFolder idle = AfterDropping(Named(latest, {kA, kSpare}), 20);
  ASSERT_THAT(idle.files, SizeIs(1));
  const Bytes& file = idle.files.begin()->second;
  EXPECT_EQ(std::string(file.begin(), file.end()).find("two"), std::string::npos);
  b().roll = Roll();
  SpoolHere(stale, 10);
  RestartWith(idle);
  Run(2s);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_THAT(b().awaited(), ElementsAre(kSpare));

  GiveUp(kSpare);
  EXPECT_THAT(application->Receive(), ElementsAre(::testing::EndsWith("damaged"))) << "the lineage had got further";
  Read();
  Release();
  Run(2s);
  EXPECT_EQ(CountFiles(), 0U);
}

TEST_F(SealsEvidence, TraceOfAnOlderCopyChangesNothing) {
  const sim::SpoolFolder idle = AfterDropping(Named(stale, {kA, kSpare}), 10);
  b().roll = Roll();
  SpoolHere(Named(latest, {kB}), 20);
  RestartWith(idle);
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
}

// The arbiter was restored. `a` has gone on with a spare, which only its own disk could say.
class RestoredArbiter : public SealsEvidence {
 protected:
  RestoredArbiter() {
    b().roll = Roll();
    b().has_spares = true;
    b().spooled_maker = {kB};
    SpoolHere(stale, 10);
  }
};

TEST_F(RestoredArbiter, KeeperWithAnEmptyDiskMayHavePassedTheLineageToAnySpare) {
  RestartWith({});
  Run(2s);
  EXPECT_THAT(application->Receive(), IsEmpty()) << "the stale copy is offered";
  EXPECT_THAT(b().awaited(), ElementsAre(kUnknownSpare));

  b().spooled_maker = {kSpare};
  SpoolHere(Named(latest, {kA, kSpare}), 20);
  GiveUp(kSpare);  // as if it had handed that copy in
  GiveUp(kUnknownSpare);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "two", "unknown accepted"));
}

TEST_F(RestoredArbiter, KeeperThatIsGivenUpMayHaveToo) {
  EXPECT_THAT(b().awaited(), ElementsAre(kA));
  GiveUp(kA);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_THAT(b().awaited(), ElementsAre(kUnknownSpare));
}

TEST_F(RestoredArbiter, KeepersThatAllHaveTheirCopiesNeedNoOperator) {
  ReturnWith(latest, 20);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
}

TEST_F(RestoredArbiter, NorDoesOneThatHasOnlyItsTrace) {
  RestartWith(AfterDropping(stale, 5));
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre(::testing::StartsWith("spooled")));
}

TEST_F(RestoredArbiter, NorDoesAnEmptyDiskThatTheRecordKnowsOf) {
  SetRoll({.lineage = kFirst, .last = {kA, kB}});
  RestartWith({});
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre(::testing::StartsWith("spooled")));
}

// The record is from before `a` went on with a spare, and has its old identity.
// Fails with: the stale copy is offered
TEST_F(RestoredArbiter, KnownBugUnderItsOldIdentityHidesNoSpareBehindAnEmptyDisk) {
  SetRoll({.lineage = kFirst, .last = {kA, kB}});
  RestartWith({});
  Run(2s);
  EXPECT_THAT(application->Receive(), IsEmpty()) << "the stale copy is offered";
}

// `a` had gone on to index 20 within a second of the position that the record has, and its disk is lost.
// Fails with: the loss is not told
TEST_F(SealsEvidence, KnownBugSpoolThatLacksTheLastSecondIsCalledDamaged) {
  SetRoll({.lineage = kFirst, .reached = {{1}, 10}, .last = {kA}, .earlier = {kB}});
  SpoolHere(stale, 10);
  RestartWith({});
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre(::testing::EndsWith("damaged"))) << "the loss is not told";
}

// The standby's disk had the last batch alone, and was not mounted when its machine handed in.
TEST_F(SealsEvidence, LaterCopyOfAMachineWhoseDiskCountedIsKept) {
  SetRoll({.lineage = kFirst, .last = {kA, kB}});
  SpoolHere(stale, 10);
  Reboot(0);
  Run(2s);
  application->Receive();
  Read();
  Release();
  Run(2s);
  Reboot(0);
  a().spooled_revealed = {{1}, 10};
  a().spooled_index = 11;
  a().Spool(now, kFirst, {1}, Named(latest, {kA, kB}), /*exact=*/false);
  Run(3s);
  ASSERT_THAT(b().spools(), SizeIs(1));
  EXPECT_TRUE(b().spools().front().is_late);
}

TEST_F(SealsEvidence, StaleCopyGoesOnceItsApplicationHasReadTheLatestWhateverOthersDo) {
  SetRoll({.lineage = kFirst, .reached = {{1}, 15}, .last = {kB}, .earlier = {kA}});
  const Bytes with_other = WithOther(Named(latest, {kB}));
  SpoolHere(with_other, 20);
  application->Receive();
  Read();
  Release();
  ReturnWith(stale, 10);
  for (Gateway* const gateway : {&a(), &b()}) {
    ASSERT_THAT(gateway->spools(), SizeIs(1));
    EXPECT_EQ(gateway->spools().front().application, "other");
  }
}

TEST_F(SealsEvidence, RemovalOutlastsItsLineage) {
  constexpr Lineage kLast{.cluster_id = 1, .first_epoch = {9}};
  SetRoll({.lineage = kFirst, .last = {kB}});
  SpoolHere(WithOther(Named(latest, {kB})), 20);
  Remove(SpoolOf("app"));

  const Bytes second = Named(b().replica->log, {kB});
  sim::SpoolFolder folder = b().folder;
  Reboot(1);
  b().folder = std::move(folder);
  b().roll = Roll({{.lineage = kFirst, .last = {kB}}, {.lineage = kSecond, .last = {kB}}});
  b().Serve(now, kLast, kLast.first_epoch);
  b().spooled_index = 5;
  b().Spool(now, kSecond, kSecond.first_epoch, second, /*exact=*/false);
  Succeed();
  Run(2s);
  EXPECT_THAT(application->Receive(), IsEmpty());
}

TEST_F(SealsEvidence, PartialCopyIsNotDamagedByTheRemovalOfTheWholeOne) {
  SetRoll({.lineage = kFirst, .last = {kA, kB}});
  SpoolHere(stale, 10);
  SpoolHere(Named(latest, {kA, kB}), 20);
  const SpoolId whole = std::ranges::max(b().spools(), {}, [&](const spool::Status& each) {
                          return spool::ReadIndex(b().folder, each.id).stamp();
                        }).id;
  b().spooled_revealed = {{1}, 20};
  SpoolHere(Partial(), 30, /*is_partial=*/true);
  Reboot(0);
  Run(2s);
  Remove(whole);
  Succeed();
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), IsEmpty()) << "the stale copy does not step in";
  Release();
  Run(2s);
  EXPECT_EQ(CountFiles(), 0U);
}

// Both WALs were filling. The first partial copy does not reach back to the whole one, and the second does.
TEST_F(SealsEvidence, GapThatAnyCopyClosesIsNoDamage) {
  SetRoll({.lineage = kFirst, .last = {kA, kB}});
  SpoolHere(Named(latest, {kA, kB}), 20);
  for (const auto& [revealed, index] : {std::pair<uint64_t, uint64_t>{25, 30}, {20, 40}}) {
    b().spooled_revealed = {{1}, revealed};
    SpoolHere(Partial(), index, /*is_partial=*/true);
  }
  Reboot(0);
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
}

TEST_F(SealsEvidence, FragmentsOutlastTheirSpoolIfAMachineWasGivenUp) {
  const sctp::Tsn ahead = a().replica->associations.table().Find(id)->inbound.received.cumulative() + 9;
  AppendRecord(stale, sctp::Fact{sctp::ChunkHeld{id, ahead, {.payload = Payload(AsBytes("half")), .beginning = true}}});
  SpoolHere(stale, 10);
  GiveUp(kA);
  application->Receive();
  Read();
  Release();
  RestartPrimaryKeepingRoll(b().folder);
  EXPECT_THAT(b().spools(), IsEmpty());
  ASSERT_THAT(b().folder.files, SizeIs(1));
  const spool::Index kept = spool::ReadIndex(b().folder, spool::IdOfFile(b().folder.files.begin()->first).value());
  ASSERT_THAT(kept.blocks, SizeIs(1));
  EXPECT_EQ(kept.blocks.begin()->second.fragments.value().tsns.first, ahead);
}

TEST_F(SealsEvidence, CommitsOfAPartialCopyHoldHoweverManyRangesNameThem) {
  SetRoll({.lineage = kFirst, .last = {kA, kB}});
  SpoolHere(Named(latest, {kA, kB}), 20);
  ReleasedNames names;
  names.AddMessage(id.value, {{1}, {uint64_t{1} << 40}});
  for (uint64_t other = 1; other <= 400'000; ++other) names.AddMessage(id.value + other, {{1}, {1}});
  b().spooled_commits.Add({{1}, 20}, "app", names);
  b().spooled_commits.OnRevealed(b().spooled_revealed = {{1}, 20});
  SpoolHere(Partial(), 30, /*is_partial=*/true);
  Reboot(0);
  Run(10s);
  ASSERT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "unknown accepted"));
}

class HandedInAndGone : public SealsEvidence {
 protected:
  HandedInAndGone() {
    SetRoll({.lineage = kFirst, .last = {kA, kSpare}});
    ReturnWith(Named(latest, {kA, kSpare}), 20);
    machines[0].silent = true;
  }
};

TEST_F(HandedInAndGone, IsNotWaitedForAgainByTheNextPrimary) {
  RestartPrimaryKeepingRoll(b().folder);
  EXPECT_THAT(b().awaited(), ElementsAre(kSpare));
}

TEST_F(HandedInAndGone, IsWaitedForByAPrimaryThatLacksItsFile) {
  RestartPrimaryKeepingRoll({});
  EXPECT_THAT(b().awaited(), Contains(kA));
}

// As `hitless spool remove` leaves it where no primary answers.
TEST_F(SealsEvidence, EmptyCopyOfARemovedSpoolStillSupersedesTheOlderOnes) {
  b().roll = Roll();
  SpoolHere(Named(latest, {kB}), 20);
  auto [id, file] = spool::EmptyCopyOf(spool::ReadIndex(b().folder, SpoolOf("app")));
  b().folder.files = {{spool::FileName(id), std::move(file)}};
  Run(2s);
  ReturnWith(stale, 10);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_EQ(CountFiles(), 0U);
}

// So the removal of the later copy destroys no message but those that the operator has meant.
TEST_F(SealsEvidence, OlderCopyHasNothingThatTheLaterLacksButWhatWasCommitted) {
  const auto messages_of = [&](const Bytes& log, uint64_t index) {
    b().spooled_index = index;
    b().folder.files.clear();
    b().Spool(now, kFirst, {1}, log, /*exact=*/false);
    const SpoolId spool = spool::IdOfFile(b().folder.files.begin()->first).value();
    Lines texts;
    for (const auto& [number, entry] : spool::ReadIndex(b().folder, spool).blocks) {
      const SpoolBlock block = spool::ReadBlock(b().folder, spool, entry.offset).value();
      for (const SpooledMessage& each : block.messages) texts.push_back(Text(each.message.payload.Flat().view()));
    }
    return texts;
  };
  const Lines committed = {"one"};
  Lines removed_or_committed = messages_of(Strand({"three"}), 30);
  removed_or_committed.insert(removed_or_committed.end(), committed.begin(), committed.end());
  for (const auto& [older, index] : {std::pair(stale, 10), {latest, 20}})
    EXPECT_THAT(messages_of(older, index),
                ::testing::AllOf(::testing::Not(IsEmpty()), ::testing::IsSubsetOf(removed_or_committed)));
}

TEST_F(SealsEvidence, EmptyCopyOfARemovedSpoolTakesNoLaterOne) {
  b().roll = Roll();
  SpoolHere(stale, 10);
  auto [id, file] = spool::EmptyCopyOf(spool::ReadIndex(b().folder, SpoolOf("app")));
  b().folder.files = {{spool::FileName(id), std::move(file)}};
  Run(2s);
  ReturnWith(latest, 20);
  application->Receive();
  EXPECT_THAT(Read(), Contains("two"));
}

}  // namespace
}  // namespace hitless::mailbox::testing
