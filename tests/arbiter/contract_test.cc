// What a node relies on, whichever arbiter it has.

#include <gtest/gtest.h>

#include <atomic>

#include "host/arbiter/store.h"
#include "host/system/clock.h"
#include "servers.h"

namespace hitless::host::arbiter {
namespace {

class ArbiterTest : public testing::TestWithParam<Kind> {
 protected:
  ArbiterTest() {
    server_ = GetParam() == Kind::kEtcd ? std::unique_ptr<Server>(new Etcd) : std::make_unique<Embedded>();
    server_->Start();
    arbiter_ = Client("pair");
    empty_ = Must(arbiter_->Read());
  }

  std::unique_ptr<Arbiter> Client(const std::string& pair) { return Must(Connect(server_->ConfigFor(pair))); }
  pair::Reading Swap(const pair::Reading& expected, uint32_t epoch) {
    return Must(TrySwap(*arbiter_, expected, RecordOfEpoch(epoch)));
  }

  std::unique_ptr<Server> server_;
  std::unique_ptr<Arbiter> arbiter_;
  pair::Reading empty_;
};
INSTANTIATE_TEST_SUITE_P(, ArbiterTest, testing::Values(Kind::kEmbedded, Kind::kEtcd),
                         [](const auto& test) { return test.param == Kind::kEtcd ? "Etcd" : "Embedded"; });

TEST_P(ArbiterTest, SwapLandsOnlyOnTheRevisionThatItExpects) {
  EXPECT_NE(empty_.arbiter, 0);
  EXPECT_EQ(empty_, pair::Reading{empty_.arbiter});

  const pair::Reading first = Swap(empty_, 1);
  EXPECT_EQ(first.record, RecordOfEpoch(1));
  EXPECT_EQ(Swap(empty_, 2), first);
  const pair::Reading second = Swap(first, 1);
  EXPECT_GT(second.revision, first.revision) << "the same record again is a new revision";
  EXPECT_EQ(Swap(first, 2), second);
  EXPECT_EQ(Must(Client("pair")->Read()), second);
  EXPECT_FALSE(Must(Client("pair-2")->Read()).record);
}

TEST_P(ArbiterTest, BackupChangesOnlyAtTheRevisionThatIsExpectedAndTouchesNothingElse) {
  const auto ask = [](Arbiter& arbiter, const BackupRequest& request) {
    return Must(Await<Backup>([&](BackupDone done) { arbiter.AskForBackup(request, std::move(done)); }));
  };
  const pair::Reading reading = Swap(empty_, 1);
  const BackupRequest first = {"record", Backup{0, "first"}};
  const std::string large(40'000, 'x');
  EXPECT_EQ(ask(*arbiter_, {"record", Backup{ask(*arbiter_, first).revision, large}}).text, large);
  EXPECT_EQ(ask(*arbiter_, first).text, large);
  EXPECT_EQ(ask(*Client("pair"), {"record"}).text, large);
  EXPECT_EQ(ask(*arbiter_, {"other"}).revision, 0);
  EXPECT_EQ(ask(*Client("pair-2"), {"record"}).revision, 0);
  EXPECT_EQ(Must(arbiter_->Read()), reading);
  EXPECT_EQ(Must(arbiter_->History()).size(), 1);
}

TEST_P(ArbiterTest, KeepsTheFormerLineage) {
  pair::Record record = RecordOfEpoch(1);
  record.former = {{UINT32_MAX, {9}}, {UINT64_MAX, 1'000'000'000'000}};
  EXPECT_EQ(Must(TrySwap(*arbiter_, empty_, record)).record->former, record.former);
}

TEST_P(ArbiterTest, RacingSwapsHaveOneWinnerEach) {
  constexpr int kRounds = 25;
  Swap(empty_, 0);
  std::atomic<uint32_t> wins = 0;
  std::vector<std::thread> racers;
  for (uint64_t racer = 0; racer < 4; ++racer) {
    racers.emplace_back([&, racer, client = Client("pair")] {
      for (int round = 0; round < kRounds; ++round) {
        const pair::Reading seen = Must(client->Read());
        pair::Record mine = RecordOfEpoch(seen.record->epoch.value + 1);
        mine.primary.incarnation = {racer};
        wins += Must(TrySwap(*client, seen, mine)).record == mine;
      }
    });
  }
  for (std::thread& racer : racers) racer.join();
  // A winner may hear only of its successor's record, if its swap was sent twice. Two never win one epoch.
  EXPECT_LE(wins, Must(arbiter_->Read()).record->epoch.value);
  EXPECT_GE(Must(arbiter_->Read()).record->epoch.value, kRounds);
}

TEST_P(ArbiterTest, KeepsRecordAndIdentityThroughARestart) {
  const pair::Reading before = Swap(empty_, 1);
  server_->Kill();
  const Instant asked = Now();
  EXPECT_FALSE(TrySwap(*arbiter_, empty_, RecordOfEpoch(9)).ok());
  EXPECT_LT(Now() - asked, kGiveUpAfter + 1s);
  server_->Start();
  EXPECT_EQ(Must(Client("pair")->Read()), before);
  EXPECT_EQ(Swap(before, 2).record, RecordOfEpoch(2));
}

TEST_P(ArbiterTest, KeepsWhereEachEpochEnded) {
  pair::Record record = RecordOfEpoch(3);
  record.epoch_ends.stamps = {{{1}, 7}, {{2}, uint64_t{1} << 40}};
  Must(TrySwap(*arbiter_, empty_, record));
  EXPECT_EQ(Must(Client("pair")->Read()).record.value().epoch_ends.stamps, record.epoch_ends.stamps);
}

TEST_P(ArbiterTest, KeepsTheRoll) {
  pair::Record record = RecordOfEpoch(3);
  record.roll = {Roll({{{7, {2}, {5, 6}}, {{3}, uint64_t{1} << 40}, {{Side::kB}, {.name = "spare"}}, {{Side::kA}}}}),
                 {{.name = "idle"}}};
  Must(TrySwap(*arbiter_, empty_, record));
  EXPECT_EQ(Must(Client("pair")->Read()).record.value().roll.known, record.roll.known);
  EXPECT_EQ(Must(Client("pair")->Read()).record.value().roll.awaited, record.roll.awaited);
}

TEST_P(ArbiterTest, WipedItHasANewIdentityAndRefusesTheOldOnesSwaps) {
  server_->Kill();
  server_->Wipe();
  server_->Start();
  const pair::Reading after = Swap(empty_, 1);
  EXPECT_NE(after.arbiter, empty_.arbiter);
  EXPECT_FALSE(after.record);
}

TEST_P(ArbiterTest, RestoredItHasANewIdentityAndRefusesTheOldOnesSwaps) {
  const pair::Reading before = Swap(empty_, 1);
  server_->RestoreFromCopy();
  const pair::Reading after = Swap(before, 2);
  EXPECT_NE(after.arbiter, before.arbiter);
  EXPECT_EQ(after.revision, before.revision) << "only the identity kept that swap out";
  EXPECT_EQ(after.record, before.record);
}

TEST_P(ArbiterTest, HistoryHasTheStartOfEachOfTheLatestEpochs) {
  const auto began = std::chrono::system_clock::now() - 1ms;
  pair::Reading reading = empty_;
  for (uint32_t epoch = 1; epoch <= kEpochsKept + 5; ++epoch) reading = Swap(reading, epoch);
  pair::Record alone = *reading.record;
  alone.standby.reset();
  EXPECT_EQ(Must(TrySwap(*arbiter_, reading, alone)).record, alone);
  Swap(reading, 1000);  // loses

  const std::vector<EpochStart> history = Must(arbiter_->History());
  ASSERT_EQ(history.size(), kEpochsKept);
  EXPECT_EQ(history.front().record, RecordOfEpoch(6));
  EXPECT_EQ(history.back().record, reading.record);
  EXPECT_GE(history.front().at, began);
}

TEST_P(ArbiterTest, HistoryHasOnlyTheEpochsOfThePresentCluster) {
  pair::Reading reading = empty_;
  for (uint32_t epoch = 1; epoch <= 3; ++epoch) reading = Swap(reading, epoch);
  // The second new cluster begins with the very epoch that it replaces.
  for (const uint32_t cluster_id : {1, 2}) {
    pair::Record first = RecordOfEpoch(1);
    first.lineage.cluster_id = cluster_id;
    reading = Must(TrySwap(*arbiter_, reading, first));
    const std::vector<EpochStart> history = Must(arbiter_->History());
    ASSERT_EQ(history.size(), 1);
    EXPECT_EQ(history.back().record, first);
  }
}

TEST_P(ArbiterTest, ARecordIsAnotherPairsIfNeitherItsKeyNorAnAddressIsOurs) {
  Config ours = server_->ConfigFor("pair");
  ours.key_names = {"ours"};
  Config other = ours;
  other.machines[0].admin = "203.0.113.3:7412";
  other.machines[1].admin = "203.0.113.4:7412";
  const auto is_refused = [](const Config& config) { return !Must(Connect(config))->Read().ok(); };
  pair::Record record = RecordOfEpoch(1);
  record.arbiter = empty_.arbiter;
  const pair::Reading of_earlier_version = Must(TrySwap(*Must(Connect(server_->ConfigFor("pair"))), empty_, record));
  EXPECT_TRUE(is_refused(other));

  Must(TrySwap(*Must(Connect(ours)), of_earlier_version, record));
  EXPECT_FALSE(is_refused(other)) << "it has only been renumbered";
  other.key_names = ours.key_names = {"another"};
  EXPECT_TRUE(is_refused(other));
  EXPECT_FALSE(is_refused(ours)) << "it has only changed its key";
}

TEST_P(ArbiterTest, APairWhoseNodesAreRenamedKeepsItsRecord) {
  Config config = server_->ConfigFor("pair");
  config.key_names = {"ours"};
  pair::Record record = RecordOfEpoch(1);
  record.arbiter = empty_.arbiter;
  const pair::Reading written = Must(TrySwap(*Must(Connect(config)), empty_, record));
  for (Machine& machine : config.machines) machine.name = "rack1-" + machine.name;
  EXPECT_EQ(Must(Must(Connect(config))->Read()), written);
  config.machines[1].admin = "203.0.113.4:7412";
  EXPECT_FALSE(Must(Connect(config))->Read().ok());
}

TEST_P(ArbiterTest, ARestoredRecordWithAFormerKeyAndFormerAddressesCountsAsNone) {
  Config config = server_->ConfigFor("pair");
  config.key_names = {"former"};
  const pair::Record of_another_store = RecordOfEpoch(1);
  ASSERT_NE(of_another_store.arbiter, empty_.arbiter);
  Must(TrySwap(*Must(Connect(config)), empty_, of_another_store));
  config.key_names = {"present"};
  for (Machine& machine : config.machines) machine.admin += "0";
  EXPECT_EQ(Must(Must(Connect(config))->Read()).record, std::nullopt);
}

TEST_P(ArbiterTest, APairThatWasRefusedARecordIsRefusedItsRestoredCopy) {
  Config config = server_->ConfigFor("pair");
  config.key_names = {"owner's"};
  const auto owner = Must(Connect(config));
  const pair::Record of_another_store = RecordOfEpoch(1);
  pair::Record live = of_another_store;
  live.arbiter = empty_.arbiter;
  const pair::Reading reading = Must(TrySwap(*owner, empty_, live));
  config.key_names = {"namesake's"};
  for (Machine& machine : config.machines) machine.admin += "0";
  const auto namesake = Must(Connect(config));
  ASSERT_TRUE(absl::IsFailedPrecondition(namesake->Read().status()));
  Must(TrySwap(*owner, reading, of_another_store));
  EXPECT_TRUE(absl::IsFailedPrecondition(namesake->Read().status()));
}

TEST_P(ArbiterTest, TheLargestRecordFits) {
  Config config = server_->ConfigFor(std::string(64, 'p'));
  const std::string address = "[2001:db8:1111:2222:3333:4444:5555:6666]:17412";
  config.machines = {{{std::string(64, 'a'), address}, {std::string(64, 'b'), address}}};
  const std::string at = "@2001:1db8:1111:2222:3333:4444:5555:6666";
  pair::Record record = RecordOfEpoch(1);
  record.holders.names = {std::string(64, 'c') + at, std::string(64, 'd') + at};
  record.former = {record.lineage, record.wal};
  record.epoch_ends.stamps.assign(pair::EpochEnds::kMostKept, {Epoch{100000}, UINT64_MAX});
  const std::vector<MachineId> machines(4, {.name = std::string(64, 'e') + at});
  record.roll = {Roll(std::vector<Roll::Entry>(16, {record.lineage, {{100000}, UINT64_MAX}, machines, machines})),
                 {machines.begin(), machines.begin() + 4}};
  const auto arbiter = Must(Connect(config));
  EXPECT_EQ(Must(TrySwap(*arbiter, Must(arbiter->Read()), record)).record, record);
}

TEST_P(ArbiterTest, AnotherPairOfTheSameNameIsToldSo) {
  Swap(empty_, 1);
  Config config = server_->ConfigFor("pair");
  config.machines[1].name = "north";
  EXPECT_TRUE(absl::IsFailedPrecondition(Must(Connect(config))->Read().status()));
}

}  // namespace
}  // namespace hitless::host::arbiter
