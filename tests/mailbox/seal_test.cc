// When an ended lineage's spools are offered, and which of them.
#include "seal_fixture.h"
#include "spool/notices.h"

namespace hitless::mailbox::testing {
namespace {

using ::testing::EndsWith;

TEST_F(Sealing, StaleCopyWaitsForTheLastPrimaryHoweverLong) {
  SpoolHere(stale, 10);
  now += 24h;
  Run(3s);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_THAT(b().awaited(), ElementsAre(kA));
}

TEST_F(Sealing, OnlyTheLatestCopyIsReadAndItsLastCommitHolds) {
  SpoolHere(stale, 10);
  ReturnWith(latest, 20);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), ElementsAre("up 1", "two", "unknown accepted"));
  Release();
  Run(2s);
  EXPECT_EQ(CountFiles(), 0U);
}

TEST_F(Sealing, EmptyLatestCopyLeavesNothingToRead) {
  Replica nothing_left;
  nothing_left.Record(sctp::Founded{.next_id = {1}});
  nothing_left.Record(Claimed{"app", {7}});
  SpoolHere(stale, 10);
  ReturnWith(Named(nothing_left.log, {kA}), 20);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_EQ(CountFiles(), 0U);
}

TEST_F(Sealing, LonePrimarysCopyWaitsForNoStaleMateEvenWithAHole) {
  a().replica->ArriveBehindHole(id, "held");
  SetRoll({.lineage = kFirst, .reached = {{1}, 15}, .last = {kB}, .earlier = {kA}});
  SpoolHere(Named(a().replica->log, {kB}), 20);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), Contains("held"));
}

TEST_F(Sealing, StaleCopyThatReturnsAfterTheReleaseIsRemovedUnread) {
  SetRoll({.lineage = kFirst, .reached = {{1}, 15}, .last = {kB}, .earlier = {kA}});
  SpoolHere(Named(latest, {kB}), 20);
  application->Receive();
  Read();
  Release();
  Run(2s);
  EXPECT_THAT(b().replica->mailboxes.releases().Of("app"), ::testing::Not(IsEmpty())) << "a library may yet ask";
  for (uint32_t later = 1; later <= Seals::kLatest; ++later)
    b().replica->Record(ReleasesSettled{.seals = {{.lineage = {.cluster_id = 1 + later}, .is_released = true}}});
  Run(2s);
  EXPECT_THAT(b().replica->mailboxes.releases().Of("app"), IsEmpty()) << "the seal stands for the names";
  ReturnWith(stale, 10);
  Succeed();
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_EQ(CountFiles(), 0U);
}

// The record is from before a spare was admitted.
TEST_F(Sealing, CopyWaitsForTheKeeperThatItNamesThoughTheRollLacksThat) {
  SetRoll({.lineage = kFirst, .last = {kB}});
  SpoolHere(Named(stale, {kB, kSpare}), 10);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_THAT(b().awaited(), ElementsAre(kSpare));
}

TEST_F(Sealing, MissingRollMeansThatTheMateMayHaveMore) {
  b().roll = Roll();
  SpoolHere(Named(latest, {kB}), 20);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_THAT(b().awaited(), ElementsAre(kA));
  Reboot(0);
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
}

TEST_F(Sealing, LineageOfWhichThePrimaryHasNothingWaitsToo) {
  Run(2s);
  EXPECT_THAT(b().awaited(), ElementsAre(kA));
}

TEST_F(Sealing, CopiesThatFallShortOfTheRollAreDamaged) {
  SpoolHere(stale, 10);
  Reboot(0);
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre(EndsWith("damaged")));
  EXPECT_THAT(Read(), Contains("one"));
  EXPECT_EQ(status, Status::kSpoolDamaged);
  Release();
  Run(2s);
  EXPECT_EQ(CountFiles(), 0U);
}

TEST_F(Sealing, LineageOfWhichNoCopyIsLeftIsDamaged) {
  Reboot(0);
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre(EndsWith("damaged")));
  EXPECT_THAT(Read(), IsEmpty());
  Release();
  Run(2s);
  EXPECT_THAT(application->Receive(), IsEmpty());
}

TEST_F(Sealing, ShortCopyWaitsForFormerHoldersToo) {
  SetRoll({.lineage = kFirst, .reached = {{1}, 15}, .last = {kB}, .earlier = {kSpare, kA}});
  SpoolHere(Named(stale, {kB}), 10);
  EXPECT_THAT(b().awaited(), ElementsAre(kA, kSpare));
}

TEST_F(Sealing, PartialCopyWaitsForTheMachineThatHasTheOlderMessages) {
  Bytes partial;
  AppendRecord(partial, PositionRestated{"app", a().replica->mailboxes.PositionOf("app")});
  SetRoll({.lineage = kFirst, .last = {kB}, .earlier = {kA}});
  SpoolHere(Named(partial, {kB}), 30, /*is_partial=*/true);
  EXPECT_THAT(application->Receive(), IsEmpty());
  ReturnWith(latest, 20);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), Contains("two"));
}

TEST_F(Sealing, PartialCopyIsDamagedOnceThatMachineIsBackWithNothing) {
  Bytes partial;
  AppendRecord(partial, PositionRestated{"app", a().replica->mailboxes.PositionOf("app")});
  SetRoll({.lineage = kFirst, .last = {kB}, .earlier = {kA}});
  SpoolHere(Named(partial, {kB}), 30, /*is_partial=*/true);
  Reboot(0);
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre(EndsWith("damaged")));
}

TEST_F(Sealing, MachineThatWasGivenUpReturnsWithASpoolThatIsKeptAndNeverOffered) {
  SpoolHere(stale, 10);
  GiveUp(kA);
  EXPECT_THAT(b().awaited(), IsEmpty());
  EXPECT_THAT(application->Receive(), ElementsAre(EndsWith("damaged")));
  ReturnWith(latest, 20);
  EXPECT_THAT(Read(), ElementsAre("up 1", "one", "unknown accepted"));
  Release();
  Succeed();
  EXPECT_THAT(application->Receive(), IsEmpty());
  for (Gateway* const gateway : {&a(), &b()}) {
    ASSERT_THAT(gateway->spools(), SizeIs(1));
    EXPECT_TRUE(gateway->spools().front().is_late);
    EXPECT_THAT(gateway->alarms, Contains("spool_late"));
  }
}

// The snapshot of a catch-up had not got to the chunks that wait behind a hole.
TEST_F(Sealing, PartialCopyDoesNotStandForThatOfAMachineThatWasGivenUp) {
  Bytes partial;
  AppendRecord(partial, PositionRestated{"app", a().replica->mailboxes.PositionOf("app")});
  a().replica->ArriveBehindHole(id, "held");
  const Bytes with_held = Named(a().replica->log, {kA});
  SpoolHere(latest, 20);
  SpoolHere(Named(partial, {kA, kB}), 30, /*is_partial=*/true);
  GiveUp(kA);
  application->Receive();
  Read();
  Release();
  ReturnWith(with_held, 25);
  ASSERT_THAT(b().spools(), SizeIs(1));
  EXPECT_TRUE(b().spools().front().is_late);
}

TEST_F(Sealing, GivingUpOutlastsARestartWhileAnotherMachineIsAwaited) {
  SpoolHere(Named(stale, {kB, kSpare}), 20);
  GiveUp(kA);
  RestartPrimaryKeepingRoll(b().folder);
  EXPECT_THAT(b().awaited(), ElementsAre(kSpare));
}

TEST_F(Sealing, FileThatGoesMissingAfterTheSealWaitsForItsOtherCopy) {
  ReturnWith(latest, 20);
  machines[0].silent = true;
  RestartPrimaryKeepingRoll({});
  Succeed();
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_THAT(b().awaited(), ElementsAre(kA));
  machines[0].silent = false;
  Run(2s);
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), Contains("two"));
}

TEST_F(Sealing, SpoolThatWasSealedInMemoryIsMadeAgainFromTheWalAndRead) {
  SetRoll({.lineage = kFirst, .reached = {{1}, 15}, .last = {kB}});
  latest = Named(latest, {kB});
  b().folder.full = true;
  SpoolHere(latest, 20);
  ASSERT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  const SpoolId sealed = b().spools().front().id;
  const std::optional<Roll> roll = b().roll;
  const Bytes log(b().replicated().begin(), b().replicated().end());
  Reboot(1);
  b().roll = roll;
  SpoolHere(latest, 20);
  ASSERT_NE(b().spools().front().id, sealed);
  b().Serve(now, kSecond, epoch = epoch.next(), log);
  Run(2s);
  Succeed();
  EXPECT_THAT(application->Receive(), ElementsAre("spooled 'after one' late"));
  EXPECT_THAT(Read(), Contains("two"));
  Release();
  Run(2s);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_EQ(CountFiles(), 0U);
}

TEST_F(Sealing, ShortfallIsToldThoughItsNoticeIsLost) {
  SetRoll({.lineage = kFirst, .reached = {{1}, 30}, .last = {kB}});
  SpoolHere(Named(latest, {kB}), 20);
  sim::SpoolFolder folder = b().folder;
  const SpoolId notice = spool::IdOfNotice(b().spools().front().application, kFirst);
  ASSERT_EQ(folder.files.erase(spool::FileName(notice)), 1U);
  RestartPrimaryKeepingRoll(folder);
  Succeed();
  EXPECT_THAT(application->Receive(), ElementsAre(EndsWith("damaged")));
}

TEST_F(Sealing, FileThatGoesMissingEverywhereIsDamagedAndTheOlderCopyFillsIn) {
  SpoolHere(stale, 10);
  const sim::SpoolFolder older = b().folder;
  ReturnWith(latest, 20);
  Reboot(0);
  RestartPrimaryKeepingRoll(older);
  Succeed();
  EXPECT_THAT(application->Receive(), ElementsAre(EndsWith("damaged")));
  EXPECT_THAT(Read(), Contains("one"));
}

// The log says that the release is settled, and that fact is on no disk.
TEST_F(Sealing, SpoolIsNotCalledDamagedIfItsPrimaryDiesJustAfterTheRelease) {
  constexpr Lineage kLast{.cluster_id = 1, .first_epoch = {9}};
  SetRoll({.lineage = kFirst, .last = {kB}});
  SpoolHere(Named(latest, {kB}), 20);
  application->Receive();
  ASSERT_THAT(Read(), Contains("two"));
  b().gate_shut = true;
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  Run(20ms);
  b().gate_shut = false;
  b().Turn(now);
  b().gate_shut = true;
  Run(200ms);

  const Bytes synced = Named({b().replicated().begin(), b().replicated().end()}, {kB});
  sim::SpoolFolder folder = b().folder;
  Reboot(1);
  b().folder = std::move(folder);
  b().roll = Roll({{.lineage = kFirst, .last = {kB}}, {.lineage = kSecond, .last = {kB}}});
  b().Serve(now, kLast, kLast.first_epoch);
  b().spooled_index = 5;
  b().Spool(now, kSecond, kSecond.first_epoch, synced, /*exact=*/false);
  Succeed();
  Run(2s);
  EXPECT_THAT(application->Receive(), Not(Contains(EndsWith("damaged")))) << "nothing was lost";
}

TEST_F(Sealing, NeitherMachineRemovesASpoolBeforeItsReleaseIsSaved) {
  ReturnWith(latest, 20);
  application->Receive();
  ASSERT_THAT(Read(), Contains("two"));
  b().gate_shut = true;
  ASSERT_EQ(application->core.ReleaseSpool(), Status::kOk);
  Run(20ms);
  b().gate_shut = false;
  b().Turn(now);
  b().gate_shut = true;
  Run(2s);
  EXPECT_THAT(a().spools(), SizeIs(1));
  EXPECT_THAT(b().spools(), SizeIs(1));
  b().gate_shut = false;
  Run(200ms);
  EXPECT_EQ(CountFiles(), 0U);
}

// The second lineage's primary recorded the release alone, and its mate has begun a third.
TEST_F(Sealing, NothingIsOfferedWhileALaterLineageMayHoldItsRelease) {
  constexpr Lineage kLast{.cluster_id = 1, .first_epoch = {9}};
  ReturnWith(latest, 20);
  const sim::SpoolFolder unreleased = a().folder;
  const Bytes followed = Named(b().replica->log, {kA, kB});
  machines[0].silent = true;
  application->Receive();
  Read();
  Release();
  const Bytes alone = Named(b().replica->log, {kA});
  Reboot(1);
  b().folder = unreleased;
  b().roll = Roll({{.lineage = kSecond, .last = {kA}, .earlier = {kB}}});
  b().Serve(now, kLast, kLast.first_epoch);
  b().spooled_index = 5;
  b().Spool(now, kSecond, kSecond.first_epoch, followed, /*exact=*/false);
  Succeed();
  EXPECT_THAT(application->Receive(), IsEmpty());
  Reboot(0);
  a().spooled_index = 9;
  a().Spool(now, kSecond, kSecond.first_epoch, alone, /*exact=*/false);
  Run(3s);
  EXPECT_THAT(application->Receive(), IsEmpty());
  EXPECT_EQ(CountFiles(), 0U);
}

}  // namespace
}  // namespace hitless::mailbox::testing
