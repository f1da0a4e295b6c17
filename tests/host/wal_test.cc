#include "host/wal/wal.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <map>

#include "host/wal/segment_file.h"
#include "loopback_pair.h"
#include "node/recovery.h"

// How much of the file that was last synced would outlive a loss of power.
static std::atomic<off_t> durable_size = 0;

extern "C" int fdatasync(int file) {
  durable_size = lseek(file, 0, SEEK_CUR);
  return static_cast<int>(syscall(SYS_fdatasync, file));
}

// A process that gets to that step ends before it.
static std::atomic<int> steps_until_crash = -1;

static int Step(long call, auto... arguments) {
  if (steps_until_crash >= 0 && steps_until_crash-- == 0) _exit(1);
  return static_cast<int>(syscall(call, arguments...));
}

extern "C" int unlink(const char* path) noexcept { return Step(SYS_unlinkat, AT_FDCWD, path, 0); }
extern "C" int chmod(const char* path, mode_t mode) noexcept { return Step(SYS_fchmodat, AT_FDCWD, path, mode); }
extern "C" int renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) noexcept {
  return Step(SYS_renameat2, from_folder, from, to_folder, to, flags);
}

namespace hitless::host {
namespace {

using Contents = std::map<uint64_t, std::string>;

class WalTest : public testing::Test {
 protected:
  // As a process would: recovers, works, and exits. Returns what it recovered.
  Contents Live(const std::function<void(Wal&)>& work = [](Wal&) {}) {
    Wal wal(folder_.path(), 0, log_,
            {.synced =
                 [&](std::vector<uint64_t> tickets) { synced_.insert(synced_.end(), tickets.begin(), tickets.end()); },
             .failed = [&](uint64_t segment, std::string) { failed_.push_back(segment); }});
    Contents found;
    EXPECT_TRUE(
        wal.Recover([&](uint64_t segment, ByteView piece) { found[segment].append(piece.begin(), piece.end()); }, [] {})
            .ok());
    work(wal);
    return found;
  }

  ScratchFolder folder_;
  RecordingLog log_;
  std::vector<uint64_t> synced_, failed_;
};

TEST_F(WalTest, NextProcessRecoversWhatWasSynced) {
  folder_.Write("notes.wal", "not ours");
  Live([](Wal& wal) {
    wal.Append(9, AsBytes("ab"), 1);
    wal.Append(9, AsBytes("c"), 2);
    wal.Append(10, {}, 3);
  });
  EXPECT_EQ(synced_, (std::vector<uint64_t>{1, 2, 3}));
  EXPECT_EQ(Live(), (Contents{{9, "abc"}, {10, ""}}));
}

TEST_F(WalTest, RemovalsAreVouchedForOnlyIfNoneHasFailed) {
  Live([](Wal& wal) { wal.Append(1, AsBytes("a"), 1); });
  Live([](Wal& wal) {
    wal.Remove(1, 2);
    wal.SyncRemovals(2);
  });
  std::filesystem::create_directory(SegmentPath(folder_.path(), 2));  // which cannot be unlinked
  Live([](Wal& wal) {
    wal.Remove(2, 3);
    wal.SyncRemovals(3);
  });
  EXPECT_EQ(synced_, (std::vector<uint64_t>{1, 2}));
}

TEST_F(WalTest, RevokedSegmentIsRecoveredAsSuchAndIsEmptyToAnEarlierVersion) {
  Live([](Wal& wal) {
    wal.Append(1, AsBytes("a"), 1);
    for (int times = 0; times < 2; ++times) wal.Revoke(0, 2);
    wal.Append(2, AsBytes("b"), 2);
  });
  EXPECT_TRUE(std::filesystem::is_empty(SegmentPath(folder_.path(), 1)));
  std::string heard;
  Wal wal(folder_.path(), 0, log_, {});
  const auto take = [&](uint64_t, ByteView piece) { heard.append(piece.begin(), piece.end()); };
  EXPECT_TRUE(wal.Recover(
                     take, [] {}, [&] { heard += " revoked "; })
                  .ok());
  EXPECT_EQ(heard, "a revoked b");
  Live([](Wal& next) { next.Remove(0, 3); });
  EXPECT_TRUE(std::filesystem::is_empty(folder_.path()));
}

// An earlier version removed only the empty file, and its number was then used again.
TEST_F(WalTest, RevokedFileThatAnEarlierVersionLeftIsNotTakenForALaterSegment) {
  Live([](Wal& wal) {
    wal.Append(1, AsBytes("stale"), 1);
    wal.Revoke(0, 2);
  });
  std::filesystem::remove(SegmentPath(folder_.path(), 1));
  folder_.Write(SegmentPath(folder_.path(), 1).filename().string(), "");
  std::string heard;
  Wal wal(folder_.path(), 0, log_, {});
  EXPECT_TRUE(wal.Recover([&](uint64_t, ByteView piece) { heard.append(piece.begin(), piece.end()); }, [] {}).ok());
  EXPECT_EQ(heard, "");
}

TEST_F(WalTest, RevokedSegmentIsRecoveredThoughTheFilesHaveLostTheirModes) {
  Live([](Wal& wal) {
    wal.Append(1, AsBytes("acknowledged"), 1);
    wal.Revoke(0, 2);
  });
  for (const auto& file : std::filesystem::directory_iterator(folder_.path())) chmod(file.path().c_str(), 0600);
  std::string heard;
  Wal wal(folder_.path(), 0, log_, {});
  const auto take = [&](uint64_t, ByteView piece) { heard.append(piece.begin(), piece.end()); };
  const auto on_revoked = [&] { heard += " revoked"; };
  EXPECT_TRUE(wal.Recover(
                     take, [] {}, on_revoked)
                  .ok());
  EXPECT_EQ(heard, "acknowledged revoked");
}

class CrashInARevocation : public WalTest, public testing::WithParamInterface<int> {
 protected:
  CrashInARevocation() {
    Live([](Wal& wal) { wal.Append(1, AsBytes("a"), 1); });
    const pid_t child = fork();
    if (child == 0) {
      steps_until_crash = GetParam();
      _exit(!RevokeSegment(segment_));
    }
    waitpid(child, nullptr, 0);
  }

  const std::filesystem::path segment_ = SegmentPath(folder_.path(), 1);
};

TEST_P(CrashInARevocation, LosesNothingAndTheNextProcessCompletesIt) {
  EXPECT_EQ(Live([](Wal& wal) { wal.Revoke(0, 2); }), (Contents{{1, "a"}}));
  EXPECT_TRUE(IsRevoked(segment_));
  EXPECT_EQ(Live([](Wal& wal) { wal.Remove(0, 2); }), (Contents{{1, "a"}}));
  EXPECT_TRUE(std::filesystem::is_empty(folder_.path()));
}

TEST_P(CrashInARevocation, LeavesNothingThatPassesForALaterSegment) {
  std::filesystem::remove(segment_);  // as an earlier version does
  Live([](Wal& wal) { wal.Append(1, {}, 2); });
  EXPECT_EQ(Live(), (Contents{{1, ""}}));
  EXPECT_FALSE(IsRevoked(segment_));
}

INSTANTIATE_TEST_SUITE_P(BeforeStep, CrashInARevocation, testing::Range(0, 4));

TEST_F(WalTest, LogOfAVersionBeforeTheFirstStableOneIsRefusedAndLeftAlone) {
  folder_.Write("00000000000000000007.journal", "acknowledged");
  Wal wal(folder_.path(), 0, log_, {});
  EXPECT_TRUE(absl::IsFailedPrecondition(wal.Recover([](uint64_t, ByteView) {}, [] {})));
  EXPECT_TRUE(std::filesystem::exists(folder_.path() / "00000000000000000007.journal"));
}

TEST_F(WalTest, TicketIsReportedOnlyOnceItsBytesHaveBeenSynced) {
  std::vector<off_t> durable_when_reported;
  durable_size = 0;
  {
    Wal wal(folder_.path(), 0, log_,
            {.synced = [&](std::vector<uint64_t>) { durable_when_reported.push_back(durable_size); }});
    wal.Append(1, AsBytes("seven b"), 1);
  }
  EXPECT_EQ(durable_when_reported, std::vector<off_t>{7});
}

TEST_F(WalTest, RemovalTakesEarlierSegmentsOfAnyProcessAndNoLaterOne) {
  Live([](Wal& wal) { wal.Append(1, AsBytes("a"), 1); });
  Live([](Wal& wal) {
    wal.Append(2, AsBytes("b"), 1);
    wal.Append(3, AsBytes("c"), 2);
    wal.Remove(0, 3);
    wal.Append(3, AsBytes("d"), 3);
  });
  EXPECT_EQ(Live(), (Contents{{3, "cd"}}));
}

TEST_F(WalTest, PreparedSegmentIsWrittenFromItsStartEvenIfSomebodyHasRemovedIt) {
  if (IsInMemory(folder_.path())) GTEST_SKIP() << "Nothing is prepared in memory.";
  Live([&](Wal& wal) {
    for (const uint64_t segment : {1, 2}) {
      const std::filesystem::path path = SegmentPath(folder_.path(), segment);
      wal.Prepare(segment);
      for (std::error_code absent; std::filesystem::file_size(path, absent) == 0 || absent;) std::this_thread::yield();
      if (segment == 2) std::filesystem::remove(path);
      wal.Append(segment, AsBytes("ab"), segment);
    }
  });
  EXPECT_EQ(synced_, (std::vector<uint64_t>{1, 2}));
  const Contents found = Live();
  EXPECT_GT(found.at(1).size(), 2u);
  EXPECT_EQ(found.at(1), "ab" + std::string(found.at(1).size() - 2, 0));
  EXPECT_EQ(found.at(2), "ab");
}

TEST_F(WalTest, ExistingSegmentIsNeverOverwritten) {
  Live([](Wal& wal) { wal.Append(1, AsBytes("old"), 1); });
  Live([](Wal& wal) {
    wal.Prepare(1);
    wal.Append(1, AsBytes("new"), 2);
  });
  EXPECT_EQ(failed_, std::vector<uint64_t>{1});
  EXPECT_EQ(Live(), (Contents{{1, "old"}}));
}

TEST_F(WalTest, SegmentThatCannotBeReadIsNotTakenForATornTail) {
  const auto is_sound = [&] {
    node::Recovery recovery(log_);
    Wal wal(folder_.path(), 0, log_, {});
    EXPECT_TRUE(wal.Recover([&](uint64_t segment, ByteView piece) { recovery.Read(segment, piece); },
                            [&] { recovery.OnUnreadable(); })
                    .ok());
    return recovery.Finish().at(0).remains.sound;
  };
  Bytes facts, segment;
  AppendRecord(facts, sctp::Founded{.next_id = {1}});
  AppendRecord(facts, node::SnapshotEnded{});
  replication::AppendEntry(segment, 1, replication::SegmentHeader{});
  replication::AppendEntry(segment, 1, replication::WalBatch{.position = {1}, .facts = facts});
  Live([&](Wal& wal) { wal.Append(1, segment, 1); });
  EXPECT_TRUE(is_sound());

  std::filesystem::create_directory(SegmentPath(folder_.path(), 2));  // which opens, and then fails every read
  EXPECT_FALSE(is_sound());
}

TEST_F(WalTest, FullDiskFailsTheSegmentOnceAndConfirmsNothingMoreOfIt) {
  rlimit usual;
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tiny = {4, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tiny);
  Live([](Wal& wal) {
    wal.Append(1, AsBytes("too long"), 1);
    wal.Append(1, {}, 2);
    wal.Append(2, AsBytes("fits"), 3);
  });
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_EQ(failed_, std::vector<uint64_t>{1});
  EXPECT_EQ(synced_, std::vector<uint64_t>{3});
}

}  // namespace
}  // namespace hitless::host
