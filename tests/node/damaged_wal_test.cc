// A single gateway starts on a WAL with one bad block. What does it hand to the spool?
#include <gtest/gtest.h>

#include "node/salvage.h"
#include "small_pair.h"

namespace hitless::node {
namespace {

class DamagedWal {
 public:
  static constexpr size_t kSector = 492;  // without its stamp

  explicit DamagedWal(size_t slack = 64 * kMiB) {
    pair.configure = [](pair::Config& config) { config.single = config.wal_always = true; };
    pair.wal_slack = slack;
    pair.on_spool_order = [this](Side, const spool::Order& order) {
      if (const auto* const keep = std::get_if<spool::Keep>(&order)) {
        for (const spool::Copy& copy : keep->copies) Read(copy);
      }
    };
    pair.Start(Side::kA);
    pair.RunFor(100ms);
    tag = pair.Open(Side::kA).value();
  }

  // Notes where the batch of each ends up, and consumes each if so asked.
  void Receive(uint32_t count, bool consumes = false) {
    for (; count > 0; --count) {
      const size_t begin = segment().size();
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(++tsn, sim::kUnordered | fuzz::kWholeMessage, 300));
      pair.RunFor(8ms);
      places[tsn] = {begin, segment().size()};
      if (!consumes) continue;
      pair.RunFor(16ms);
      pair.FromApplication(Side::kA, mailbox::frame::Consumed{{tsn + 1}});  // The first delivery is the Up.
    }
    pair.RunFor(16ms);
  }
  void RestartWithZeros(fuzz::SmallPair::Wal wal, size_t begin, size_t size) {
    pair.PowerOff(Side::kA);
    pair.wal(Side::kA) = std::move(wal);
    std::ranges::fill(std::span(segment()).subspan(begin, size), 0);
    spooled.clear();
    is_told = false;
    pair.Start(Side::kA);
    pair.RunFor(50ms);
  }
  Bytes& segment() { return pair.wal(Side::kA).rbegin()->second; }

  fuzz::SmallPair pair;
  uint32_t tag = 0;
  uint32_t tsn = 0;
  std::map<uint32_t, std::pair<size_t, size_t>> places;  // by TSN
  std::set<uint32_t> spooled;
  size_t spooled_sends = 0;
  Bytes checkpoint;
  bool is_told = false;

 private:
  void Read(const spool::Copy& copy) {
    if (copy.mailboxes->Find("echo") == nullptr) return;
    const spool::Extract extract(copy, "echo");
    is_told |= extract.head().is_salvaged && !extract.empty();
    if (extract.head().is_salvaged) checkpoint = extract.head().summary.checkpoint;
    for (uint32_t number = 1; number <= extract.blocks(); ++number) {
      const mailbox::SpoolBlock block = extract.Block(number);
      spooled_sends += block.sends.size();
      for (const mailbox::SpooledMessage& message : block.messages) {
        EXPECT_EQ(block.association.local_tag.value, tag);
        EXPECT_GT(copy.bytes(), 0U);
        spooled.insert(sctp::Wrap(message.tsns.first).value);
      }
    }
  }
};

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

// journal/bug-damaged-wal-is-deleted.md
// Fails with: intact messages are missing
TEST(BadBlockInTheWal, KnownBugSparesTheOtherMessagesOfItsBatch) {
  DamagedWal site;
  site.Receive(1);
  const size_t begin = site.segment().size();
  while (site.tsn < 20)
    site.pair.FromPeer(Side::kA, site.tag, fuzz::DataChunk(++site.tsn, sim::kUnordered | fuzz::kWholeMessage, 300));
  site.Receive(5);
  site.RestartWithZeros(site.pair.wal(Side::kA), begin + 3000, DamagedWal::kSector);
  EXPECT_GE(site.spooled.size(), 22U) << "intact messages are missing";
}

// journal/bug-damaged-wal-is-deleted.md
// Fails with: nobody is told
TEST(BadBlockInTheWal, KnownBugAtItsVeryEndIsToldAfterAPowerCut) {
  DamagedWal site;
  site.Receive(5);
  site.RestartWithZeros(site.pair.wal(Side::kA), site.segment().size() - DamagedWal::kSector, DamagedWal::kSector);
  EXPECT_TRUE(site.is_told) << "nobody is told";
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
