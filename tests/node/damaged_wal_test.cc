// A single gateway starts on a WAL with a bad block that no parity has restored. What does it hand to the spool?
#include "damaged_wal.h"

#include "log/follower.h"
#include "log/salvage.h"
#include "spool/reading.h"
#include "world/spool_folder.h"

namespace hitless::node {
namespace {

// All that the primary gives of those copies together.
mailbox::frame::SpoolBlocks ReadTogether(std::vector<spool::Copy> copies) {
  struct : EventLog {
    void Write(Severity, std::string_view, std::string_view) override {}
  } silence;
  sim::SpoolFolder folder;
  spool::Collection collection(folder, silence);
  collection.Add(spool::Keep{{1}, {1}, std::move(copies)});
  std::vector<const spool::Spool*> spools;
  for (const auto& [id, spool] : collection.spools()) {
    if (spool.index.label.application == "echo") spools.push_back(&spool);
  }
  return spool::Reading(collection, {}, spool::Selection(spools), {}).Next().value();
}

TEST(BadBlockInTheWal, IsToldOnlyIfNoOtherCopyHasGotPastIt) {
  DamagedWal site;
  site.Receive(5);
  const fuzz::SmallPair::Wal stale = site.pair.wal(Side::kA);
  site.Receive(15);
  const fuzz::SmallPair::Wal whole = site.pair.wal(Side::kA);
  const auto is_told_beside = [&](const fuzz::SmallPair::Wal& other, bool loses_end_too) {
    site.copies.clear();
    site.RestartWith(other);
    fuzz::SmallPair::Wal damaged = whole;
    if (loses_end_too) damaged.rbegin()->second.end()[-9] ^= 1;
    site.RestartWithZeros(damaged, site.places[10].first, DamagedWal::kSector);
    return ReadTogether(site.copies).damaged;
  };
  EXPECT_FALSE(is_told_beside(whole, /*loses_end_too=*/false));
  EXPECT_TRUE(is_told_beside(stale, /*loses_end_too=*/false));
  EXPECT_TRUE(is_told_beside(whole, /*loses_end_too=*/true));
}

// A whole copy that holds nothing for an application makes no spool.
TEST(BadBlockInTheWal, IsNotToldToAnIdleApplicationBesideAWholeCopy) {
  DamagedWal site;
  site.pair.Bid(Side::kA, {1}, kMiB);
  site.Receive(20, /*consumes=*/true);
  const fuzz::SmallPair::Wal whole = site.pair.wal(Side::kA);
  site.RestartWith(whole);
  site.RestartWithZeros(whole, site.places[10].first, DamagedWal::kSector);
  EXPECT_FALSE(ReadTogether(site.copies).damaged) << "damage is told in vain";
}

TEST(BadBlockInTheWal, IsToldToAnIdleApplicationBesideAStaleCopy) {
  DamagedWal site;
  site.pair.Bid(Side::kA, {1}, kMiB);
  site.Receive(5, /*consumes=*/true);
  const fuzz::SmallPair::Wal stale = site.pair.wal(Side::kA);
  site.Receive(15, /*consumes=*/true);
  const fuzz::SmallPair::Wal whole = site.pair.wal(Side::kA);
  site.RestartWith(stale);
  site.RestartWithZeros(whole, site.places[10].first, DamagedWal::kSector);
  EXPECT_TRUE(ReadTogether(site.copies).damaged);
}

TEST(RemovedWal, NoLongerStandsInForAnUnwrittenSpool) {
  DamagedWal site;
  site.Receive(5);
  const fuzz::SmallPair::Wal wal = site.pair.wal(Side::kA);
  site.RestartWith(wal);
  const Node& node = site.pair.node(Side::kA);
  ASSERT_FALSE(node.status().spool_only_in_memory);
  const_cast<Node&>(node).OnWalLost(wal.rbegin()->first);  // NOLINT(*-const-cast): as a host would
  EXPECT_TRUE(node.status().spool_only_in_memory);
}

TEST(BadBlockInTheWal, AnywhereCostsOnlyTheBatchesThatItTouchesAndIsTold) {
  DamagedWal site;
  site.Receive(60);
  const fuzz::SmallPair::Wal wal = site.pair.wal(Side::kA);
  const size_t last_batch = site.places.rbegin()->second.first;  // Damage to that looks like a torn write.
  for (const size_t size : {DamagedWal::kSector, 8 * DamagedWal::kSector}) {
    for (size_t at = 0; at + size <= last_batch; at += DamagedWal::kSector) {
      site.RestartWithZeros(wal, at, size);
      ASSERT_TRUE(site.is_told) << size << " bytes at " << at;
      for (const auto& [tsn, place] : site.places) {
        const bool is_touched = place.first < at + size && at < place.second;
        ASSERT_TRUE(is_touched || site.spooled.contains(tsn)) << "TSN " << tsn << ", " << size << " bytes at " << at;
      }
    }
  }
}

TEST(BadBlockInTheWal, IsNotWhatATornWriteIsCalled) {
  DamagedWal site;
  site.Receive(5);
  fuzz::SmallPair::Wal wal = site.pair.wal(Side::kA);
  auto& [number, segment] = *wal.rbegin();
  segment.resize(segment.size() + DamagedWal::kSector);
  const Lineage lineage = site.pair.node(Side::kA).copies().front()->lineage;
  Bytes facts;
  const AssociationId id = site.pair.node(Side::kA).store().table().After({})->id;
  AppendRecord(facts, mailbox::FedBack{"echo", {id, {.payload = Payload(AsBytes("unsynced"))}, {{9}, {9}}}});
  replication::AppendEntry(segment, number,
                           replication::WalBatch{.position = {1000}, .facts = facts, .lineage = lineage});
  site.RestartWith(wal);
  EXPECT_EQ(site.spooled.size(), 6U);
  EXPECT_FALSE(ReadTogether(site.copies).damaged);
}

TEST(BadStretchOfTheWal, ThatHasTheOpeningOfAnAssociationSparesItsLaterMessages) {
  DamagedWal site;
  site.Receive(120);
  site.RestartWithZeros(site.pair.wal(Side::kA), 0, site.places[60].first);
  EXPECT_GE(site.spooled.size(), 60U);
}

TEST(BadBlockInTheWal, ForgetsNoReleaseBehindIt) {
  Bytes facts;
  AppendRecord(facts, mailbox::SpoolReleased{.sequence = 4, .application = "echo", .names = {.spools = {{7}}}});
  AppendRecord(facts, mailbox::ReleasesSettled{4});
  Salvage salvage{Replica()};
  salvage.Take({.position = {9}, .facts = facts});
  EXPECT_TRUE(spool::HasMark(salvage.ToCopy({"echo"})->mailboxes.releases(), {.application = "echo"}, {7}));
}

TEST(BadBlockInTheWal, SparesTheFragmentsOfAThousandAssociationsBehindIt) {
  Salvage salvage{Replica()};
  const sctp::HeldChunk fragment{.payload = Payload(Bytes(60'000)), .beginning = true};
  for (uint64_t id = 1; id <= 1000; ++id) {
    Bytes signposts, facts;
    AppendRecord(signposts, AssociationNamed{"echo", {.id = {id}}});
    AppendRecord(facts, sctp::ChunkHeld{{id}, {1}, fragment});
    salvage.Take({.position = {id}, .facts = facts, .signposts = signposts});
  }
  EXPECT_EQ(salvage.ToCopy({"echo"})->associations.orphans().all().size(), 1000U);
}

TEST(BadBlockInTheWal, IsToldThoughNothingAtAllCanBeRead) {
  DamagedWal site;
  site.Receive(5);
  site.pair.PowerOff(Side::kA);
  site.segment().resize(40);
  site.segment()[20] ^= 1;
  site.pair.Start(Side::kA);
  const_cast<Node&>(site.pair.node(Side::kA)).OnSegmentUnreadable();  // NOLINT(*-const-cast): as a host would
  site.pair.RunFor(50ms);
  EXPECT_TRUE(site.is_told);
}

TEST(BadBlockInTheWal, AtItsVeryEndIsToldIfTheNoteKnowsOfMore) {
  DamagedWal site;
  site.Receive(5);
  site.pair.Kill(Side::kA);
  site.segment().resize(site.places.rbegin()->second.first);
  site.pair.Start(Side::kA);
  site.pair.RunFor(50ms);
  EXPECT_EQ(site.spooled.size(), 4U);
  EXPECT_TRUE(site.is_told);
}

TEST(BadBlockInTheWal, BringsBackLittleOfWhatWasConsumedBehindIt) {
  DamagedWal site;
  site.Receive(50);
  site.pair.Bid(Side::kA, {1}, kMiB);
  site.Receive(200, /*consumes=*/true);
  site.Receive(10);
  site.RestartWithZeros(site.pair.wal(Side::kA), site.places[30].first, DamagedWal::kSector);
  for (uint32_t tsn = 251; tsn <= 260; ++tsn) EXPECT_TRUE(site.spooled.contains(tsn)) << tsn;
  EXPECT_LE(site.spooled.size(), 15U);
}

TEST(BadBlockInTheWal, RevivesNoTableEntryThatWasDeletedBehindIt) {
  const auto change = [](uint64_t after, std::optional<ByteView> value) {
    mailbox::TableChanged fact{.application = "echo", .after = after};
    mailbox::TableEntry{.key = AsBytes("key"), .value = value}.AppendTo(fact.changes);
    return fact;
  };
  Replica before;
  ASSERT_TRUE(before.mailboxes.Apply(mailbox::PositionRestated{"echo"}) &&
              before.mailboxes.Apply(change(0, AsBytes("value"))));
  Bytes facts;
  AppendRecord(facts, change(1, std::nullopt));
  Salvage salvage(before);
  salvage.Take({.position = {9}, .facts = facts});
  salvage.UpdateTablesOf(before);
  EXPECT_EQ(before.mailboxes.FindTable("echo")->entries() + salvage.ToCopy({})->mailboxes.FindTable("echo")->entries(),
            0U);
}

// The parameter says whether the later copy is salvaged. Otherwise its catch-up has not ended.
class StaleTable : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Salvaged, StaleTable, testing::Bool());

TEST_P(StaleTable, RevivesNoEntryThatAPartialCopyHasSeenDeleted) {
  const auto change = [](uint64_t after, std::optional<ByteView> value, std::initializer_list<const char*> keys) {
    mailbox::TableChanged fact{.application = "echo", .after = after};
    for (const char* const key : keys) mailbox::TableEntry{.key = AsBytes(key), .value = value}.AppendTo(fact.changes);
    Bytes facts;
    AppendRecord(facts, mailbox::PositionRestated{"echo"});
    AppendRecord(facts, fact);
    return facts;
  };
  Replica stale;
  ASSERT_TRUE(stale.Apply(change(0, AsBytes("old"), {"kept", "deleted", "renewed"})));
  Bytes facts = change(3, std::nullopt, {"deleted", "renewed"});
  Append(facts, change(5, AsBytes("new"), {"renewed"}));
  auto later = std::make_unique<Replica>();
  Salvage salvage(*later);
  salvage.Take({.position = {9}, .facts = facts});
  ASSERT_TRUE(later->Apply(facts));
  if (GetParam()) later = salvage.ToCopy({});

  spool::Copy partial{nullptr, &later->mailboxes, &later->associations, {}, {2}};
  partial.is_partial = true;
  partial.deletions = &later->deletions;
  std::set<std::string> keys;
  for (const auto& block : ReadTogether({partial, {nullptr, &stale.mailboxes, &stale.associations, {}, {1}}}).blocks) {
    for (ByteView rest = block.checkpoint; const auto entry = mailbox::TakeEntry(rest);) {
      const std::string key(entry->name().second);
      entry->value ? void(keys.insert(key)) : void(keys.erase(key));
      EXPECT_TRUE(entry->value || key == "deleted") << "a later pass may leave out the put that follows";
    }
  }
  EXPECT_EQ(keys, (std::set<std::string>{"kept", "renewed"}));
}

TEST(BadBlockInTheWal, SparesTheSendsTheCheckpointAndAMessageWhoseFragmentsLieOnBothSides) {
  DamagedWal site;
  site.pair.FromPeer(Side::kA, site.tag, fuzz::DataChunk(1, sim::kUnordered | sim::kFirstFragment, 100));
  site.tsn = 2;
  site.Receive(10);
  site.pair.FromPeer(Side::kA, site.tag, fuzz::DataChunk(2, sim::kUnordered | sim::kLastFragment, 100));
  site.pair.Attach(Side::kA);
  site.Receive(2);
  site.RestartWithZeros(site.pair.wal(Side::kA), site.places[6].first, DamagedWal::kSector);
  EXPECT_TRUE(site.spooled.contains(1));
  EXPECT_EQ(site.spooled_sends, 2U);
  EXPECT_EQ(site.checkpoint, Bytes(4));
}

}  // namespace
}  // namespace hitless::node
