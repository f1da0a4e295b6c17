#include "host/wal/wal.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <map>
#include <random>

#include "host/spool/disk_folder.h"
#include "host/wal/plain_segment.h"
#include "log/recovery.h"
#include "loopback_pair.h"
#include "spool/stripes.h"

// Runs in place of each sync. The sync fails if this returns false.
static std::atomic<bool (*)(int file)> on_sync = nullptr;

extern "C" int fdatasync(int file) {
  if (const auto hook = on_sync.load(); hook && !hook(file)) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fdatasync, file));
}

// Runs before each read. The read fails if this returns false.
static std::atomic<bool (*)(int file, size_t size)> on_read = nullptr;

// Likewise. It returns how much may be read, and the read fails if that is nothing.
static std::atomic<size_t (*)(int file, size_t size)> before_read = nullptr;

extern "C" ssize_t ReadOrFail(int file, void* bytes, size_t size) asm("read");
ssize_t ReadOrFail(int file, void* bytes, size_t size) {
  const auto limit = before_read.load();
  if (limit) size = limit(file, size);
  if (const auto hook = on_read.load(); (hook && !hook(file, size)) || (limit && size == 0)) {
    errno = EIO;
    return -1;
  }
  static const auto next = reinterpret_cast<ssize_t (*)(int, void*, size_t)>(dlsym(RTLD_NEXT, "read"));
  return next(file, bytes, size);
}

// In each file. Its parity always has room.
static std::atomic<size_t> room_for_stream = SIZE_MAX;

extern "C" ssize_t WriteOrFail(int file, const void* bytes, size_t size, size_t offset) asm("pwrite");
ssize_t WriteOrFail(int file, const void* bytes, size_t size, size_t offset) {
  if (offset < hitless::host::WalFile::kSize - hitless::host::ParityBlocks::kSize) {
    if (offset >= room_for_stream) {
      errno = ENOSPC;
      return -1;
    }
    size = std::min(size, room_for_stream - offset);
  }
  return syscall(SYS_pwrite64, file, bytes, size, offset);
}

static std::atomic<bool> disk_is_full = false;

extern "C" int statfs(const char* path, struct statfs* system) noexcept {
  const int result = static_cast<int>(syscall(SYS_statfs, path, system));
  if (disk_is_full) system->f_bavail = 0;
  return result;
}

// A process that gets to that step ends before it.
static std::atomic<int> steps_until_crash = -1;

static int Step(long call, auto... arguments) {
  if (steps_until_crash >= 0 && steps_until_crash-- == 0) _exit(1);
  return static_cast<int>(syscall(call, arguments...));
}

extern "C" int unlink(const char* path) noexcept { return Step(SYS_unlinkat, AT_FDCWD, path, 0); }
extern "C" int rename(const char* from, const char* to) noexcept {
  return Step(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
}
extern "C" int chmod(const char* path, mode_t mode) noexcept { return Step(SYS_fchmodat, AT_FDCWD, path, mode); }
extern "C" int renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) noexcept {
  return Step(SYS_renameat2, from_folder, from, to_folder, to, flags);
}

namespace hitless::host {
namespace {

replication::WalAppend AsAppend(std::string_view text) { return {Bytes(text.begin(), text.end())}; }

using Contents = std::map<uint64_t, std::string>;

constexpr size_t kSector = 512;

std::string Load(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

std::filesystem::path PathOf(int file) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file));
}

// It has no zero, and no period that a misplaced sector could hide in.
std::string Noise(size_t size, unsigned seed) {
  std::minstd_rand dice(seed);
  std::string noise(size, 0);
  for (char& byte : noise) byte = static_cast<char>(1 + dice() % 255);
  return noise;
}

class WalTest : public testing::Test {
 protected:
  ~WalTest() override {
    on_sync = nullptr;
    on_read = nullptr;
  }

  // As a process would: recovers, works, and exits. Returns what it recovered, without the zeros that may follow.
  Contents Live(const std::function<void(Wal&)>& work = [](Wal&) {}) {
    Wal wal(folder_.path(), log_,
            {.synced =
                 [&](std::vector<uint64_t> tickets) {
                   const std::lock_guard lock(mutex_);
                   synced_.insert(synced_.end(), tickets.begin(), tickets.end());
                   last_synced_ = tickets.back();
                   last_synced_.notify_all();
                 },
             .failed =
                 [&](uint64_t segment, std::string) {
                   const std::lock_guard lock(mutex_);
                   failed_.push_back(segment);
                 },
             .lost =
                 [&](uint64_t segment) {
                   const std::lock_guard lock(mutex_);
                   lost_.insert(segment);
                 }});
    Contents found;
    const auto take = [&](SegmentNumbers numbers, ByteView piece) {
      found[numbers.segment].append(piece.begin(), piece.end());
    };
    const auto on_unreadable = [&](auto...) { found.rbegin()->second.insert(0, "unreadable "); };
    const auto on_revoked = [&] { found.rbegin()->second.insert(0, "revoked "); };
    EXPECT_TRUE(wal.Recover(take, on_unreadable, on_revoked).ok());
    for (auto& [segment, bytes] : found) bytes.erase(bytes.find_last_not_of('\0') + 1);
    work(wal);
    return found;
  }

  void AppendAndWait(Wal& wal, uint64_t segment, const std::string& bytes) {
    const uint64_t before = last_synced_;
    wal.Append(segment, AsAppend(bytes), before + 1);
    last_synced_.wait(before);
  }

  static void AwaitKeeper(Wal& wal) {
    const auto idle = std::make_shared<std::promise<void>>();
    const std::future<void> done = idle->get_future();
    wal.WhenIdle([idle] { idle->set_value(); });
    done.wait();
  }

  void WritePlain(uint64_t segment, const std::string& bytes) {
    folder_.Write(PlainSegmentPath(folder_.path(), segment).filename().string(), bytes);
  }
  WalFolder Survey() const { return *WalFolder::Survey(folder_.path()); }
  std::filesystem::path FileOf(uint64_t segment, int index = 0) const {
    const SegmentFiles files = Survey().segments.at(segment);
    return std::next(files.chain.begin(), index)->second;
  }
  bool HoldsNothing() const {
    RemoveUnusedWalFiles(folder_.path());
    return std::filesystem::is_empty(folder_.path());
  }

  ScratchFolder folder_;
  RecordingLog log_;
  std::mutex mutex_;
  std::vector<uint64_t> synced_, failed_;
  std::set<uint64_t> lost_;
  std::atomic<uint64_t> last_synced_ = 0;
};

TEST_F(WalTest, NextProcessRecoversWhatWasSynced) {
  folder_.Write("notes.wal", "not ours");
  Live([](Wal& wal) {
    wal.Append(9, AsAppend("ab"), 1);
    wal.Append(9, AsAppend("c"), 2);
    wal.Append(10, {}, 3);
  });
  EXPECT_EQ(synced_, (std::vector<uint64_t>{1, 2, 3}));
  EXPECT_EQ(Live(), (Contents{{9, "abc"}, {10, ""}}));
}

// As version 1.0.0 marks a segment that it has given up.
class RevokedSegment : public WalTest {
 protected:
  RevokedSegment() {
    WritePlain(1, "a");
    std::filesystem::rename(segment_, RevokedPath(segment_));
    WritePlain(1, "");
    for (const auto& file : {segment_, RevokedPath(segment_)}) chmod(file.c_str(), S_IRUSR);
  }

  const std::filesystem::path segment_ = PlainSegmentPath(folder_.path(), 1);
};

TEST_F(RevokedSegment, IsRecoveredAsSuchAndRemovedWhole) {
  Live([](Wal& wal) { wal.Append(2, AsAppend("b"), 1); });
  EXPECT_EQ(Live([](Wal& next) { next.Remove(0, 3); }), (Contents{{1, "revoked a"}, {2, "b"}}));
  EXPECT_TRUE(HoldsNothing());
}

TEST_F(RevokedSegment, StaysRevokedIfItsAdoptionIsRepeated) {
  for (int time = 0; time < 2; ++time) ASSERT_TRUE(AdoptPlainSegment(folder_.path(), {1, 1}).ok());
  EXPECT_EQ(Live(), (Contents{{1, "revoked a"}}));
}

// An earlier version removed only the empty file, and its number was then used again.
TEST_F(RevokedSegment, ThatAnEarlierVersionLeftIsNotTakenForALaterOne) {
  std::filesystem::remove(segment_);
  WritePlain(1, "");
  EXPECT_EQ(Live(), (Contents{{1, ""}}));
}

TEST_F(RevokedSegment, IsRecoveredThoughTheFilesHaveLostTheirModes) {
  for (const auto& file : std::filesystem::directory_iterator(folder_.path())) chmod(file.path().c_str(), 0600);
  EXPECT_EQ(Live(), (Contents{{1, "revoked a"}}));
}

TEST_F(WalTest, LogOfAVersionBeforeTheFirstStableOneIsRefusedAndLeftAlone) {
  folder_.Write("00000000000000000007.journal", "acknowledged");
  Wal wal(folder_.path(), log_, {});
  EXPECT_TRUE(absl::IsFailedPrecondition(wal.Recover([](SegmentNumbers, ByteView) {}, [](auto...) {})));
  EXPECT_TRUE(std::filesystem::exists(folder_.path() / "00000000000000000007.journal"));
}

TEST_F(WalTest, TicketIsReportedOnlyOnceItsBytesHaveBeenSynced) {
  static std::atomic<bool> durable;
  durable = false;
  on_sync = [](int file) {
    durable = Load("/proc/self/fd/" + std::to_string(file)).find("seven b") != std::string::npos;
    return true;
  };
  std::vector<bool> durable_when_reported;
  {
    Wal wal(folder_.path(), log_, {.synced = [&](std::vector<uint64_t>) {
              durable_when_reported.push_back(durable);
              on_sync = nullptr;
            }});
    wal.Append(1, AsAppend("seven b"), 1);
  }
  EXPECT_EQ(durable_when_reported, std::vector<bool>{true});
}

TEST_F(WalTest, RemovalTakesEarlierSegmentsOfAnyProcessAndNoLaterOne) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  Live([](Wal& wal) {
    wal.Append(2, AsAppend("b"), 1);
    wal.Append(3, AsAppend("c"), 2);
    wal.Remove(0, 3);
    wal.Append(3, AsAppend("d"), 3);
  });
  EXPECT_EQ(Live(), (Contents{{3, "cd"}}));
}

TEST_F(WalTest, ExistingSegmentIsNeverOverwritten) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("old"), 1); });
  Live([](Wal& wal) { wal.Append(1, AsAppend("new"), 2); });
  EXPECT_EQ(failed_, std::vector<uint64_t>{1});
  EXPECT_EQ(Live(), (Contents{{1, "old"}}));
}

TEST_F(WalTest, SegmentThatCannotBeReadIsNotTakenForATornTail) {
  const auto is_sound = [&] {
    log::Recovery recovery(log_);
    Wal wal(folder_.path(), log_, {});
    EXPECT_TRUE(wal.Recover([&](SegmentNumbers numbers, ByteView piece) { recovery.Read(numbers.segment, piece); },
                            [&](bool has_end, auto) { recovery.OnUnreadable(has_end); })
                    .ok());
    return recovery.Finish().at(0).remains.sound;
  };
  Bytes facts, segment;
  AppendRecord(facts, sctp::Founded{.next_id = {1}});
  AppendRecord(facts, log::SnapshotEnded{});
  replication::AppendEntry(segment, 1, replication::SegmentHeader{});
  replication::AppendEntry(segment, 1, replication::WalBatch{.position = {1}, .facts = facts});
  Live([&](Wal& wal) { wal.Append(1, {segment}, 1); });
  EXPECT_TRUE(is_sound());

  std::filesystem::create_directory(PlainSegmentPath(folder_.path(), 2));  // which opens, and then fails every read
  EXPECT_FALSE(is_sound());
}

TEST_F(WalTest, FullDiskFailsTheSegmentOnceAndConfirmsNothingMoreOfIt) {
  room_for_stream = 4 * kKiB;
  Live([](Wal& wal) {
    wal.Append(1, AsAppend(Noise(5000, 1)), 1);
    wal.Append(1, {}, 2);
    wal.Append(2, AsAppend("fits"), 3);
  });
  room_for_stream = SIZE_MAX;
  EXPECT_EQ(failed_, std::vector<uint64_t>{1});
  EXPECT_EQ(synced_, std::vector<uint64_t>{3});
}

TEST_F(WalTest, SegmentWhoseSyncFailsInARecoveryIsReadAndCannotBeResumed) {
  WritePlain(1, "a");
  Live([](Wal& wal) { wal.Append(2, AsAppend("b"), 1); });
  on_sync = [](int) { return false; };
  EXPECT_EQ(Live(), (Contents{{1, "unreadable a"}, {2, "unreadable b"}}));
}

TEST_F(WalTest, ReadThatFailsAFewTimesIsTriedAgain) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  static int failures;
  failures = 3;
  on_read = [](int, size_t) { return failures-- <= 0; };
  EXPECT_EQ(Live(), (Contents{{1, "a"}}));
  EXPECT_LT(failures, 0);
}

TEST_F(WalTest, BlockThatCannotBeReadHidesNothingBehindIt) {
  std::string bytes = Noise(20'000, 1);
  Live([&](Wal& wal) { wal.Append(1, AsAppend(bytes), 1); });
  static size_t end_of_damage;
  static std::filesystem::path damaged;
  damaged = FileOf(1);
  on_read = [](int file, size_t size) {
    if (PathOf(file) != damaged) return true;  // The stock may have a file by now.
    const auto at = static_cast<size_t>(lseek(file, 0, SEEK_CUR));
    return at + size <= 4 * kKiB || at >= end_of_damage;
  };
  end_of_damage = 8 * kKiB;
  EXPECT_TRUE(Live() == (Contents{{1, bytes}}));
  end_of_damage = 12 * kKiB;
  bytes.replace(8 * 492, 16 * 492, 16 * 492, '\0');
  EXPECT_TRUE(Live() == (Contents{{1, "unreadable " + bytes}}));
}

TEST_F(WalTest, ProcessThatIsShortOfDescriptorsTakesNoFileForDamaged) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  const std::filesystem::path path = FileOf(1);
  rlimit usual;
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none = {0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const absl::Status read = ReadFromDisk(path, [](ByteView) {});
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_TRUE(absl::IsFailedPrecondition(read)) << read;
}

TEST_F(WalTest, ShortFirstFileThatHasLostEveryStampHidesNoLaterOne) {
  WalFile first = *WalFile::Create(folder_.path(), {1, 0}), second = *WalFile::Create(folder_.path(), {1, 3});
  ASSERT_TRUE(first.Append(AsBytes("one")).ok() && first.Sync().ok());
  ASSERT_TRUE(second.Append(AsBytes("two")).ok() && second.Sync().ok());
  std::ofstream(first.path()) << std::string(4 * kKiB, '\0');
  EXPECT_EQ(Live(), (Contents{{1, "unreadable two"}}));
}

TEST_F(WalTest, DamagedSegmentOutlastsItsRemoval) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  const std::filesystem::path path = FileOf(1);
  const std::string bytes = Load(path);
  Live([](Wal& wal) {
    wal.Preserve(1);
    wal.Remove(0, 2);
  });
  EXPECT_EQ(Live(), Contents{});
  EXPECT_TRUE(Load(folder_.path() / kDamagedWalFolder / path.filename()) == bytes);
}

TEST_F(WalTest, FileThatCannotTellItsPlaceLeavesTheWalInDoubt) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  std::filesystem::remove(ManifestPath(folder_.path()));
  std::filesystem::create_directory(NewWalFilePath(folder_.path()));  // which opens, and then fails every read
  EXPECT_EQ(Live(), (Contents{{1, "a"}, {2, "unreadable "}}));
}

TEST_F(WalTest, UnusedFileWithABadSectorLeavesNoDoubtBesideASoundManifest) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  const std::filesystem::path unused = NewWalFilePath(folder_.path());
  folder_.Write(unused.filename().string(), std::string(WalFile::kSize, 0));
  static std::filesystem::path bad;
  bad = unused;
  on_read = [](int file, size_t) { return PathOf(file) != bad || lseek(file, 0, SEEK_CUR) >= 4096; };
  EXPECT_EQ(Live(), (Contents{{1, "a"}}));
  EXPECT_FALSE(std::filesystem::exists(unused));
}

// As Linux does it: one bad sector fails all of its folio, unless the read is direct, and a read stops short of that.
class BadSectorInALargeFolio : public WalTest {
 protected:
  static constexpr size_t kFolio = 128 * kKiB, kBad = kFolio + 8 * kKiB;

  static inline int tries_of_the_bad_block = 0;

  static void Spoil() {
    tries_of_the_bad_block = 0;
    before_read = [](int file, size_t size) {
      const bool is_direct = (fcntl(file, F_GETFL) & O_DIRECT) != 0;
      const size_t at = lseek(file, 0, SEEK_CUR), begin = is_direct ? kBad : kFolio;
      tries_of_the_bad_block += is_direct && at == kBad;
      if (at < begin) return std::min(size, begin - at);
      return at < begin + (is_direct ? 4 * kKiB : kFolio) ? 0 : size;
    };
  }
  void SetUp() override {
    if (!FileDescriptor(open((folder_.path() / "trial").c_str(), O_RDWR | O_CREAT | O_DIRECT, 0600)).valid())
      GTEST_SKIP() << "This file system has no direct reads.";
  }
  void TearDown() override { before_read = nullptr; }

  const std::string bytes_ = Noise(3 * kFolio, 1);
};

TEST_F(BadSectorInALargeFolio, CostsTheWalNothing) {
  Live([&](Wal& wal) { wal.Append(1, AsAppend(bytes_), 1); });
  Spoil();
  EXPECT_TRUE(Live() == (Contents{{1, bytes_}}));
  EXPECT_LE(tries_of_the_bad_block, 6) << "peers give up while a recovery waits for what the parity has";
}

TEST_F(BadSectorInALargeFolio, FailsOnlyItsOwnBlockOfASpoolAndIsNotTakenForTheEnd) {
  folder_.Write("spool", bytes_);
  Spoil();
  DiskFolder folder(folder_.path());
  EXPECT_EQ(folder.Read("spool", 0, bytes_.size()), std::nullopt);
  const spool::Legible read = spool::ReadLegible(folder, "spool", 100, bytes_.size());
  EXPECT_EQ(read.unread_blocks, 1U);
  EXPECT_TRUE(std::ranges::equal(read.bytes, AsBytes(std::string(bytes_).replace(kBad, 4096, 4096, '\0').substr(100))));
}

TEST_F(WalTest, FileThatFailsAWriteLeavesNoErrorForTheNextProcess) {
  WalFile file = *WalFile::Create(folder_.path(), {1, 0});
  static int syncs;
  syncs = 0;
  on_sync = [](int) { return ++syncs == 0; };
  room_for_stream = 0;
  const bool has_failed = file.Append(AsBytes("one")).ok() && !file.Sync().ok();
  room_for_stream = SIZE_MAX;
  EXPECT_TRUE(has_failed);
  EXPECT_EQ(syncs, 1) << "only a sync collects the error of the parity's write";
}

TEST_F(WalTest, TwoWalsInOneFolderAreRefusedAndLeftAlone) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  const std::filesystem::path first = FileOf(1), aside = folder_.path() / "aside";
  std::filesystem::rename(first, aside);
  std::filesystem::remove(ManifestPath(folder_.path()));
  Live([](Wal& wal) { wal.Append(1, AsAppend("b"), 2); });
  std::filesystem::rename(aside, first);
  EXPECT_TRUE(absl::IsFailedPrecondition(
      Wal(folder_.path(), log_, {}).Recover([](SegmentNumbers, ByteView) {}, [](auto...) {})));
  EXPECT_TRUE(std::filesystem::remove(first));
  EXPECT_EQ(Live(), (Contents{{1, "b"}}));
}

// Version 1.0.0 has run after this one, and has numbered its segments from 1 again.
class RolledBack : public WalTest {
 protected:
  RolledBack() {
    Live([](Wal& wal) {
      wal.Append(2, AsAppend("a"), 1);
      wal.Append(3, AsAppend("b"), 2);
    });
    WritePlain(1, "c");
    WritePlain(2, "d");
  }

  const Contents all_ = {{2, "a"}, {3, "b"}, {4, "c"}, {5, "d"}};
};

TEST_F(RolledBack, SegmentsStayInTheOrderOfTheirWritingThroughEveryChangeOfVersion) {
  EXPECT_EQ(Live([](Wal& wal) { wal.Append(6, AsAppend("e"), 1); }), all_);
  WritePlain(1, "f");
  EXPECT_EQ(Live(), (Contents{{2, "a"}, {3, "b"}, {4, "c"}, {5, "d"}, {6, "e"}, {7, "f"}}));
}

TEST_F(RolledBack, RemovalSparesALaterSegmentThatWasWrittenUnderTheSameNumber) {
  Live([](Wal& wal) { wal.Remove(0, 4); });
  EXPECT_EQ(Live([](Wal& wal) { wal.Remove(0, 6); }), (Contents{{4, "c"}, {5, "d"}}));
  EXPECT_TRUE(HoldsNothing());
}

TEST_F(RolledBack, StartThatWritesNothingLeavesTheEarlierVersionItsFiles) {
  Live([](Wal& wal) { wal.Remove(0, 0); });
  EXPECT_EQ(*ListPlainSegments(folder_.path()), (std::set<uint64_t>{1, 2}));
}

TEST_F(RolledBack, RemovalThatAFailedAdoptionHasPutOffIsMadeLater) {
  Live([&](Wal& wal) {
    const std::filesystem::path obstacle = AdoptedSegmentPath(folder_.path(), Survey().unadopted.front());
    std::filesystem::create_directory(obstacle);
    wal.Remove(0, 6);
    while (!log_.Has("wal_not_removed")) std::this_thread::yield();
    std::filesystem::remove(obstacle);
    wal.Restock();
  });
  EXPECT_TRUE(HoldsNothing());
}

TEST_F(RolledBack, CrashInTheAdoptionKeepsTheOrder) {
  ASSERT_TRUE(AdoptPlainSegment(folder_.path(), Survey().unadopted.front()).ok());
  EXPECT_EQ(Live(), all_);
}

TEST_F(WalTest, LineageThatWasWrittenAfterARollbackIsTheOneToResume) {
  const auto segment_of = [](uint64_t number, Epoch epoch) {
    Bytes facts, segment;
    AppendRecord(facts, sctp::Founded{.next_id = {1}});
    AppendRecord(facts, log::SnapshotEnded{});
    replication::AppendEntry(segment, number, replication::SegmentHeader{.name = {epoch.value, {7, epoch}, epoch}});
    replication::AppendEntry(segment, number, replication::WalBatch{.position = {1}, .facts = facts});
    return segment;
  };
  Live([&](Wal& wal) { wal.Append(2, {segment_of(2, Epoch{3})}, 1); });
  const Bytes later = segment_of(1, Epoch{5});
  WritePlain(1, std::string(later.begin(), later.end()));

  for (const uint64_t next : {4, 5}) {  // before the adoption, and after it
    log::Recovery recovery(log_);
    Wal wal(folder_.path(), log_, {.synced = [](auto) {}});
    const auto take = [&](SegmentNumbers numbers, ByteView piece) {
      recovery.Read(numbers.segment, piece, numbers.written_as);
    };
    ASSERT_TRUE(wal.Recover(take, [](auto...) {}).ok());
    const std::vector<log::Recovery::Found> found = recovery.Finish();
    ASSERT_EQ(found.size(), 2);
    EXPECT_EQ(found.back().remains.epoch, Epoch{5});
    EXPECT_TRUE(found.back().remains.sound);
    EXPECT_EQ(found.back().first_segment, 3);
    wal.Append(next, {}, 1);
  }
}

TEST_F(WalTest, AppendsOfEverySizeAreRecoveredFromAChainOfFiles) {
  std::string all;
  Live([&](Wal& wal) {
    for (const size_t size : {1, 491, 492, 3936, 0, 2952, 1, 1'100'000, 9'000'000, 7, 3'000'000, 100}) {
      all += Noise(size, size);
      AppendAndWait(wal, 1, all.substr(all.size() - size));
    }
  });
  EXPECT_GE(Survey().segments.at(1).chain.size(), 4u);
  EXPECT_TRUE(Live() == (Contents{{1, all}}));
}

class LongSegment : public WalTest {
 protected:
  LongSegment() {
    Live([&](Wal& wal) { wal.Append(1, AsAppend(bytes_), 1); });
  }

  const std::string bytes_ = Noise(2 * WalFile::kSize, 1);
};

TEST_F(LongSegment, ThatLacksAFileIsNotTakenForAShorterOne) {
  std::filesystem::remove(FileOf(1, 1));
  EXPECT_TRUE(Live().at(1).starts_with("unreadable " + bytes_.substr(0, 3 * kMiB)));
}

TEST_F(LongSegment, ThatLacksItsFirstFileIsNotTakenForARemovedOne) {
  std::filesystem::remove(FileOf(1));
  const std::string found = Live().at(1);
  EXPECT_TRUE(found.starts_with("unreadable ") && found.ends_with(bytes_.substr(WalFile::kSize)));
}

TEST_F(WalTest, FileThatSomebodyHasRemovedConfirmsNothingMore) {
  Live([&](Wal& wal) {
    AppendAndWait(wal, 1, "a");
    std::filesystem::remove(FileOf(1));
    wal.Append(1, AsAppend("b"), 2);
  });
  EXPECT_EQ(synced_, std::vector<uint64_t>{1});
  EXPECT_EQ(lost_, std::set<uint64_t>{1});
}

TEST_F(WalTest, FileThatSomebodyHasRemovedIsNotLeftUnnoticedForOneOfTheStock) {
  if (!FileStock(folder_.path()).IsShort()) GTEST_SKIP() << "There is no stock in memory.";
  Live([&](Wal& wal) {
    while (wal.reserve() < 2 * WalFile::kSize) std::this_thread::yield();
    AppendAndWait(wal, 1, Noise(3800 * kKiB, 1));  // which nearly fills a file
    std::filesystem::remove(FileOf(1));
    wal.Append(1, AsAppend("b"), 2);
  });
  EXPECT_EQ(synced_, std::vector<uint64_t>{1});
  EXPECT_EQ(lost_, std::set<uint64_t>{1});
}

TEST_F(WalTest, FileThatSomebodyHasRemovedIsMissedThoughNothingIsWritten) {
  Live([&](Wal& wal) {
    AppendAndWait(wal, 1, "a");
    std::filesystem::remove(FileOf(1));
    wal.Restock();
  });
  EXPECT_EQ(lost_, std::set<uint64_t>{1});
  EXPECT_EQ(std::set(failed_.begin(), failed_.end()), lost_);
}

TEST_F(WalTest, FileThatSomebodyHasEmptiedIsMissedWhoeverHasWrittenIt) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  Live([&](Wal& wal) {
    AppendAndWait(wal, 2, "b");
    for (const std::filesystem::path& path : {FileOf(1), FileOf(2)}) std::filesystem::resize_file(path, 0);
    wal.Restock();
  });
  EXPECT_EQ(lost_, (std::set<uint64_t>{1, 2}));
}

TEST_F(WalTest, WideDamageToTheLastSyncOfAQuietLogDoesNotPassForATornWrite) {
  Live([&](Wal& wal) {
    AppendAndWait(wal, 1, Noise(20'000, 1));
    const std::string synced = Load(FileOf(1));
    for (int round = 0; round < 2000 && Load(FileOf(1)) == synced; ++round) wal.Restock();
    EXPECT_FALSE(Load(FileOf(1)) == synced) << "nothing vouches for the last sync";
  });
  const std::filesystem::path path = FileOf(1);
  std::ofstream(path, std::ios::in) << std::string(8 * kKiB, '\0');
  EXPECT_TRUE(Live().at(1).starts_with("unreadable "));
}

TEST_F(WalTest, FileThatHasLostItsEndDoesNotPassForATornWrite) {
  Live([&](Wal& wal) { AppendAndWait(wal, 1, Noise(20'000, 1)); });
  const std::filesystem::path path = FileOf(1);
  for (const size_t size : {8 * kKiB, WalFile::kSize, size_t{0}, WalFile::kSize}) {
    std::filesystem::resize_file(path, size);
    EXPECT_TRUE(Live()[1].starts_with("unreadable ")) << size;
  }
}

// Two segments of one and three files. Each file of the folder, in turn, is missing, empty or cut short.
TEST_F(WalTest, AnyFileThatIsMissingEmptyOrCutShortCostsNothingOrIsReported) {
  const Contents written{{1, Noise(5000, 1)}, {2, Noise(9 * kMiB, 2)}};
  Live([&](Wal& wal) {
    for (const auto& [segment, bytes] : written) AppendAndWait(wal, segment, bytes);
  });
  RemoveUnusedWalFiles(folder_.path());
  std::map<std::filesystem::path, std::string> files;
  for (const auto& entry : std::filesystem::directory_iterator(folder_.path())) files[entry] = Load(entry);
  ASSERT_GE(files.size(), 5U);
  for (const auto& [victim, whole] : files) {
    for (const int percent : {-1, 0, 1, 50}) {
      for (const auto& entry : std::filesystem::directory_iterator(folder_.path())) std::filesystem::remove(entry);
      for (const auto& [path, bytes] : files) {
        if (path != victim) std::ofstream(path) << bytes;
      }
      if (percent >= 0) std::ofstream(victim) << whole.substr(0, whole.size() * percent / 100);
      for (int start = 0; start < 2; ++start) {
        Contents found = Live();
        for (const auto& [segment, bytes] : written) {
          const bool is_reported = found[segment].starts_with("unreadable ");
          EXPECT_TRUE(found[segment] == bytes || is_reported) << victim << ", " << percent << "%, segment " << segment;
          EXPECT_FALSE(is_reported && victim == ManifestPath(folder_.path()));
        }
      }
    }
  }
}

TEST_F(WalTest, ThatHasLostEveryFileStillNamesItsLineage) {
  const Lineage lineage{7, {3}, {11, 12}};
  Live([&](Wal& wal) { wal.Append(4, {.head = Bytes(10, 1), .name = {1, lineage, {5}}}, 1); });
  std::filesystem::remove(FileOf(4));
  log::Recovery recovery(log_, {"echo"});
  const auto take = [&](SegmentNumbers numbers, ByteView piece) { recovery.Read(numbers.segment, piece); };
  const auto on_unreadable = std::bind_front(&log::Recovery::OnUnreadable, &recovery);
  ASSERT_TRUE(Wal(folder_.path(), log_, {}).Recover(take, on_unreadable).ok());
  const std::vector<log::Recovery::Found> found = recovery.Finish();
  ASSERT_EQ(found.size(), 1U);
  EXPECT_TRUE(found[0].damaged);
  ASSERT_EQ(found[0].salvaged.size(), 1U);
  EXPECT_EQ(found[0].salvaged[0]->lineage.id, lineage.id);
  EXPECT_EQ(found[0].salvaged[0]->epoch, Epoch{5});
  EXPECT_EQ(found[0].salvaged[0]->loss_ends_at, std::nullopt);
}

TEST_F(WalTest, FileThatItsProcessHadNoTimeToListIsListedByTheNext) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  std::filesystem::remove(ManifestPath(folder_.path()));
  ASSERT_EQ(Live(), (Contents{{1, "a"}}));
  std::filesystem::remove(FileOf(1));
  EXPECT_EQ(Live(), (Contents{{1, "unreadable "}}));
}

TEST_F(WalTest, RemovalThatHasFailedIsTriedAgain) {
  Live([](Wal& wal) { wal.Append(1, AsAppend("a"), 1); });
  const std::filesystem::path obstacle = folder_.Write(kDamagedWalFolder, "");
  Live([&](Wal& wal) {
    wal.Preserve(1);
    wal.Remove(0, 2);
    while (!log_.Has("wal_not_removed")) std::this_thread::yield();
    std::filesystem::remove(obstacle);
    wal.Restock();
  });
  EXPECT_EQ(Live(), Contents{});
}

TEST_F(LongSegment, IsWholeOrGoneAfterACrashInItsRemoval) {
  for (int steps = 0; !Survey().segments.empty(); ++steps) {
    const pid_t child = fork();
    if (child == 0) {
      Wal wal(folder_.path(), log_, {});
      RemoveUnusedWalFiles(folder_.path());
      wal.Recover([](SegmentNumbers, ByteView) {}, [](auto...) {}).IgnoreError();
      steps_until_crash = steps;
      wal.Remove(0, 2);
      wal.~Wal();
      _exit(0);
    }
    waitpid(child, nullptr, 0);
    for (const auto& [segment, bytes] : Live()) EXPECT_TRUE(bytes.empty() || bytes == bytes_) << steps;
  }
}

// Segment 3 has overwritten the start of a file that segment 1 had filled. Their numbers differ in one bit.
class RecycledFile : public WalTest {
 protected:
  void SetUp() override {
    if (!FileStock(folder_.path()).IsShort()) GTEST_SKIP() << "Nothing is recycled in memory.";
    Live([&](Wal& wal) {
      AppendAndWait(wal, 1, Noise((WalFile::kSize - ParityBlocks::kSize) / kSector * 492, 1));
      // No file is made from now on, so that the stock has only the recycled one.
      on_sync = [](int file) { return lseek(file, 0, SEEK_CUR) == 0; };
      before_ = Load(FileOf(1));
      wal.Remove(1, 2);
      AwaitKeeper(wal);
      AppendAndWait(wal, 3, bytes_);
    });
    path_ = FileOf(3);
    after_ = Load(path_);
  }

  // The power cut has kept the parity back too, and so has come before the manifest had the file.
  Contents RecoverFrom(const std::string& file) {
    std::filesystem::remove(ManifestPath(folder_.path()));
    std::ofstream(path_, std::ios::in) << file.substr(0, kParity) << before_.substr(kParity);
    return Live();
  }

  static constexpr size_t kParity = WalFile::kSize - ParityBlocks::kSize;
  static constexpr size_t kTouched = 8 * kKiB;
  const std::string bytes_ = Noise(5000, 3);
  std::filesystem::path path_;
  std::string before_, after_;
};

TEST_F(RecycledFile, ShowsNothingOfWhatItHeldBefore) {
  ASSERT_TRUE(after_.substr(kTouched, kParity - kTouched) == before_.substr(kTouched, kParity - kTouched));
  EXPECT_EQ(Live(), (Contents{{3, bytes_}}));
}

TEST_F(RecycledFile, HasZerosForEachSectorThatAPowerCutKeptBack) {
  for (size_t sector = 0; sector < 10; ++sector) {
    std::string torn = after_, expected = bytes_;
    torn.replace(sector * kSector, kSector, before_, sector * kSector, kSector);
    expected.replace(sector * 492, 492, 492, '\0');
    EXPECT_EQ(RecoverFrom(torn), (Contents{{3, expected}})) << sector;
  }
}

TEST_F(RecycledFile, IsEmptyIfAPowerCutKeptEverySectorBack) { EXPECT_EQ(RecoverFrom(before_), Contents{}); }

TEST_F(RecycledFile, LosesNothingToAFlippedBitInAStamp) {
  for (const size_t sector : {0, 10}) {
    for (size_t byte = 0; byte < 20; ++byte) {
      std::string flipped = after_;
      flipped[sector * kSector + byte] ^= 1 << byte % 8;
      EXPECT_EQ(RecoverFrom(flipped), (Contents{{3, bytes_}})) << sector << ' ' << byte;
    }
  }
}

// Other files have filled the disk.
class WalOnAFullDisk : public WalTest {
 protected:
  void SetUp() override {
    if (!FileStock(folder_.path()).IsShort()) GTEST_SKIP() << "There is no stock in memory.";
    Live([](Wal& wal) { AwaitReserve(wal); });
    disk_is_full = true;
  }
  ~WalOnAFullDisk() override { disk_is_full = false; }

  static void AwaitReserve(const Wal& wal) {
    while (wal.reserve() < kReserve) std::this_thread::yield();
  }

  static constexpr size_t kReserve = 4 * WalFile::kSize;
};

TEST_F(WalOnAFullDisk, GoesOnInTheFilesThatItHasEvenAfterARestart) {
  const std::string bytes = Noise(5 * kMiB, 1);
  Live([&](Wal& wal) {
    for (uint64_t segment = 1; segment <= 4; ++segment) {
      wal.Restock();
      AwaitKeeper(wal);
      ASSERT_GE(wal.reserve(), 2 * WalFile::kSize);
      AppendAndWait(wal, segment, bytes);
      ASSERT_EQ(WalBytesIn(folder_.path()), kReserve);
      wal.Remove(0, segment);
    }
  });
  EXPECT_TRUE(Live() == (Contents{{4, bytes}}));
}

TEST_F(WalOnAFullDisk, HasTakenTheRoomForItsBacklogBeforehandAndKeepsThatThroughARestart) {
  constexpr size_t kForBacklog = 3 * kReserve;
  disk_is_full = false;
  Live([&](Wal& wal) { wal.Restock(/*stopping=*/false, kForBacklog); });
  disk_is_full = true;
  const std::string bytes(2 * kReserve, 'x');
  Live([&](Wal& wal) {
    wal.Restock(/*stopping=*/false, kForBacklog);
    AwaitKeeper(wal);
    ASSERT_EQ(wal.reserve(), kForBacklog);
    AppendAndWait(wal, 1, bytes);
    EXPECT_EQ(WalBytesIn(folder_.path()), kForBacklog);
    wal.Restock(/*stopping=*/false, 0);
    AwaitKeeper(wal);
    EXPECT_EQ(wal.reserve(), 0U);
  });
  EXPECT_TRUE(Live() == (Contents{{1, bytes}}));
}

TEST_F(WalOnAFullDisk, KeepsItsStockThoughItHasNoBacklogToSave) {
  Live([&](Wal& wal) {
    wal.Restock(/*stopping=*/false, 0);
    AwaitKeeper(wal);
    EXPECT_EQ(wal.reserve(), kReserve);
  });
}

TEST_F(WalOnAFullDisk, LeavesItsReserveToTheSpoolsOfANodeThatStops) {
  Live([&](Wal& wal) {
    wal.Restock(/*stopping=*/true);
    AwaitKeeper(wal);
    EXPECT_EQ(WalBytesIn(folder_.path()), 0u);
  });
}

TEST_F(WalTest, HasTheFilesForItsPeakBeforeThatComesAndMakesNoMore) {
  if (!FileStock(folder_.path()).IsShort()) GTEST_SKIP() << "There is no stock in memory.";
  constexpr size_t kAtPeak = 8 * WalFile::kSize;
  Live([&](Wal& wal) {
    const auto append_and_settle = [&](size_t size) {
      const uint64_t before = last_synced_;
      wal.Append(1, {.head = Bytes(size, 1), .size_at_peak = kAtPeak}, before + 1);
      last_synced_.wait(before);
      wal.Restock();
      for (size_t piece = 0; piece < 2 * kAtPeak / (256 * kKiB); ++piece) AwaitKeeper(wal);
    };
    while (wal.reserve() < 4 * WalFile::kSize) std::this_thread::yield();
    append_and_settle(1);
    EXPECT_EQ(WalBytesIn(folder_.path()), kAtPeak);
    append_and_settle(3 * WalFile::kSize);
    EXPECT_EQ(WalBytesIn(folder_.path()), kAtPeak);
  });
}

TEST_F(WalTest, SegmentMovesToAFileOfTheStockEvenIfSomebodyHasRemovedOne) {
  if (!FileStock(folder_.path()).IsShort()) GTEST_SKIP() << "There is no stock in memory.";
  Live([&](Wal& wal) {
    while (WalBytesIn(folder_.path()) < 4 * WalFile::kSize) std::this_thread::yield();
    RemoveUnusedWalFiles(folder_.path());
    while (!Survey().segments.contains(1) ||
           std::filesystem::file_size(Survey().segments.at(1).chain.rbegin()->second) < WalFile::kSize) {
      AppendAndWait(wal, 1, "a");
    }
  });
  EXPECT_EQ(Live(), (Contents{{1, std::string(synced_.size(), 'a')}}));
}

}  // namespace
}  // namespace hitless::host
