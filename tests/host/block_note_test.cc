#include "host/daemon/block_note.h"

#include <gtest/gtest.h>

#include "scratch_folder.h"

namespace hitless::host {
namespace {

sctp::Selector East() { return {.name = "east"}; }
sctp::Blocks BlockOfEast(uint64_t id) { return {.in_force = {{id, East()}}}; }

TEST(BlockNote, KeepsTheBlocksOfVersionOnesWalThroughARestartAndTheEndOfItsLineage) {
  const ScratchFolder folder;
  BlockNote note;
  note.Learn({.blocks = BlockOfEast(0), .lineage = 1});
  ASSERT_TRUE(WriteBlockNote(folder.path(), note).ok());
  note = RecallBlockNote(folder.path()).value();
  note.Learn({});
  note.Learn({.lineage = 2, .is_current = true});
  EXPECT_TRUE(note.known.Has(East()));
}

TEST(BlockNote, DoesNotReviveWhatThatLineageHasLiftedMeanwhile) {
  BlockNote note;
  note.Learn({.blocks = BlockOfEast(0), .lineage = 1});
  note.Learn({.lineage = 1, .is_current = true});
  note.Learn({.lineage = 2, .is_current = true});
  EXPECT_FALSE(note.known.Has(East()));
}

TEST(BlockNote, OfAStandbyThatWasAwayDoesNotOverruleThePrimaryOfTheNextLineage) {
  BlockNote note;
  note.Learn({.blocks = BlockOfEast(0), .lineage = 1, .is_current = true});
  BlockNote alone = note;
  note.Learn({.lineage = 2, .is_current = true});
  EXPECT_FALSE(note.known.Has(East()));
  alone.Learn({.lineage = 2, .is_current = true, .is_primary = true});
  EXPECT_TRUE(alone.known.Has(East()));
}

TEST(BlockNote, OfWhoeverSawABlockOfVersionOneGoOverrulesAnOlderWal) {
  BlockNote away;
  away.Learn({.blocks = BlockOfEast(0), .lineage = 1});
  away.Learn({.lineage = 2, .is_current = true});
  BlockNote present;
  present.Learn({.blocks = BlockOfEast(0), .lineage = 1, .is_current = true});
  present.Learn({.lineage = 1, .is_current = true});
  present.known.Merge(away.known);
  EXPECT_FALSE(present.known.Has(East()));
}

TEST(BlockNote, ThatAnEarlierReleaseFoundOutdatedTakesNothingFromAWal) {
  const ScratchFolder folder;
  folder.Write(kBlocksFile, R"({"in_force":[],"lifted":[],"outdated":true})");
  BlockNote note = RecallBlockNote(folder.path()).value();
  note.Learn({.blocks = BlockOfEast(7), .lineage = 1});  // from the WAL that was left when the machine went back
  EXPECT_FALSE(note.known.Has(East()));
  note.Learn({.blocks = BlockOfEast(8), .lineage = 1, .is_current = true});
  EXPECT_TRUE(note.known.Has(East()));
}

TEST(MatesBlocks, CountOnlyIfTheyAreSignedWithThePairsKeyForThisQuestion) {
  const std::vector<Key> accepted{Key{{1}}, Key{{2}}};
  std::string answer = SignedBlocks(BlockOfEast(7), accepted[1], 5);
  EXPECT_EQ(VerifiedBlocks(answer, accepted, 5).value(), BlockOfEast(7));
  EXPECT_FALSE(VerifiedBlocks(answer, accepted, 6).ok());
  EXPECT_FALSE(VerifiedBlocks(SignedBlocks(BlockOfEast(7), Key{{3}}, 5), accepted, 5).ok());
  EXPECT_FALSE(VerifiedBlocks(answer.replace(answer.find("east"), 4, "west"), accepted, 5).ok());
  EXPECT_FALSE(VerifiedBlocks(R"({"in_force":[],"lifted":[]})", accepted, 5).ok());
}

}  // namespace
}  // namespace hitless::host
