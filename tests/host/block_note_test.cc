#include "host/daemon/block_note.h"

#include <gtest/gtest.h>

#include "host/wal/plain_segment.h"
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

TEST(BlockNote, ForgetsABlockThatItsOwnLineageNoLongerHasButBringsItIntoAnother) {
  BlockNote note;
  note.Learn({.blocks = BlockOfEast(7), .lineage = 1, .is_current = true});
  BlockNote after_cold_start = note;
  note.Learn({.lineage = 1, .is_current = true});
  EXPECT_FALSE(note.known.Has(East()));
  for (int look = 0; look < 2; ++look) after_cold_start.Learn({.lineage = 2, .is_current = true});
  EXPECT_TRUE(after_cold_start.known.Has(East()));
}

// A standby of version 1.0.0 has left no trace, since the machine was booted afterwards.
// Fails with: the block has come back
TEST(BlockNote, KnownBugForgetsWhatVersionOneHasLiftedInAResumedLineage) {
  BlockNote note;
  note.Learn({.blocks = BlockOfEast(7), .lineage = 1, .is_current = true});
  note.Learn({.lineage = 1, .is_current = true, .may_have_forgotten = true});
  EXPECT_FALSE(note.known.Has(East())) << "the block has come back";
}

TEST(BlockNote, CountsOnlyUntilVersionOneUsesTheFolderAgain) {
  const ScratchFolder folder;
  const auto now = std::filesystem::file_time_type::clock::now();
  const std::filesystem::path segment = folder.Write(PlainSegmentPath(folder.path(), 1).filename().string(), "");
  last_write_time(segment, now - std::chrono::hours(1));
  ASSERT_TRUE(WriteBlockNote(folder.path(), {.known = BlockOfEast(7)}).ok());
  EXPECT_TRUE(RecallBlockNote(folder.path())->known.Has(East()));

  last_write_time(folder.path() / kBlocksFile, now - std::chrono::hours(2));
  EXPECT_FALSE(RecallBlockNote(folder.path())->known.Has(East()));
  std::filesystem::remove(segment);
  EXPECT_FALSE(RecallBlockNote(folder.path())->known.Has(East()));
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
