// A single gateway starts on a WAL with a bad block that no parity has restored. What does it hand to the spool?
#include "damaged_wal.h"

#include "node/salvage.h"

namespace hitless::node {
namespace {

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
