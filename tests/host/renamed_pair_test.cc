#include <gtest/gtest.h>

#include "host/daemon/ownership.h"
#include "host/retained/hand_in.h"
#include "scratch_folder.h"
#include "spool/traces.h"

namespace hitless::host {
namespace {

// The machine has a spool, and a file of retained reads, of the pair "old".
class RenamedPair : public testing::Test {
 protected:
  RenamedPair() {
    config.state_dir = folder.path();
    config.pair = "new";
    for (const char* name : {"spool", "retained-old"}) std::filesystem::create_directory(folder.path() / name);
    folder.Write("spool/1.spool", "");
    folder.Write("retained-old/file", "");
  }
  bool HasAdopted() const { return exists(ArchivePath(folder.path(), "new") / "file"); }

  ScratchFolder folder;
  Config config;
};

TEST_F(RenamedPair, KeepsItsRetainedReads) {
  EXPECT_EQ(AdoptRetainedReads(config), absl::OkStatus());
  EXPECT_TRUE(HasAdopted());
}

TEST_F(RenamedPair, IsNotMistakenForAnotherThatHasTakenOverTheMachine) {
  std::filesystem::remove_all(folder.path() / "spool");
  EXPECT_EQ(AdoptRetainedReads(config), absl::OkStatus());
  std::filesystem::create_directory(folder.path() / "spool");
  folder.Write("spool/2.spool", "");
  ASSERT_EQ(NoteOwnership(folder.path(), "new", /*has_heard_mate=*/true), absl::OkStatus());
  EXPECT_EQ(AdoptRetainedReads(config), absl::OkStatus());
  EXPECT_FALSE(HasAdopted());
}

TEST_F(RenamedPair, DoesNotGuessAmongSeveralFormerNames) {
  std::filesystem::create_directory(folder.path() / "retained-older");
  EXPECT_TRUE(absl::IsFailedPrecondition(AdoptRetainedReads(config)));
  EXPECT_FALSE(HasAdopted());
}

TEST(ReplacedMachine, CanBeCleanedForAnotherPairAndKeepsItsTraceForTheFirst) {
  const ScratchFolder folder;
  DiskFolder spools(SpoolPath(folder.path()));
  const spool::Index trace = spool::TraceOf({.head = spool::Head{.origin = spool::Origin{.keepers = {{}}}}}).value();
  const std::string name = spool::FileName(trace.label.id);
  ASSERT_FALSE(spools.Append(name, 0, spool::FramesOf(trace.label, *trace.head).front()));
  ASSERT_EQ(NoteOwnership(folder.path(), "first", /*has_heard_mate=*/true), absl::OkStatus());
  const auto clean = [&] {
    StowTraces(folder.path());
    ForgetOwnership(folder.path());
  };

  folder.Write("spool/0000000000000001.spool", "");
  clean();
  EXPECT_EQ(ReadOwner(folder.path()), "first") << "that file may have messages";
  std::filesystem::remove(SpoolPath(folder.path()) / "0000000000000001.spool");
  clean();
  EXPECT_EQ(ReadOwner(folder.path()), std::nullopt);
  for (const char* const pair : {"second", "first"}) {
    Config config;
    config.pair = pair;
    config.state_dir = folder.path();
    ASSERT_EQ(RestoreTraces(config), absl::OkStatus());
    EXPECT_EQ(exists(SpoolPath(folder.path()) / name), config.pair == "first");
  }
  EXPECT_EQ(ReadOwner(folder.path()), "first");
}

}  // namespace
}  // namespace hitless::host
