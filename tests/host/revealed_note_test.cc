#include "host/wal/revealed_note.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace hitless::host {
namespace {

// The parameter is a folder in memory, or one that is usually on a disk.
class NoteOfWhatWasRevealed : public testing::TestWithParam<const char*> {
 protected:
  NoteOfWhatWasRevealed() {
    std::filesystem::create_directories(folder_ / "run");
    RevealedNote note;
    EXPECT_EQ(note.Open(folder_ / "run").value(), pair::Revealed{});
    note.Write(kNoted);
  }
  ~NoteOfWhatWasRevealed() override {
    for (const auto& run_dir : std::filesystem::directory_iterator(folder_)) Boot(run_dir);
    std::filesystem::remove_all(folder_);
  }
  pair::Revealed Recall(const char* run_dir = "run") { return RevealedNote().Open(folder_ / run_dir).value(); }
  static void Boot(const std::filesystem::path& run_dir) {
    std::filesystem::remove(std::filesystem::canonical(run_dir / "revealed"));
  }

  static constexpr pair::Revealed kNoted{.lineage = {7, {3}}, .self = {5}, .mate = {6}, .stamp = {{4}, 99}};
  const std::filesystem::path folder_ = std::string(GetParam()) + "/hitless-revealed-" + std::to_string(getpid());
};

INSTANTIATE_TEST_SUITE_P(In, NoteOfWhatWasRevealed, testing::Values("/dev/shm", "/var/tmp"));

TEST_P(NoteOfWhatWasRevealed, OutlastsItsProcess) {
  for (int process = 0; process < 2; ++process) EXPECT_EQ(Recall(), kNoted);
}

TEST_P(NoteOfWhatWasRevealed, DoesNotOutlastTheMemory) {
  Boot(folder_ / "run");
  EXPECT_EQ(Recall(), pair::Revealed{});
}

TEST_P(NoteOfWhatWasRevealed, IsNotSharedWithACopyOfTheFolder) {
  using enum std::filesystem::copy_options;
  std::filesystem::copy(folder_ / "run", folder_ / "copy", recursive | copy_symlinks);
  RevealedNote other;
  ASSERT_TRUE(other.Open(folder_ / "copy").ok());
  other.Write({});
  EXPECT_EQ(Recall(), kNoted);
}

TEST_P(NoteOfWhatWasRevealed, OfVersionTwoIsRead) {
  // The layout, the count of writes, and the current slot.
  const std::array<uint64_t, 10> page{2, 0, uint64_t{3} << 32 | 7, 0, 0, 5, 6, 4, 99, 0};
  std::fstream(folder_ / "run" / "revealed").write(reinterpret_cast<const char*>(page.data()), sizeof page);
  EXPECT_EQ(Recall(), kNoted);
}

TEST_P(NoteOfWhatWasRevealed, InAnotherLayoutSaysNothing) {
  std::fstream(folder_ / "run" / "revealed").put(1);
  EXPECT_EQ(Recall(), pair::Revealed{});
}

}  // namespace
}  // namespace hitless::host
