#include "host/system/disk_read.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/parity.h"

namespace hitless::host {
namespace {

ssize_t ReadAtOffset(int file, uint64_t offset, std::span<uint8_t> bytes) {
  return lseek(file, static_cast<off_t>(offset), SEEK_SET) < 0 ? -1 : read(file, bytes.data(), bytes.size());
}

// Up to the end of a block. Another program, such as a backup, may have left a failed folio in the cache.
ssize_t ReadPastCache(int file, uint64_t offset, std::span<uint8_t> bytes) {
  alignas(kDiskBlockSize) std::array<uint8_t, kDiskBlockSize> block{};
  const size_t skipped = offset % kDiskBlockSize;
  fcntl(file, F_SETFL, O_DIRECT);
  const ssize_t size = ReadAtOffset(file, offset - skipped, block);
  const int error = errno;
  fcntl(file, F_SETFL, 0);
  errno = error;
  if (size < 0) return size;
  const size_t wanted = std::min(bytes.size(), std::max(static_cast<size_t>(size), skipped) - skipped);
  std::copy_n(&block.at(skipped), wanted, bytes.data());
  return static_cast<ssize_t>(wanted);
}

}  // namespace

FileDescriptor OpenStoredFile(const std::filesystem::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.valid()) posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  return file;
}

std::optional<size_t> ReadStored(int file, uint64_t offset, std::span<uint8_t> bytes) {
  size_t done = 0;
  while (done < bytes.size()) {
    ssize_t size = ReadAtOffset(file, offset + done, bytes.subspan(done));
    if (size < 0) size = ReadPastCache(file, offset + done, bytes.subspan(done));
    if (size < 0) return std::nullopt;
    if (size == 0) break;
    done += static_cast<size_t>(size);
  }
  return done;
}

}  // namespace hitless::host
