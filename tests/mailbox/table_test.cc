// A commit puts and deletes keys, together with its reads and sends.
#include "mailbox/snapshot.h"
#include "relays.h"
#include "spools.h"

namespace hitless::mailbox::testing {
namespace {

client::Entries PutMany(AssociationId id, int first, int count, size_t size) {
  client::Entries changes;
  for (int key = first; key < first + count; ++key)
    changes.Put(id.value, AsBytes(std::to_string(key)), Bytes(size, 'v'));
  return changes;
}

client::Entries DeletionsOf(const client::Entries& puts) {
  client::Entries changes;
  for (const client::Entry& entry : puts) changes.Delete(entry.association, entry.key);
  return changes;
}

using Tables = Relays;

TEST(Table, TombstoneOfARestoredKeyOutlastsAllOthersAndASnapshot) {
  const Share writer{.seat = 0, .seats = 2};
  const auto apply = [&](Table& table, const client::Entries& changes, bool restores = false) {
    TableChanged fact = table.Prepare("app", writer, changes.packed());
    fact.restores = restores;
    Table::Before unused;
    ASSERT_TRUE(table.Apply(fact, unused));
  };
  Table original;
  apply(original, PutMany({}, -2, 2, 1), /*restores=*/true);
  apply(original, DeletionsOf(PutMany({}, -2, 1, 1)));
  Table table;
  TableRestated snapshot;
  original.Restate(0, snapshot);
  ASSERT_TRUE(table.Apply(snapshot));
  apply(table, DeletionsOf(PutMany({}, -1, 1, 1)));
  for (int first = 0; first < 80'000; first += 8000) apply(table, DeletionsOf(PutMany({}, first, 8000, 1)));
  ASSERT_GT(table.forgotten_through(), 4);

  Bytes rows;
  table.Pack(0, {.tombstones_after = 0}, rows);
  EXPECT_THAT(Listing(client::Entries(rows)), ::testing::HasSubstr("-2 deleted -1 deleted"));
  EXPECT_EQ(table.entries(), 0);
}

TEST_F(Tables, EntryReachesItsAssociationsWorkerAheadOfTheAnswerEvenThroughATakeover) {
  second.application->silent = true;
  ASSERT_TRUE(first.Commit(Put(seconds, "hop", "client"), {{seconds.value, AsBytes("request")}}));
  ASSERT_TRUE(first.Commit(Put(firsts, "private", "")));
  Run();
  a().replica->Arrive(seconds, "answer");
  Run();
  for (auto& [id, pipe] : a().pipes) pipe.to_client.clear();
  TakeOver();
  second.application->silent = false;
  Run(50ms);
  EXPECT_THAT(second.Receive(), ElementsAre("table hop=client", "answer"));
  EXPECT_THAT(first.Receive(), IsEmpty());
}

TEST_F(Tables, AnswerWaitsForChangesThatTakeSeveralTurnsToTell) {
  ASSERT_TRUE(first.Commit(PutMany(seconds, 0, 4000, 1000)));
  Run(1ms);
  ASSERT_EQ(TableOf(a()).entries(), 4000);
  a().replica->Arrive(seconds, "answer");
  Run(50ms);
  EXPECT_EQ(second.Receive().back(), "answer");
  EXPECT_THAT(second.copy, SizeIs(4000));
}

// It is larger than the library's buffer, and its last rows are not the second worker's to see.
TEST_F(Tables, CommitOfManyPiecesIsSeenWholeOrNotAtAll) {
  client::Entries changes = PutMany({}, 0, 2400, 2000);
  for (const client::Entry& entry : PutMany(firsts, 0, 5000, 1)) changes.Add(entry);
  ASSERT_TRUE(first.Commit(changes));
  for (int turn = 0; turn < 100; ++turn) {
    Run(1ms);
    second.Receive();
    ASSERT_THAT(second.copy.size(), ::testing::AnyOf(0, 2400));
  }
  EXPECT_THAT(second.copy, SizeIs(2400));
}

// The rows of another's part take turns to pass over, but no credit.
TEST_F(Tables, AnswerWaitsForAChangeThatLiesBehindManyOfAnothersPart) {
  second.application->silent = true;
  for (int key = 0; key < 200'000; key += 4000) {
    ASSERT_TRUE(first.Commit(PutMany(firsts, key, 4000, 1)));
    Run(1ms);
  }
  ASSERT_TRUE(first.Commit(Put(seconds, "hop", "client")));
  Run();
  a().replica->Arrive(seconds, "answer");
  Run();
  for (auto& [id, pipe] : a().pipes) pipe.to_client.clear();
  TakeOver();
  second.application->silent = false;
  Lines lines;
  for (int turn = 0; turn < 50; ++turn) {  // The library puts a change ahead of the messages that it still has.
    Run(1ms);
    std::ranges::move(second.Receive(), std::back_inserter(lines));
  }
  EXPECT_THAT(lines, ElementsAre("table hop=client", "answer"));
}

TEST_F(Tables, WorkersThatWriteOneKeyAtOnceAgreeWithTheGateway) {
  for (const bool deletes_last : {false, true}) {
    ASSERT_TRUE(first.Commit(deletes_last ? Put({}, "route", "first") : Delete({}, "route")));
    Run();
    ASSERT_TRUE(second.Commit(deletes_last ? Delete({}, "route") : Put({}, "route", "second")));
    Settle();
    EXPECT_EQ(first.copy, second.copy);
    EXPECT_EQ(first.copy.size(), deletes_last ? 0 : 1);
    EXPECT_EQ(TableOf(a()).entries(), first.copy.size());
  }
}

TEST_F(Tables, EntriesFollowTheirAssociationsAsWorkersComeAndGoAndOutlastThem) {
  for (const AssociationId id : {firsts, seconds, AssociationId{}}) ASSERT_TRUE(first.Commit(Put(id, "key", "value")));
  a().End(firsts);
  Settle();
  EXPECT_THAT(second.copy, SizeIs(2));
  Kill(*std::exchange(first.application, nullptr));
  Settle();
  EXPECT_THAT(second.copy, SizeIs(3));
}

TEST_F(Tables, NewWorkerGetsOneStateOfALargePartThatChangesMeanwhile) {
  for (int piece = 0; piece < 8; ++piece) ASSERT_TRUE(first.Commit(PutMany({}, piece * 1000, 1000, 1000)));
  Settle();
  Kill(*second.application);
  second.application = &Start({.worker = true});
  int changes_meanwhile = 0;
  for (int step = 0; second.Receive().empty(); Run(1ms), ++step) {
    first.Receive();
    if (!first.Commit(Delete({}, std::to_string(step)))) continue;
    ASSERT_TRUE(first.Commit(Put({}, std::to_string(500 + step), "new")));
    ++changes_meanwhile;
  }
  Settle();
  EXPECT_GT(changes_meanwhile, 2);
  EXPECT_TRUE(first.copy == second.copy);
}

// A third worker joins while the first works. Returns for how many milliseconds the first was without an ownership.
class TablesAndANewcomer : public Tables {
 protected:
  int Join(const std::function<void(int step)>& work) {
    for (int piece = 0; piece < 16; ++piece, Settle(5ms))
      EXPECT_TRUE(first.Commit(PutMany({}, piece * 1000, 1000, 1000)));
    Settle();
    third.application = &Start({.worker = true});
    int stalled = 0;
    for (int step = 0; step < 500; ++step, Run(1ms)) {
      for (Keeper* const keeper : {&first, &second, &third}) {
        if (!keeper->Receive().empty()) std::ignore = keeper->Commit({});
      }
      first.Commit({}) ? work(step) : void(++stalled);
    }
    EXPECT_EQ(a().replica->mailboxes.PositionOf("app").seats.size(), 3);
    return stalled;
  }

  Keeper third;
};

TEST_F(TablesAndANewcomer, OthersWorkOnWhileTheirNewPartsAreSent) {
  EXPECT_LT(Join([](int) {}), 10);
  EXPECT_EQ(third.copy.size(), 16000);
  EXPECT_TRUE(first.copy == third.copy && second.copy == third.copy);
}

TEST_F(TablesAndANewcomer, EntryThatItsWorkerDeletesMeanwhileDoesNotReachTheNext) {
  AssociationId moving = firsts;
  while (moving.value % 6 != 3) moving = a().replica->Open();  // to the first seat, whose part is sent first
  Settle();
  ASSERT_TRUE(second.Commit(Put(moving, "gone", "soon")));
  ASSERT_TRUE(second.Commit(Put(moving, "stays", "here")));
  Join([&](int step) {
    if (step != 40) return;
    ASSERT_EQ(a().replica->mailboxes.PositionOf("app").seats.size(), 2);
    ASSERT_TRUE(second.Commit(Delete(moving, "gone")));
  });
  EXPECT_TRUE(first.copy.contains({moving.value, "stays"}));
  EXPECT_FALSE(first.copy.contains({moving.value, "gone"}));
}

TEST_F(Tables, WorkerThatHasMissedAForgottenDeletionIsGivenItsPartAnew) {
  Kill(*second.application);
  second.application = &Start({.worker = true, .receive_buffer = 4096});
  Settle();
  for (int piece = 0; piece < 10; ++piece, Run()) {
    const client::Entries puts = PutMany({}, piece * 8000, 8000, 1);
    ASSERT_TRUE(first.Commit(puts));
    Run();
    ASSERT_TRUE(first.Commit(DeletionsOf(puts)));
  }
  ASSERT_GT(TableOf(a()).forgotten_through(), 0);
  EXPECT_THAT(second.Receive(), Contains("deposed"));
  Settle();
  EXPECT_THAT(second.copy, IsEmpty());
}

TEST_F(Tables, FullOneRefusesPutsAndTakesDeletions) {
  a().config.table_memory["app"] = kMiB;
  Settle();
  int count = 0;
  for (int tries = 0; tries < 200; ++tries, Run(10ms)) count += first.Commit(PutMany(firsts, count, 10, 1000)) ? 10 : 0;
  EXPECT_GT(TableOf(a()).charge(), kMiB * 95 / 100);
  EXPECT_LE(TableOf(a()).charge(), kMiB);
  EXPECT_EQ(first.Commit(PutMany(firsts, count, 10, 1000), {{firsts.value, AsBytes("x")}}).status, Status::kTableFull);
  ASSERT_TRUE(first.Commit(DeletionsOf(PutMany(firsts, 0, count, 0))));
  Settle();
  EXPECT_EQ(TableOf(a()).charge(), 0);
  EXPECT_THAT(a().replica->Confirm(firsts), IsEmpty());
  EXPECT_TRUE(first.Commit(PutMany(firsts, 0, 10, 1000)));
}

TEST_F(Tables, CommitThatExceedsAWorkersShareFitsIfThatMuchIsFree) {
  a().config.table_memory["app"] = kMiB;
  Settle();
  ASSERT_TRUE(first.Commit(PutMany(firsts, 0, 700, 1000)));
  EXPECT_EQ(first.Commit(PutMany(firsts, 700, 700, 1000)).status, Status::kTableFull);
  Settle();
  EXPECT_EQ(first.Commit(PutMany(firsts, 700, 700, 1000)).status, Status::kTableFull);
  EXPECT_EQ(first.copy.size(), 700);
}

TEST_F(Tables, CommitThatMeetsAMuchLowerLimitIsDroppedWhole) {
  a().config.table_memory["app"] = kMiB;
  ASSERT_TRUE(first.Commit(PutMany(firsts, 0, 3000, 1000)));
  Run(20ms);
  EXPECT_THAT(first.Receive(), Contains("deposed"));
  EXPECT_THAT(first.copy, IsEmpty());
  EXPECT_EQ(first.Commit(PutMany(firsts, 0, 3000, 1000)).status, Status::kTableFull);
}

TEST_F(Tables, BadChangesAreRefusedByName) {
  EXPECT_EQ(first.Commit(Put({}, std::string(65'536, 'k'), "")).mistake, client::Mistake::kBadEntry);
  EXPECT_EQ(first.Commit(client::Entries(Bytes(5))).mistake, client::Mistake::kBadEntry);
  EXPECT_EQ(first.Commit(PutMany({}, 0, 8193, 0)).mistake, client::Mistake::kCommitTooLarge);
}

TEST(TableSnapshot, IsPacedAndEndsEqualWhateverChangesMeanwhile) {
  SeededRandom random(1);
  Replica primary;
  primary.Record(Claimed{"app", {1}});
  primary.Record(TableChanged{"app"});
  const auto change = [&] {
    const AssociationId id{random.Next() % 3};
    const std::string key = std::to_string(random.Next() % 2000);
    const client::Entries changes =
        random.Next() % 3 == 0 ? Delete(id, key) : Put(id, key, std::string(random.Next() % 900, 'v'));
    primary.Record(primary.mailboxes.FindTable("app")->Prepare("app", {1, 2}, changes.packed()));
  };
  for (int count = 0; count < 8000; ++count) change();
  Replica follower;
  for (int snapshots = 0; snapshots < 2; ++snapshots) {  // A WAL is given the second on top of the first.
    for (Snapshot snapshot(primary.mailboxes, follower); snapshot.StepPayloads(); follower.log.clear()) {
      EXPECT_LT(follower.log.size(), 66 * kKiB);
      primary.log.clear();
      for (int count = 0; count < 200; ++count) change();
      follower.Replay(primary.log);
    }
    EXPECT_TRUE(follower.mailboxes == primary.mailboxes);
    EXPECT_EQ(follower.mailboxes.table_bytes(), primary.mailboxes.table_bytes());
  }
}

class SpooledTables : public Spools {
 protected:
  void Write(const client::Entries& changes) {
    ASSERT_TRUE(application->core.Commit({}, std::nullopt, changes.packed()));
    ApplyTo(written, changes);
    Run();
  }
  Copy ReadTable(size_t limit = SIZE_MAX) {
    if (reader_is_new) Succeed();
    application->Receive();
    std::vector<client::Event> events;
    for (status = Status::kOk; events.size() < limit && (status == Status::kOk || status == Status::kTimedOut);
         Run(1ms))
      status = application->core.ReadSpool(events, 1);
    Copy copy;
    for (const client::Event& event : events) {
      if (const auto* table = event.As<client::TableChanged>()) ApplyTo(copy, table->changes);
    }
    return copy;
  }

  Copy written;
  bool reader_is_new = true;
};

TEST_F(SpooledTables, IsTheLatestCopysAndComesAgainOnlyAsFarAsItIsNotReleased) {
  Write(PutMany(id, 0, 1000, 200));
  const Bytes older = a().replica->log;
  Write(Delete(id, "999"));
  const Bytes latest = a().replica->log;
  Lose();
  Together([&] {
    b().Spool(now, kFirst, {1}, older, /*exact=*/false);
    ComeBack(latest, /*exact=*/false);
  });
  Copy all = ReadTable(1);
  Release();
  Copy rest = ReadTable();
  EXPECT_EQ(all.size() + rest.size(), 999);
  all.merge(rest);
  EXPECT_TRUE(all == written);
  Release();
  EXPECT_THAT(b().folder.files, IsEmpty());
}

TEST_F(SpooledTables, LastOwnerIsAlsoGivenTheChangesThatOnlyItsLibraryHad) {
  Write(PutMany(id, 0, 3, 1));
  const Bytes wal = a().replica->log;
  machines[0].silent = true;
  Write(Delete(id, "0"));
  ColdStart();
  Run(600ms);
  Write(Put(id, "1", "after the end"));
  application->Drain();
  ComeBack(wal, /*exact=*/true);
  reader_is_new = false;
  EXPECT_EQ(ReadTable(), written);
}

TEST_F(SpooledTables, PartialCopyAddsToTheWholeOneBeforeIt) {
  Write(PutMany(id, 0, 10, 1));
  const Bytes whole = a().replica->log;
  Replica partial;
  const Snapshot begun(a().replica->mailboxes, partial);
  const client::Entries later = Put(id, "3", "later");
  partial.Record(a().replica->mailboxes.FindTable("app")->Prepare("app", {}, later.packed()));
  ApplyTo(written, later);
  Lose();
  Together([&] {
    b().Spool(now, kFirst, {2}, partial.log, /*exact=*/false, /*is_partial=*/true);
    ComeBack(whole, /*exact=*/false);
  });
  EXPECT_EQ(ReadTable(), written);
}

TEST_F(SpooledTables, CommitThatTheSuccessorLackedIsUndone) {
  Write(PutMany(id, 0, 3, 1));
  Store& store = a().replica->mailboxes;
  store.StampCommits(1);
  const Copy before = written;
  a().replica->unreplicated = 10;
  Write(Delete(id, "0"));
  Write(PutMany(id, 1, 5, 2));
  Write(Put(id, "1", "again"));
  store.SettleCommits(1);
  Bytes packed;
  store.FindTable("app")->Pack(0, {}, packed);
  Copy after;
  ApplyTo(after, client::Entries(packed));
  EXPECT_EQ(after, before);
}

}  // namespace
}  // namespace hitless::mailbox::testing
