#include "host/wal/wal_file.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <bit>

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

absl::StatusOr<FileDescriptor> OpenToRead(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.valid()) return file;
  const bool forbidden = errno == EACCES || errno == EPERM;
  const absl::Status lost = Lost("read " + path.string());
  if (!forbidden) return lost;
  return absl::FailedPreconditionError(
      fmt::format("{}. It may hold messages, so give it to the gateway's user", std::string(lost.message())));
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
  absl::Status synced = fdatasync(file->get()) == 0 ? absl::OkStatus() : Lost("sync " + path.string());
  if (synced.ok()) posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  Bytes buffer(kMiB);
  while (const ssize_t size = read(file->get(), buffer.data(), buffer.size())) {
    if (size < 0) return Lost("read " + path.string());
    take(ByteView(buffer).first(static_cast<size_t>(size)));
  }
  return synced;
}

// Any sector tells. It looks at doubling distances, so that damage to the first ones does not hide the file.
absl::StatusOr<std::optional<PlaceInWal>> IdentifyWalFile(const std::filesystem::path& path) {
  const absl::StatusOr<FileDescriptor> file = OpenToRead(path);
  if (!file.ok()) return file.status();
  absl::Status unread;
  for (size_t at = 0; at < WalFile::kSize; at = std::max(2 * at, kSectorSize)) {
    Bytes found(kStampSize);
    if (pread(file->get(), found.data(), kStampSize, static_cast<off_t>(at)) < 0)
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
  for (size_t at = 0; at < kBlockSize; at += kSectorSize) std::memcpy(&block.bytes[at], stamp_.data(), kStampSize);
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
    std::memcpy(&blocks_.back().bytes[sector * kSectorSize + kStampSize + used], piece.data(), piece.size());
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
