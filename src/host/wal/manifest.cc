#include "host/wal/manifest.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include "base/checksum.h"
#include "host/system/durable_file.h"
#include "host/system/errors.h"
#include "host/wal/wal_file.h"

namespace hitless::host {
namespace {

// It divides a sector, so no power cut tears an entry. The checksum comes last.
constexpr size_t kManifestEntrySize = 128;
constexpr size_t kCheckedOfEntry = kManifestEntrySize - sizeof(uint32_t);

void VisitManifestEntry(auto& entry, auto& file_name, auto&& visit) {
  visit(entry.place.segment, entry.place.offset, entry.name, entry.name.lineage.id, file_name);
}

void AppendManifestEntry(Bytes& out, const ManifestEntry& entry) {
  const size_t start = out.size();
  const std::string file_name = entry.file.filename();
  VisitManifestEntry(entry, file_name, Encoder{out});
  out.resize(start + kCheckedOfEntry);
  Encoder{out}(Crc32c(ByteView(out).subspan(start)));
}

}  // namespace

std::filesystem::path ManifestPath(const std::filesystem::path& folder) { return folder / "00000000.synced"; }

Manifest ReadManifest(const std::filesystem::path& folder) {
  Bytes bytes;
  Manifest manifest;
  manifest.is_sound = access(ManifestPath(folder).c_str(), F_OK) == 0 &&
                      ReadFromDisk(
                          ManifestPath(folder), [&](ByteView piece) { Append(bytes, piece); }, Patience::kShort)
                          .ok();
  for (ByteView rest = bytes; rest.size() >= kManifestEntrySize; rest = rest.subspan(kManifestEntrySize)) {
    uint32_t checksum = 0;
    Decoder{rest.subspan(kCheckedOfEntry)}(checksum);
    if (checksum != Crc32c(rest.first(kCheckedOfEntry))) {
      manifest.is_sound &= std::ranges::count(rest.first(kManifestEntrySize), 0) == kManifestEntrySize;
      continue;
    }
    ManifestEntry entry;
    std::string file_name;
    VisitManifestEntry(entry, file_name, Decoder{rest});
    entry.file = folder / file_name;
    if (IsWalFile(entry.file)) manifest.entries.push_back(std::move(entry));
  }
  return manifest;
}

absl::Status WriteManifest(const std::filesystem::path& folder, const std::vector<ManifestEntry>& entries) {
  const std::filesystem::path path = ManifestPath(folder);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  const off_t size = file.valid() ? lseek(file.get(), 0, SEEK_END) : -1;
  if (size < 0) return SystemError("open " + path.string());
  Bytes bytes;
  for (const ManifestEntry& entry : entries) AppendManifestEntry(bytes, entry);
  bytes.resize(std::max<size_t>(size, (bytes.size() / kDiskBlockSize + 1) * kDiskBlockSize));
  const iovec whole{bytes.data(), bytes.size()};
  const ssize_t written = pwritev2(file.get(), &whole, 1, 0, RWF_DSYNC);
  if (written != std::ssize(bytes)) return SystemError("write " + path.string(), written < 0 ? errno : ENOSPC);
  return size == 0 ? SyncFolder(folder) : absl::OkStatus();
}

}  // namespace hitless::host
