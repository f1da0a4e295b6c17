#pragma once

#include <optional>

#include "host/wal/segment_file.h"

namespace hitless::host {

// A segment that is filled with zeros before it is needed. A sync that only overwrites does not wait for the file
// system's own log, and takes a fraction of the time. Space that is merely allocated gains nothing.
class PreparedSegment {
 public:
  // Lasts most of a second at the rated load, and through the backlog of a takeover at any.
  static constexpr size_t kSize = 16 * kMiB;

  explicit PreparedSegment(std::filesystem::path path) : path_(std::move(path)) {}

  // Adds a piece, so that a takeover never waits for more than one. Returns whether to go on.
  bool Grow() {
    constexpr size_t kPiece = 512 * kKiB;
    if (size_ == 0) {
      absl::StatusOr<SegmentFile> created = SegmentFile::Create(path_);
      if (created.ok()) file_ = *std::move(created);
    }
    if (!file_) return false;
    size_ += kPiece;
    if (file_->Append(Bytes(kPiece, 0)).ok() && file_->Sync().ok()) return size_ < kSize;
    file_.reset();
    unlink(path_.c_str());
    return false;
  }

  // It is opened again by its name, because somebody may have tidied it away.
  absl::StatusOr<SegmentFile> Open() const {
    if (!file_) return SegmentFile::Create(path_);
    absl::StatusOr<SegmentFile> opened = SegmentFile::OpenPrepared(path_);
    return opened.ok() ? std::move(opened) : SegmentFile::Create(path_);
  }

 private:
  std::filesystem::path path_;
  std::optional<SegmentFile> file_;  // nothing unless every piece so far is on the disk
  size_t size_ = 0;
};

}  // namespace hitless::host
