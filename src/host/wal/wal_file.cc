#include "host/wal/wal_file.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <bit>
#include <thread>

#include "base/codec.h"
#include "host/system/durable_file.h"
#include "host/system/errors.h"
#include "host/system/secure_random.h"

namespace hitless::host {
namespace {

constexpr size_t kSectorSize = 512;  // the least that a disk writes at once
constexpr size_t kStampSize = 20;
constexpr size_t kBytesPerSector = kSectorSize - kStampSize;
constexpr size_t kBlockSize = 4 * kKiB;
constexpr size_t kBytesPerBlock = kBlockSize / kSectorSize * kBytesPerSector;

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

absl::Status Lost(const std::string& doing) { return absl::DataLossError(SystemError(doing).message()); }

// Repeats the calls on one file that fail. It waits for about a second in all, so a dead disk holds up a start for long
// only if it has many files.
class Retries {
 public:
  auto Of(auto&& call) {
    auto result = call();
    if (result < 0) result = call();
    for (; result < 0 && errno != ENOENT && errno != EACCES && pause_ < 1s; result = call())
      std::this_thread::sleep_for(std::exchange(pause_, 2 * pause_));
    return result;
  }

 private:
  Duration pause_ = 1ms;
};

// An error that is not the disk's says nothing of the file, so no recovery may go on without it.
absl::StatusOr<FileDescriptor> OpenToRead(const std::filesystem::path& path) {
  FileDescriptor file(Retries().Of([&] { return open(path.c_str(), O_RDONLY | O_CLOEXEC); }));
  if (file.valid()) return file;
  const int error = errno;
  const absl::Status lost = Lost("read " + path.string());
  if (error == EIO || error == EUCLEAN || error == EBADMSG || error == ENOENT) return lost;
  const char* const advice =
      error == EACCES || error == EPERM ? "give it to the gateway's user" : "it is not passed over";
  return absl::FailedPreconditionError(
      fmt::format("{}. It may hold messages, so {}", std::string(lost.message()), advice));
}

// Fills `bytes` from that offset on, with zeros for each block that the disk will not give up. Returns the last error.
int ReadAround(int file, size_t offset, std::span<uint8_t> bytes, Retries& retries) {
  int error = 0;
  for (size_t done = 0; done < bytes.size();) {
    const size_t wanted = std::min(bytes.size() - done, error != 0 ? kBlockSize - done % kBlockSize : SIZE_MAX);
    size_t size = std::min(wanted, kBlockSize - done % kBlockSize);
    const auto read_some = [&](size_t count) {
      return lseek(file, static_cast<off_t>(offset + done), SEEK_SET) < 0 ? -1 : read(file, &bytes[done], count);
    };
    ssize_t result = read_some(wanted);
    if (result < 0) result = retries.Of([&] { return read_some(size); });
    if (result > 0) {
      size = static_cast<size_t>(result);
    } else {
      error = result < 0 ? errno : ENODATA;
      std::ranges::fill(bytes.subspan(done, size), 0);
    }
    done += size;
  }
  return error;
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

// A process that crashed may have left its last appends in memory only, and we are about to build on them. Linux
// reports a failed write once, and from then on serves the unwritten pages from its cache as if they were on the disk.
// So the cache is dropped, unless this very sync fails: it may then have the only copy of some messages.
absl::Status ReadFromDisk(const std::filesystem::path& path, const TakePiece& take) {
  const absl::StatusOr<FileDescriptor> file = OpenToRead(path);
  if (!file.ok()) return file.status();
  absl::Status status = fdatasync(file->get()) == 0 ? absl::OkStatus() : Lost("sync " + path.string());
  if (status.ok()) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  Retries retries;
  struct stat facts {};
  if (retries.Of([&] { return fstat(file->get(), &facts); }) < 0) return Lost("read " + path.string());
  Bytes piece;
  for (size_t offset = 0, size = static_cast<size_t>(facts.st_size); offset < size; offset += piece.size()) {
    piece.resize(std::min(kMiB, size - offset));
    errno = ReadAround(file->get(), offset, piece, retries);
    if (errno != 0) status.Update(Lost("read " + path.string()));
    take(piece);
  }
  return status;
}

// Any sector tells. It looks at doubling distances, so that damage to the first ones does not hide the file.
absl::StatusOr<std::optional<PlaceInWal>> IdentifyWalFile(const std::filesystem::path& path) {
  const absl::StatusOr<FileDescriptor> file = OpenToRead(path);
  if (!file.ok()) return file.status();
  absl::Status unread;
  Retries retries;
  for (size_t at = 0; at < WalFile::kSize; at = std::max(2 * at, kSectorSize)) {
    Bytes found(kStampSize);
    if (retries.Of([&] { return pread(file->get(), found.data(), kStampSize, static_cast<off_t>(at)); }) < 0)
      unread = Lost("read " + path.string());
    PlaceInWal place;
    Decoder{found}(place.segment, place.offset);
    if (found == Stamp(SaltOf(path), place)) return place;
  }
  if (!unread.ok()) return unread;
  return std::nullopt;
}

absl::Status ReadWalFile(const std::filesystem::path& path, PlaceInWal place, std::optional<uint64_t> size,
                         const TakePiece& take) {
  const Bytes stamp = Stamp(SaltOf(path), place);
  uint64_t left = size.value_or(UINT64_MAX);
  size_t zeros = 0;  // that are due if a stamped sector follows
  Bytes stream;
  absl::Status status = ReadFromDisk(path, [&](ByteView piece) {
    for (stream.clear(); piece.size() >= kStampSize; piece = piece.subspan(std::min(kSectorSize, piece.size()))) {
      if (BearsStamp(piece, stamp)) {
        stream.resize(stream.size() + std::exchange(zeros, 0));
        Append(stream, piece.first(std::min(kSectorSize, piece.size())).subspan(kStampSize));
      } else {
        zeros += kBytesPerSector;
      }
    }
    stream.resize(std::min<uint64_t>(stream.size(), left));
    left -= stream.size();
    take(stream);
  });
  // A file is synced before the next is begun.
  if (!status.ok() || !size || left == 0) return status;
  return absl::DataLossError(fmt::format("segment {} lacks {} bytes after {}", place.segment, left, path.string()));
}

size_t WalFile::SizeFor(uint64_t bytes) { return (bytes + kBytesPerBlock - 1) / kBytesPerBlock * kBlockSize; }

absl::StatusOr<WalFile> WalFile::Create(const std::filesystem::path& folder, PlaceInWal place) {
  const std::filesystem::path path = NewWalFilePath(folder);
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file.valid()) return SystemError("create " + path.string());
  return WalFile(std::move(file), path, place, true);
}

absl::StatusOr<WalFile> WalFile::Overwrite(const std::filesystem::path& path, PlaceInWal place) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.valid()) return SystemError("open " + path.string());
  return WalFile(std::move(file), path, place, false);
}

WalFile::WalFile(FileDescriptor file, std::filesystem::path path, PlaceInWal place, bool grows)
    : file_(std::move(file)),
      path_(std::move(path)),
      place_(place),
      stamp_(Stamp(SaltOf(path_), place)),
      grows_(grows),
      name_is_durable_(!grows) {
  static_assert(sizeof(Block) == kBlockSize);
  fcntl(file_.get(), F_SETFL, O_DIRECT);
  AddBlock();
}

size_t WalFile::room() const { return kSize / kBlockSize * kBytesPerBlock - size_; }

void WalFile::AddBlock() {
  Block& block = blocks_.emplace_back();
  for (size_t at = 0; at < kBlockSize; at += kSectorSize) std::ranges::copy(stamp_, &block.bytes[at]);
}

absl::Status WalFile::Append(ByteView bytes) {
  HITLESS_ASSERT(bytes.size() <= room());
  constexpr size_t kMostBlocks = 256;
  while (!bytes.empty()) {
    if (size_ == (first_block_ + blocks_.size()) * kBytesPerBlock) {
      if (absl::Status written = blocks_.size() < kMostBlocks ? absl::OkStatus() : WriteBlocks(); !written.ok()) {
        return written;
      }
      AddBlock();
    }
    const size_t sector = size_ % kBytesPerBlock / kBytesPerSector, used = size_ % kBytesPerSector;
    const ByteView piece = bytes.first(std::min(bytes.size(), kBytesPerSector - used));
    std::ranges::copy(piece, &blocks_.back().bytes[sector * kSectorSize + kStampSize + used]);
    size_ += piece.size();
    bytes = bytes.subspan(piece.size());
  }
  return absl::OkStatus();
}

absl::Status WalFile::WriteBlocks() {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(blocks_.data());
  for (size_t done = 0, size = blocks_.size() * kBlockSize; done < size;) {
    const ssize_t written =
        pwrite(file_.get(), bytes + done, size - done, static_cast<off_t>(first_block_ * kBlockSize + done));
    // A disk with larger blocks than ours refuses a direct write only now.
    if (written < 0 && errno == EINVAL && (fcntl(file_.get(), F_GETFL) & O_DIRECT) &&
        fcntl(file_.get(), F_SETFL, 0) == 0)
      continue;
    if (written < 0) return SystemError("write " + path_.string());
    done += static_cast<size_t>(written);
  }
  const size_t full = size_ / kBytesPerBlock - first_block_;
  blocks_.erase(blocks_.begin(), blocks_.begin() + static_cast<ptrdiff_t>(full));
  first_block_ += full;
  return absl::OkStatus();
}

absl::Status WalFile::Sync() {
  if (absl::Status written = WriteBlocks(); !written.ok()) return written;
  if (fdatasync(file_.get()) != 0) return SystemError("sync " + path_.string());
  return std::exchange(name_is_durable_, true) ? absl::OkStatus() : SyncFolder(path_.parent_path());
}

}  // namespace hitless::host
