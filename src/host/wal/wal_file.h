#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/event_log.h"
#include "host/system/file_descriptor.h"
#include "host/wal/parity_blocks.h"

// A segment of the WAL is a stream of bytes, which lies in a chain of files. The files are used again and again,
// because a sync that only overwrites does not wait for the file system's own log.
//
// A file's name is a random salt, which is drawn anew for each use. Every sector of 512 bytes begins with a stamp: the
// segment, the offset in it at which the file begins, and a CRC32c of both that starts from the salt. The stream's
// bytes fill the rest. A sector without the file's stamp reads as zeros, so a used file is as good as a zeroed one once
// it has been renamed, whichever sectors a power cut lets through. See journal/recycled-wal-files.md.
// The file ends with its ParityBlocks. One that has not been filled beforehand has a hole before them.
namespace hitless::host {

using TakePiece = std::function<void(ByteView piece)>;

// With a salt that no file in `folder` has.
std::filesystem::path NewWalFilePath(const std::filesystem::path& folder);
bool IsWalFile(const std::filesystem::path& path);
// What the first file of a segment is called once that has been revoked.
std::filesystem::path RevokedPath(std::filesystem::path path);
// With an empty file of this name, version 2.0.1 said that the file's first sync had ended. The manifest does so now.
std::filesystem::path SyncedMarkPath(std::filesystem::path path);

// For an error to pass. The long one takes a second, which is more than some peers wait for a gateway that restarts.
enum class Patience : uint8_t { kShort, kLong };

// Syncs the file, and then hands over what the disk itself holds of it. A call that fails is tried again. The error is
// FailedPrecondition if this process cannot open it, through no fault of the disk. It is DataLoss if some of it was not
// read, or may not be on the disk: all that can be read is handed over even then, with zeros for the rest.
absl::Status ReadFromDisk(const std::filesystem::path& path, const TakePiece& take,
                          Patience patience = Patience::kLong);

// Nothing, if the file has not been written under its present name. The errors are those of ReadFromDisk().
absl::StatusOr<std::optional<PlaceInWal>> IdentifyWalFile(const std::filesystem::path& path);
// Hands over the stream's bytes, and perhaps zeros after them. `size` is known if another file continues this one.
// One bad block is no error: it is restored, on the disk too, and logged. `has_end` says whether the last
// sector that was written is known to be there. Unless a file `was_synced`, one that has lost its parity passes for one
// whose first write was torn, or for one of version 2.0.0.
absl::Status ReadWalFile(const std::filesystem::path& path, PlaceInWal place, std::optional<uint64_t> size,
                         bool was_synced, const TakePiece& take, EventLog& log, bool& has_end);
// Whether it has all its blocks on the disk, so that it needs no more room.
bool IsFilled(const std::filesystem::path& path);
// So many bytes of a primed file that has never been used. See parity_blocks.h.
Bytes Primer(size_t size);
// Of a filled file that is no part of the WAL. Version 2.0.0 filled its files with zeros.
absl::Status Prime(const std::filesystem::path& path);

// A file that is being written, past the page cache if that can be. After any failure it must be given up: the kernel
// may have thrown away what it could not write, and would let the next sync succeed.
class WalFile {
 public:
  static constexpr size_t kSize = 4 * kMiB;

  // What the file was before its first write.
  enum class Ground : uint8_t { kEmpty, kAllocated, kPrimed };
  // Whether another disk takes the same log.
  enum class Copy : uint8_t { kOnly, kOneOfTwo };

  // One that grows as it is written, and is slow to sync.
  static absl::StatusOr<WalFile> Create(const std::filesystem::path& folder, PlaceInWal place);
  // One of kSize, whose name is durable and has not been used.
  static absl::StatusOr<WalFile> Overwrite(const std::filesystem::path& path, PlaceInWal place, Ground ground);

  // At most room().
  absl::Status Append(ByteView bytes);
  // Makes all appends durable, and the file's name with them. NotFound, if somebody has removed the file.
  absl::Status Sync(Copy copy = Copy::kOnly);
  // That last check alone.
  absl::Status CheckExists() const;

  const std::filesystem::path& path() const { return path_; }
  PlaceInWal end() const { return {place_.segment, place_.offset + size_}; }
  bool empty() const { return size_ == 0; }
  size_t room() const;
  bool grows() const { return ground_ == Ground::kEmpty; }

 private:
  // Only whole ones are written, or the kernel would first have to read what they replace.
  struct alignas(4 * kKiB) Block {
    Block() {}  // NOLINT(*-member-init, *-equals-default): most are filled at once
    std::array<uint8_t, 4 * kKiB> bytes;
  };

  WalFile(FileDescriptor file, std::filesystem::path path, PlaceInWal place, Ground ground);
  void PadLastBlock();
  absl::Status WriteAt(size_t offset, ByteView bytes);
  absl::Status WriteBlocks();
  Bytes Encode(const Parity& parity) const;
  size_t TakeParitySlot();  // its offset
  absl::Status BeginToWriteParity();
  absl::Status VouchForSync();

  FileDescriptor file_;
  std::filesystem::path path_;
  PlaceInWal place_;
  Bytes stamp_;
  Ground ground_;
  bool name_is_durable_;
  size_t size_ = 0;  // of the stream
  // Those that have yet to be written, or to be filled. A block is written again whenever it has gained bytes.
  std::vector<Block> blocks_;
  size_t first_block_ = 0;
  Parity parity_;
  size_t syncs_ = 0;
};

}  // namespace hitless::host
