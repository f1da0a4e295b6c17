#include "host/wal/wal.h"

#include "host/system/durable_file.h"
#include "host/system/errors.h"
#include "host/system/process.h"

namespace hitless::host {
namespace {

constexpr size_t kMaxWaitingBytes = 512 * kMiB;

}  // namespace

Wal::Wal(std::filesystem::path folder, int realtime_priority, EventLog& log, Reports reports)
    : folder_(std::move(folder)),
      log_(log),
      reports_(std::move(reports)),
      remover_("wal-remove",
               [this](std::span<Removal> removals) {
                 for (const Removal& removal : removals)
                   std::visit([this](const auto& each) { AsRemover(each); }, removal);
               }),
      writer_("wal", [this](std::span<Operation> operations) {
        for (const Operation& operation : operations) {
          std::visit([this](const auto& each) { Perform(each); }, operation);
        }
        Sync();
      }) {
  // A lone primary's every message waits for this thread. It stays below the loop, which it must never preempt.
  SetRealtimePriority(writer_.thread(), std::max(realtime_priority - 1, 0));
}

absl::Status Wal::Recover(const std::function<void(uint64_t, ByteView)>& take,
                          const std::function<void()>& on_unreadable, const std::function<void()>& on_revoked) {
  absl::StatusOr<std::set<uint64_t>> found = ListSegments(folder_);
  if (!found.ok()) return found.status();
  segments_ = *std::move(found);
  for (const uint64_t segment : segments_) {
    const std::filesystem::path path = SegmentPath(folder_, segment);
    const bool revoked = IsRevoked(path);
    const absl::Status read =
        ReadSegment(revoked ? RevokedPath(path) : path, [&](ByteView piece) { take(segment, piece); });
    if (absl::IsFailedPrecondition(read)) return read;  // It may be sound, and to go on would remove it unread.
    if (!read.ok()) log_.Write(Severity::kAlarm, "wal_unreadable", std::string(read.message()));
    if (absl::IsDataLoss(read)) on_unreadable();
    if (revoked) on_revoked();
  }
  return absl::OkStatus();
}

void Wal::Append(uint64_t segment, ByteView bytes, uint64_t ticket) {
  if (waiting_bytes_ + bytes.size() > kMaxWaitingBytes) return writer_.Push(Appending{segment, std::nullopt, ticket});
  waiting_bytes_ += bytes.size();
  writer_.Push(Appending{segment, Bytes(bytes.begin(), bytes.end()), ticket});
}

void Wal::Remove(uint64_t first_segment, uint64_t end_segment) { writer_.Push(Removing{first_segment, end_segment}); }

void Wal::Perform(const Appending& appending) {
  if (appending.bytes) waiting_bytes_ -= appending.bytes->size();
  if (current_ != appending.segment) {
    Sync();
    current_ = appending.segment;
    absl::StatusOr<SegmentFile> created =
        IsPrepared(*current_) ? prepared_->Open() : SegmentFile::Create(SegmentPath(folder_, *current_));
    prepared_.reset();
    segments_.insert(*current_);
    if (!created.ok()) return Fail(created.status());
    file_ = *std::move(created);
  }
  if (!file_) return;
  if (!appending.bytes) return Fail(absl::UnavailableError("the disk does not keep up"));
  if (const absl::Status written = file_->Append(*appending.bytes); !written.ok()) return Fail(written);
  unsynced_tickets_.push_back(appending.ticket);
}

void Wal::Perform(const Preparing& preparing) {
  if (segments_.lower_bound(preparing.segment) != segments_.end() || IsInMemory(folder_)) return;
  segments_.insert(preparing.segment);
  prepared_.emplace(SegmentPath(folder_, preparing.segment));
  writer_.Push(Growing{});
}

// It goes to the back of the queue after each piece, so that an append can end it.
void Wal::Perform(Growing) {
  if (prepared_ && !stopping_ && prepared_->Grow()) writer_.Push(Growing{});
}

// Oldest first, so that what a crash leaves has no hole.
void Wal::Perform(const Removing& removing) {
  Sync();
  auto segment = segments_.lower_bound(removing.first);
  for (; segment != segments_.end() && *segment < removing.end; segment = segments_.erase(segment)) {
    if (current_ == *segment) file_.reset();
    if (IsPrepared(*segment)) prepared_.reset();
    remover_.Push(SegmentPath(folder_, *segment));
  }
}

void Wal::Perform(const Revoking& revoking) {
  Sync();
  for (auto one = segments_.lower_bound(revoking.first); one != segments_.end() && *one < revoking.end; ++one) {
    if (current_ == *one) file_.reset();
    remover_.Push(Revocation{SegmentPath(folder_, *one)});
  }
}

void Wal::AsRemover(const Revocation& revocation) {
  if (!RevokeSegment(revocation.path)) AsRemover(revocation.path);
}

void Wal::AsRemover(const std::filesystem::path& path) {
  unlink(RevokedPath(path).c_str());
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return;
  removal_failed_ = true;
  log_.Write(Severity::kWarning, "wal_not_removed", std::string(SystemError("remove " + path.string()).message()));
}

void Wal::AsRemover(SyncingRemovals syncing) {
  const absl::Status synced = SyncFolder(folder_);
  if (!synced.ok()) log_.Write(Severity::kWarning, "wal_not_removed", std::string(synced.message()));
  if (synced.ok() && !removal_failed_) reports_.synced({syncing.ticket});
}

void Wal::Sync() {
  if (unsynced_tickets_.empty()) return;
  if (const absl::Status synced = file_->Sync(); !synced.ok()) return Fail(synced);
  reports_.synced(std::exchange(unsynced_tickets_, {}));
}

void Wal::Fail(const absl::Status& why) {
  file_.reset();
  unsynced_tickets_.clear();
  reports_.failed(*current_, std::string(why.message()));
}

}  // namespace hitless::host
