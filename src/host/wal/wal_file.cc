#include "host/wal/wal_file.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <bit>
#include <set>
#include <thread>

#include "base/codec.h"
#include "base/read_around.h"
#include "host/system/disk_read.h"
#include "host/system/durable_file.h"
#include "host/system/errors.h"
#include "host/system/secure_random.h"

namespace hitless::host {
namespace {

constexpr size_t kSectorSize = 512;  // the least that a disk writes at once
constexpr size_t kStampSize = 20;
constexpr size_t kBytesPerSector = kSectorSize - kStampSize;
constexpr size_t kBlockSize = kDiskBlockSize;
constexpr size_t kBytesPerBlock = kBlockSize / kSectorSize * kBytesPerSector;
constexpr size_t kMostBlocksInWrite = 256;
constexpr size_t kParityOffset = WalFile::kSize - ParityBlocks::kSize;

std::string WalFileName(uint32_t salt) { return fmt::format("{:08x}.wal", salt); }

uint32_t SaltOf(const std::filesystem::path& path) {
  uint32_t salt = 0;
  return absl::SimpleHexAtoi(path.stem().string(), &salt) ? salt : 0;
}

// Two salts never give one CRC for the same bytes. So no stamp is valid under another name.
Bytes Stamp(uint32_t salt, PlaceInWal place) {
  Bytes stamp;
  Encoder{stamp}(place.segment, place.offset);
  Encoder{stamp}(Crc32c(stamp, salt));
  return stamp;
}

// A sector whose stamp has lost one bit is still the file's. Otherwise that bit could pass for the end of the WAL.
bool BearsStamp(ByteView sector, ByteView stamp) {
  if (std::memcmp(sector.data(), stamp.data(), kStampSize) == 0) return true;
  int differences = 0;
  for (size_t i = 0; i < kStampSize; ++i) differences += std::popcount(static_cast<uint8_t>(sector[i] ^ stamp[i]));
  return differences == 1;
}

// The salt of an earlier use is forgotten. But its two numbers were small, and noise hardly ever makes such.
bool BearsAnyStamp(ByteView sector) {
  constexpr uint64_t kPlausible = uint64_t{1} << 44;
  PlaceInWal place;
  Decoder{sector}(place.segment, place.offset);
  return place != PlaceInWal{} && place.segment < kPlausible && place.offset < kPlausible;
}

std::vector<Sector> SectorsOf(ByteView file, ByteView stamp) {
  std::vector<Sector> sectors(kParityOffset / kSectorSize, Sector::kStrange);
  for (size_t number = 0; number < std::min(sectors.size(), file.size() / kSectorSize); ++number) {
    const ByteView sector = file.subspan(number * kSectorSize, kSectorSize);
    if (BearsAnyStamp(sector)) sectors[number] = Sector::kUntouched;
    if (BearsStamp(sector, stamp)) sectors[number] = Sector::kWritten;
  }
  return sectors;
}

absl::Status Lost(const std::string& doing) { return absl::DataLossError(SystemError(doing).message()); }

// Repeats the calls on one file that fail. It waits for about its patience in all, so a dead disk holds up a start for
// long only if it has many files.
class Retries {
 public:
  explicit Retries(Patience patience = Patience::kLong) : longest_pause_(patience == Patience::kLong ? 1000ms : 4ms) {}

  bool Until(auto&& succeeds) {
    if (succeeds()) return true;
    bool has_succeeded = succeeds();
    for (; !has_succeeded && errno != ENOENT && errno != EACCES && pause_ < longest_pause_; has_succeeded = succeeds())
      std::this_thread::sleep_for(std::exchange(pause_, 2 * pause_));
    return has_succeeded;
  }

  // As ReadStored. Only a single block is worth waiting for, since ReadAround divides a larger read that fails.
  std::optional<size_t> Read(int file, uint64_t offset, std::span<uint8_t> bytes) {
    std::optional<size_t> size;
    Until([&] { return (size = ReadStored(file, offset, bytes)) || bytes.size() > kBlockSize; });
    return size;
  }

 private:
  const Duration longest_pause_;
  Duration pause_ = 1ms;
};

// An error that is not the disk's says nothing of the file, so no recovery may go on without it.
absl::StatusOr<FileDescriptor> OpenToRead(const std::filesystem::path& path) {
  FileDescriptor file;
  if (Retries().Until([&] { return (file = OpenStoredFile(path)).valid(); })) return file;
  const int error = errno;
  const absl::Status lost = Lost("read " + path.string());
  if (error == EIO || error == EUCLEAN || error == EBADMSG || error == ENOENT) return lost;
  const char* const advice =
      error == EACCES || error == EPERM ? "give it to the gateway's user" : "it is not passed over";
  return absl::FailedPreconditionError(
      fmt::format("{}. It may hold messages, so {}", std::string(lost.message()), advice));
}

// A process that crashed may have left its last appends in memory only, and we are about to build on them. Linux
// reports a failed write once, and from then on serves the unwritten pages from its cache as if they were on the disk.
// So the cache is dropped, unless this very sync fails: it may then have the only copy of some messages.
//
// `unread_blocks` stays zero unless they are all that is wrong.
absl::Status ReadSynced(const std::filesystem::path& path, const TakePiece& take, Patience patience,
                        size_t& unread_blocks) {
  const absl::StatusOr<FileDescriptor> file = OpenToRead(path);
  if (!file.ok()) return file.status();
  const bool is_synced = fdatasync(file->get()) == 0;
  absl::Status status = is_synced ? absl::OkStatus() : Lost("sync " + path.string());
  if (is_synced) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  Retries retries(patience);
  struct stat facts {};
  if (!retries.Until([&] { return fstat(file->get(), &facts) == 0; })) return Lost("read " + path.string());
  Bytes piece;
  for (size_t offset = 0, size = static_cast<size_t>(facts.st_size); offset < size; offset += piece.size()) {
    piece.resize(std::min(kMiB, size - offset));
    const PartialRead read = ReadAround(offset, piece, std::bind_front(&Retries::Read, &retries, file->get()));
    if (read.unread_blocks > 0) status.Update(Lost("read " + path.string()));
    unread_blocks += read.unread_blocks;
    piece.resize(read.size);
    if (piece.empty()) break;
    take(piece);
  }
  if (!is_synced) unread_blocks = 0;
  return status;
}

absl::Status JudgeLackOfParity(const std::filesystem::path& path, bool was_synced = false) {
  if (!was_synced && access(SyncedMarkPath(path).c_str(), F_OK) != 0) return absl::OkStatus();
  return absl::DataLossError(path.string() + " has lost its end");
}

struct Identity {
  std::optional<PlaceInWal> place;
  absl::Status unread;
  std::set<size_t> unread_blocks;
};

// An unused file is read at all those places, and a restart would wait for each in turn, in a hundred files.
void PrefetchRestOfIdentity(int file) {
  for (size_t at = kBlockSize; at < WalFile::kSize; at *= 2)
    posix_fadvise(file, static_cast<off_t>(at), kBlockSize, POSIX_FADV_WILLNEED);
  posix_fadvise(file, kParityOffset, ParityBlocks::kSize, POSIX_FADV_WILLNEED);
}

// Any sector tells. It looks at doubling distances, so that damage to the first ones does not hide the file.
Identity Identify(const std::filesystem::path& path, int file, Patience patience) {
  Identity identity;
  Retries retries(patience);
  const auto read = [&](size_t at, std::span<uint8_t> bytes) {
    if (retries.Read(file, at, bytes)) return true;
    identity.unread_blocks.insert(at / kBlockSize);
    return false;
  };
  for (size_t at = 0; at < WalFile::kSize; at = std::max(2 * at, kSectorSize)) {
    if (at == kBlockSize) PrefetchRestOfIdentity(file);
    Bytes found(kStampSize);
    if (!read(at, found)) identity.unread = Lost("read " + path.string());
    PlaceInWal place;
    Decoder{found}(place.segment, place.offset);
    if (found == Stamp(SaltOf(path), place)) return {place};
  }
  Bytes last(ParityBlocks::kSize);
  for (size_t at = 0; at < last.size(); at += kBlockSize) read(kParityOffset + at, {&last[at], kBlockSize});
  if (const auto label = ParityBlocks(SaltOf(path), last).label()) return {label->place};
  return identity;
}

// It ends with the last sector that bears the stamp.
Bytes StreamIn(ByteView file, ByteView stamp) {
  Bytes stream;
  stream.reserve(file.size());
  for (size_t number = 0; file.size() >= kStampSize; ++number) {
    const ByteView sector = file.first(std::min(kSectorSize, file.size()));
    file = file.subspan(sector.size());
    if (!BearsStamp(sector, stamp)) continue;
    stream.resize(number * kBytesPerSector);
    Append(stream, sector.subspan(kStampSize));
  }
  return stream;
}

struct MendedStream {
  absl::Status status;  // of the reading
  size_t unread_blocks = 0;
  Bytes stream;
  ParityBlocks::Outcome outcome;
  bool has_parity = false;
  bool has_end = false;
  bool lacks_nothing = false;  // though some block was not read
};

MendedStream ReadAndMend(const std::filesystem::path& path, ByteView stamp, Patience patience) {
  MendedStream read;
  Bytes file;
  file.reserve(WalFile::kSize);
  read.status = ReadSynced(path, std::bind_front(&hitless::Append, std::ref(file)), patience, read.unread_blocks);
  read.stream = StreamIn(file, stamp);
  const ParityBlocks parity(SaltOf(path), ByteView(file).subspan(std::min(kParityOffset, file.size())));
  const std::vector<Sector> sectors = SectorsOf(file, stamp);
  read.outcome =
      parity.Mend(read.stream, [&](size_t offset) { return std::span(sectors).subspan(offset / kBytesPerSector); });
  read.has_parity = parity.label().has_value();
  read.has_end = parity.are_both_sound() && read.stream.size() >= parity.latest_size();
  // With one parity unread, a second bad block could hide the last sync.
  read.lacks_nothing =
      read.unread_blocks > 0 && read.outcome.has_all && (read.unread_blocks == 1 || parity.are_both_sound());
  return read;
}

// The next segment builds on this block, so the parity must be free for another. If the disk refuses, the next
// recovery restores it again.
void WriteBack(const std::filesystem::path& path, ByteView stamp, ByteView stream, size_t number) {
  Bytes block;
  for (ByteView rest = stream.subspan(number * kBytesPerBlock); block.size() < kBlockSize;) {
    const ByteView piece = rest.first(std::min(kBytesPerSector, rest.size()));
    rest = rest.subspan(piece.size());
    Append(block, stamp);
    Append(block, piece);
    block.resize(block.size() + kBytesPerSector - piece.size());
  }
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  std::ignore = pwrite(file.get(), block.data(), kBlockSize, static_cast<off_t>(number * kBlockSize));
}

}  // namespace

std::filesystem::path NewWalFilePath(const std::filesystem::path& folder) {
  for (std::error_code ignored;;) {
    std::filesystem::path path = folder / WalFileName(static_cast<uint32_t>(RandomNumber()));
    if (!std::filesystem::exists(path, ignored) && !std::filesystem::exists(RevokedPath(path), ignored)) return path;
  }
}

bool IsWalFile(const std::filesystem::path& path) {
  const std::filesystem::path name = WalFileName(SaltOf(path));
  return path.filename() == name || path.filename() == RevokedPath(name);
}

std::filesystem::path RevokedPath(std::filesystem::path path) { return path.replace_extension(".revoked"); }

std::filesystem::path SyncedMarkPath(std::filesystem::path path) { return path.replace_extension(".synced"); }

absl::Status ReadFromDisk(const std::filesystem::path& path, const TakePiece& take, Patience patience) {
  size_t unread_blocks = 0;
  return ReadSynced(path, take, patience, unread_blocks);
}

bool IsFilled(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file.valid() && lseek(file.get(), 0, SEEK_HOLE) == WalFile::kSize;
}

Bytes Primer(size_t size) {
  const Bytes stamp = Stamp(0, {.offset = 1});
  Bytes sectors(size);
  for (size_t at = 0; at < size; at += kSectorSize) std::ranges::copy(stamp, &sectors[at]);
  return sectors;
}

// Every use begins at the start, so only the end can be blank. That must hold after a crash in here too.
absl::Status Prime(const std::filesystem::path& path) {
  constexpr size_t kPiece = 73 * kBlockSize;
  static_assert(kParityOffset % kPiece == 0);
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_DSYNC | O_CLOEXEC));
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  size_t primed = kParityOffset;
  for (Bytes stamp(kStampSize); primed > 0; primed -= kPiece) {
    if (pread(file.get(), stamp.data(), kStampSize, static_cast<off_t>(primed - kSectorSize)) < 0)
      return SystemError("read " + path.string());
    if (BearsAnyStamp(stamp)) break;
  }
  for (; primed < kParityOffset; primed += kPiece) {
    if (pwrite(file.get(), Primer(kPiece).data(), kPiece, static_cast<off_t>(primed)) != kPiece)
      return absl::UnavailableError("cannot prime " + path.string());
  }
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return absl::OkStatus();
}

// A file that is in use says its place in three blocks, so a single bad one is not worth waiting for.
absl::StatusOr<std::optional<PlaceInWal>> IdentifyWalFile(const std::filesystem::path& path) {
  const absl::StatusOr<FileDescriptor> file = OpenToRead(path);
  if (!file.ok()) return file.status();
  Identity identity = Identify(path, file->get(), Patience::kShort);
  if (identity.unread_blocks.size() > 1) identity = Identify(path, file->get(), Patience::kLong);
  if (identity.place) return identity.place;
  identity.unread.Update(JudgeLackOfParity(path));
  if (!identity.unread.ok()) return identity.unread;
  return std::nullopt;
}

absl::Status ReadWalFile(const std::filesystem::path& path, PlaceInWal place, std::optional<uint64_t> size,
                         bool was_synced, const TakePiece& take, EventLog& log, bool& has_end) {
  const Bytes stamp = Stamp(SaltOf(path), place);
  MendedStream read = ReadAndMend(path, stamp, Patience::kShort);
  if (read.unread_blocks > 0 && !read.lacks_nothing) read = ReadAndMend(path, stamp, Patience::kLong);
  has_end = read.has_end;
  absl::Status status = read.status;
  if (!read.has_parity && !size) status.Update(JudgeLackOfParity(path, was_synced));
  if (read.outcome.has_lost)
    status.Update(absl::DataLossError(path.string() + " has lost more than its parity can restore"));
  if (read.lacks_nothing) status = absl::OkStatus();
  if (read.outcome.mended_block) WriteBack(path, stamp, read.stream, *read.outcome.mended_block);
  if (read.outcome.mended_block || read.lacks_nothing) {
    log.Write(Severity::kWarning, "wal_mended",
              fmt::format("A block of {} was bad or unwritten, and its parity has made up for that. Check the disk, "
                          "unless the gateway died as it wrote.",
                          path.string()));
  }
  take(ByteView(read.stream).first(std::min<uint64_t>(read.stream.size(), size.value_or(UINT64_MAX))));
  // A file is synced before the next is begun.
  if (!status.ok() || !size || read.stream.size() >= *size) return status;
  return absl::DataLossError(
      fmt::format("segment {} lacks {} bytes after {}", place.segment, *size - read.stream.size(), path.string()));
}

absl::StatusOr<WalFile> WalFile::Create(const std::filesystem::path& folder, PlaceInWal place) {
  const std::filesystem::path path = NewWalFilePath(folder);
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.valid()) return SystemError("create " + path.string());
  return WalFile(std::move(file), path, place, Ground::kEmpty);
}

absl::StatusOr<WalFile> WalFile::Overwrite(const std::filesystem::path& path, PlaceInWal place, Ground ground) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.valid()) return SystemError("open " + path.string());
  return WalFile(std::move(file), path, place, ground);
}

WalFile::WalFile(FileDescriptor file, std::filesystem::path path, PlaceInWal place, Ground ground)
    : file_(std::move(file)),
      path_(std::move(path)),
      place_(place),
      stamp_(Stamp(SaltOf(path_), place)),
      ground_(ground),
      name_is_durable_(!grows()),
      parity_(kBytesPerBlock) {
  static_assert(sizeof(Block) == kBlockSize);
  fcntl(file_.get(), F_SETFL, O_DIRECT);
  blocks_.reserve(kMostBlocksInWrite);
  blocks_.emplace_back();
}

size_t WalFile::room() const { return kParityOffset / kBlockSize * kBytesPerBlock - size_; }

// What has not been filled is zeros, under each sector's stamp.
void WalFile::PadLastBlock() {
  uint8_t* const block = blocks_.back().bytes.data();
  const size_t filled = size_ - (first_block_ + blocks_.size() - 1) * kBytesPerBlock;
  for (size_t at = filled / kBytesPerSector * kSectorSize, used = filled % kBytesPerSector; at < kBlockSize;
       at += kSectorSize, used = 0) {
    std::memcpy(block + at, stamp_.data(), kStampSize);
    std::memset(block + at + kStampSize + used, 0, kBytesPerSector - used);
  }
}

absl::Status WalFile::Append(ByteView bytes) {
  HITLESS_ASSERT(bytes.size() <= room());
  parity_.Add(bytes);
  while (!bytes.empty()) {
    if (size_ == (first_block_ + blocks_.size()) * kBytesPerBlock) {
      if (absl::Status written = blocks_.size() < kMostBlocksInWrite ? absl::OkStatus() : WriteBlocks();
          !written.ok()) {
        return written;
      }
      blocks_.emplace_back();
    }
    const size_t sector = size_ % kBytesPerBlock / kBytesPerSector, used = size_ % kBytesPerSector;
    const ByteView piece = bytes.first(std::min(bytes.size(), kBytesPerSector - used));
    uint8_t* const start = &blocks_.back().bytes[sector * kSectorSize];
    std::memcpy(start, stamp_.data(), kStampSize);
    std::copy_n(piece.data(), piece.size(), start + kStampSize + used);
    size_ += piece.size();
    bytes = bytes.subspan(piece.size());
  }
  return absl::OkStatus();
}

absl::Status WalFile::WriteAt(size_t offset, ByteView bytes) {
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t written = pwrite(file_.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    // A disk with larger blocks than ours refuses a direct write only now.
    if (written < 0 && errno == EINVAL && (fcntl(file_.get(), F_GETFL) & O_DIRECT) &&
        fcntl(file_.get(), F_SETFL, 0) == 0)
      continue;
    if (written < 0) return SystemError("write " + path_.string());
    done += static_cast<size_t>(written);
  }
  return absl::OkStatus();
}

Bytes WalFile::Encode(const Parity& parity) const {
  return ParityBlocks::Encode(SaltOf(path_), {place_, ground_ == Ground::kPrimed}, parity);
}

size_t WalFile::TakeParitySlot() { return kParityOffset + syncs_++ % 2 * kBlockSize; }

// It goes through the cache, so that the disk takes it beside the stream's blocks, and not before them.
absl::Status WalFile::BeginToWriteParity() {
  Bytes blocks = Encode(parity_);
  if (syncs_ == 0) hitless::Append(blocks, Encode(Parity(kBytesPerBlock)));
  const size_t offset = TakeParitySlot();
  const int flags = fcntl(file_.get(), F_GETFL);
  fcntl(file_.get(), F_SETFL, 0);
  absl::Status written = WriteAt(offset, blocks);
  fcntl(file_.get(), F_SETFL, flags);
  sync_file_range(file_.get(), kParityOffset, ParityBlocks::kSize, SYNC_FILE_RANGE_WRITE);
  return written;
}

absl::Status WalFile::WriteBlocks() {
  if (!blocks_.empty()) PadLastBlock();
  const ByteView bytes(reinterpret_cast<const uint8_t*>(blocks_.data()), blocks_.size() * kBlockSize);
  if (absl::Status written = WriteAt(first_block_ * kBlockSize, bytes); !written.ok()) return written;
  const size_t full = size_ / kBytesPerBlock - first_block_;
  blocks_.erase(blocks_.begin(), blocks_.begin() + static_cast<ptrdiff_t>(full));
  first_block_ += full;
  return absl::OkStatus();
}

// The other parity then says that this sync has ended.
absl::Status WalFile::VouchForSync() {
  Block block;
  std::ranges::copy(Encode(parity_), block.bytes.begin());
  const iovec whole{block.bytes.data(), kBlockSize};
  const ssize_t written = pwritev2(file_.get(), &whole, 1, static_cast<off_t>(TakeParitySlot()), RWF_DSYNC);
  return written == kBlockSize ? absl::OkStatus() : SystemError("write " + path_.string(), written < 0 ? errno : EIO);
}

// To ask for the file's times would have each later write log finer ones.
absl::Status WalFile::CheckExists() const {
  if (struct statx facts{}; statx(file_.get(), "", AT_EMPTY_PATH, STATX_NLINK, &facts) == 0 && facts.stx_nlink == 0)
    return absl::NotFoundError(path_.string() + " has been removed");
  return absl::OkStatus();
}

absl::Status WalFile::Sync(Copy copy) {
  if (syncs_ > 0 && lseek(file_.get(), 0, SEEK_END) != kSize)
    return absl::NotFoundError(path_.string() + " has been cut short");
  absl::Status written = BeginToWriteParity();
  if (written.ok()) written = WriteBlocks();
  // Even after a failure: Linux keeps the error of a cached write for the next sync, which would be a recovery's.
  if (fdatasync(file_.get()) != 0) written.Update(SystemError("sync " + path_.string()));
  if (!written.ok()) return written;
  const bool could_pass_for_torn = copy == Copy::kOnly && ground_ != Ground::kPrimed;
  if (absl::Status vouched = could_pass_for_torn ? VouchForSync() : absl::OkStatus(); !vouched.ok()) return vouched;
  if (absl::Status exists = CheckExists(); !exists.ok()) return exists;
  return std::exchange(name_is_durable_, true) ? absl::OkStatus() : SyncFolder(path_.parent_path());
}

}  // namespace hitless::host
