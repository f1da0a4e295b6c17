#include "host/wal/wal.h"

#include <fcntl.h>
#include <linux/ioprio.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "host/system/durable_file.h"
#include "host/system/process.h"
#include "host/wal/plain_segment.h"
#include "host/wal/segment_removal.h"

namespace hitless::host {
namespace {

constexpr size_t kMaxWaitingBytes = 512 * kMiB;
// A sync of more is bound by the disk's bandwidth, which a file that is written twice would only waste.
constexpr size_t kSmallSync = 256 * kKiB;

}  // namespace

Wal::Wal(std::filesystem::path folder, EventLog& log, Reports reports)
    : folder_(std::move(folder)),
      log_(log),
      reports_(std::move(reports)),
      stock_(folder_),
      keeper_("wal-files",
              [this](std::span<Chore> chores) {
                for (const Chore& chore : chores) std::visit([this](const auto& each) { AsKeeper(each); }, chore);
              }),
      writer_("wal", [this](std::span<Operation> operations) {
        for (const Operation& operation : operations) {
          std::visit([this](const auto& each) { Perform(each); }, operation);
        }
        Sync();
      }) {}

absl::Status Wal::Recover(const std::function<void(SegmentNumbers, ByteView)>& take,
                          const std::function<void(bool, const replication::WalName&)>& on_unreadable,
                          const std::function<void()>& on_revoked) {
  absl::StatusOr<WalFolder> found = WalFolder::Survey(folder_);
  if (!found.ok()) return found.status();
  segments_ = std::move(found->segments);
  unadopted_ = std::move(found->unadopted);
  const auto report = [&](const absl::Status& failure, bool has_end = false, const replication::WalName& listed = {}) {
    log_.Write(Severity::kAlarm, "wal_unreadable", std::string(failure.message()));
    on_unreadable(has_end, listed);
  };
  const absl::Status names = segments_.empty() ? absl::OkStatus() : SyncFolder(folder_);
  for (auto& [segment, files] : segments_) {
    const SegmentNumbers numbers{segment, files.plain.value_or(segment)};
    bool has_end = false;
    absl::Status read = files.Read(
        segment, [&](ByteView piece) { take(numbers, piece); }, log_, has_end);
    if (absl::IsFailedPrecondition(read)) return read;  // It may be sound, and to go on would remove it unread.
    read.Update(names);
    files.suspect = !read.ok();
    const replication::WalName name = files.listed ? files.listed->name : replication::WalName{};
    if (files.suspect) report(read, has_end, name);
    // The process may have died before it could list its last file, on which this one may build.
    if (has_end) files.listed = {{segment, files.chain.rbegin()->first}, files.chain.rbegin()->second, name};
    if (files.IsRevoked()) on_revoked();
  }
  // A file that cannot tell its place may be the WAL's last. It then counts as one more segment, and goes as they do.
  const bool is_complete =
      found->is_all_listed && std::ranges::none_of(segments_, [](const auto& entry) { return entry.second.suspect; });
  for (const auto& [path, failure] : found->unreadable) {
    if (is_complete) {
      log_.Write(
          Severity::kWarning, "wal_mended",
          std::string(failure.message()) + ". That file is no part of the WAL, and is replaced. Check the disk.");
      keeper_.Push(Removal{{.chain = {{0, path}}, .suspect = true}});
      continue;
    }
    const uint64_t segment = segments_.empty() ? 1 : segments_.rbegin()->first + 1;
    segments_[segment] = {.chain = {{0, path}}, .suspect = true};
    take({segment, segment}, {});
    report(failure);
  }
  // An unused file may have stray sectors of a write that a power cut tore, so it too needs a new name.
  for (const std::filesystem::path& path : found->unused) keeper_.Push(Removal{{.chain = {{0, path}}}});
  ListSegments().IgnoreError();  // The first append tries again.
  keeper_.Push(Recovered{segments_});
  Restock();
  return absl::OkStatus();
}

void Wal::Append(uint64_t segment, replication::WalAppend append, uint64_t ticket) {
  if (waiting_bytes_ + append.size() > kMaxWaitingBytes) return writer_.Push(Appending{segment, std::nullopt, ticket});
  waiting_bytes_ += append.size();
  writer_.Push(Appending{segment, std::move(append), ticket});
}

void Wal::Remove(uint64_t first_segment, uint64_t end_segment) { writer_.Push(Removing{first_segment, end_segment}); }

void Wal::Perform(const Appending& appending) {
  if (appending.bytes) waiting_bytes_ -= appending.bytes->size();
  if (current_ != appending.segment) {
    Sync();
    current_ = appending.segment;
    if (segments_.contains(*current_)) return Fail(absl::AlreadyExistsError("the segment exists already"));
    if (const absl::Status adopted = AdoptPlainSegments(); !adopted.ok()) return Fail(adopted);
    if (const absl::Status begun = BeginFile({*current_, 0}, stock_.Take()); !begun.ok()) return Fail(begun);
  }
  if (!file_) return;
  if (!appending.bytes) return Fail(absl::UnavailableError("the disk does not keep up"));
  if (const absl::Status written = Write(*appending.bytes); !written.ok()) return Fail(written);
  unsynced_tickets_.push_back(appending.ticket);
  unsynced_bytes_ += appending.bytes->size();
}

// Oldest first, so that those which a crash leaves unadopted are still the last.
absl::Status Wal::AdoptPlainSegments() {
  for (; !unadopted_.empty(); unadopted_.pop_front()) {
    const absl::StatusOr<std::filesystem::path> path = AdoptPlainSegment(folder_, unadopted_.front());
    if (!path.ok()) return path.status();
    segments_.at(unadopted_.front().segment).chain[0] = *path;
  }
  return absl::OkStatus();
}

// A file is synced before the next is begun. So the next is begun between two syncs if that can be, when it costs none.
absl::Status Wal::Write(const replication::WalAppend& append) {
  absl::Status status;
  name_ = append.name;
  size_at_peak_ = append.size_at_peak;
  if (append.is_sole) unsynced_copy_ = WalFile::Copy::kOnly;
  if (unsynced_tickets_.empty() && !file_->empty() && (file_->grows() || file_->room() < kSmallSync)) {
    status = file_->CheckExists();
    if (const auto path = status.ok() ? stock_.Take() : std::nullopt) status = BeginFile(file_->end(), path);
  }
  append.ForEachPiece(*current_, [&](ByteView piece) {
    if (status.ok()) status = WritePiece(piece);
  });
  return status;
}

absl::Status Wal::WritePiece(ByteView bytes) {
  absl::Status status;
  while (status.ok() && bytes.size() > file_->room()) {
    const size_t fitting = file_->room();
    status = file_->Append(bytes.first(fitting));
    bytes = bytes.subspan(fitting);
    if (status.ok()) status = file_->Sync(unsynced_copy_);
    if (status.ok()) status = BeginFile(file_->end(), stock_.Take());
  }
  return status.ok() ? file_->Append(bytes) : status;
}

// Somebody may have tidied a file of the stock away.
absl::Status Wal::BeginFile(PlaceInWal place, const std::optional<std::filesystem::path>& from_stock) {
  absl::StatusOr<WalFile> file;
  if (from_stock) file = WalFile::Overwrite(*from_stock, place, WalFile::Ground::kPrimed);
  if (const auto reserved = file.ok() ? std::nullopt : stock_.for_backlog().Take())
    file = WalFile::Overwrite(*reserved, place, WalFile::Ground::kAllocated);
  if (!file.ok()) file = WalFile::Create(folder_, place);
  if (!file.ok()) return file.status();
  HITLESS_ASSERT(segments_[place.segment].chain.emplace(place.offset, file->path()).second);
  file_ = *std::move(file);
  unsynced_files_.push_back({place.segment, file_->path()});
  return absl::OkStatus();
}

// Oldest first, so that what a crash leaves has no hole.
void Wal::Perform(const Removing& removing) {
  Sync();
  auto segment = segments_.lower_bound(removing.first);
  if (segment == segments_.end() || segment->first >= removing.end) return;
  // The keeper may remove a file after the next segment has begun, and until then it must not pass for the last.
  if (const absl::Status adopted = AdoptPlainSegments(); !adopted.ok()) {
    if (!removing.is_retry) WarnOfRemoval(adopted);
    return put_off_.push_back({removing.first, removing.end, /*is_retry=*/true});
  }
  std::vector<Removal> removals;
  for (; segment != segments_.end() && segment->first < removing.end; segment = segments_.erase(segment)) {
    if (current_ == segment->first) file_.reset();
    removals.push_back({std::move(segment->second), segment->first});
  }
  // A disk that takes no write must still be freed, and the manifest must not then call these segments lost.
  if (!ListSegments().ok() && RemoveFile(ManifestPath(folder_)).ok()) SyncFolder(folder_).IgnoreError();
  for (Removal& removal : removals) keeper_.Push(std::move(removal));
}

void Wal::Perform(RetryingRemovals) {
  for (const Removing& removing : std::exchange(put_off_, {})) Perform(removing);
}

// Its requests to the disk stay ordinary. They would otherwise go before the file system's, for which a sync waits.
void Wal::Perform(TakingRealTime) {
  syscall(SYS_ioprio_set, IOPRIO_WHO_PROCESS, 0, IOPRIO_PRIO_VALUE(IOPRIO_CLASS_BE, IOPRIO_NORM));
  SetRealtimePriority(pthread_self(), 1);
}

void Wal::Perform(Preserving preserving) {
  if (const auto found = segments_.find(preserving.segment); found != segments_.end())
    found->second.is_preserved = true;
}

// Only a later sync tells damage to the last one from a torn write, and a quiet log makes none.
void Wal::Perform(Vouching vouching) {
  if (vouching.at_once) Sync();
  if (!file_ || !unsynced_tickets_.empty() || last_sync_ == LastSync::kVouchedFor) return;
  if (std::exchange(last_sync_, LastSync::kQuiet) == LastSync::kNew && !vouching.at_once) return;
  last_sync_ = LastSync::kVouchedFor;
  if (const absl::Status synced = file_->Sync(unsynced_copy_); !synced.ok()) Fail(synced);
}

void Wal::Sync() {
  if (unsynced_tickets_.empty()) return;
  if (const absl::Status synced = file_->Sync(unsynced_copy_); !synced.ok()) return Fail(synced);
  last_sync_ = LastSync::kNew;
  if (!unsynced_files_.empty()) {
    SegmentFiles& files = segments_.at(*current_);
    files.listed = {{*current_, files.chain.rbegin()->first}, file_->path(), name_};
    if (const absl::Status listed = ListSegments(); !listed.ok()) return Fail(listed);
  }
  for (FileBegun& begun : std::exchange(unsynced_files_, {})) keeper_.Push(std::move(begun));
  unsynced_copy_ = WalFile::Copy::kOneOfTwo;
  stock_.Want(UnusedOfPeak());
  reports_.synced(std::exchange(unsynced_tickets_, {}));
  if (std::exchange(unsynced_bytes_, 0) < kSmallSync) GrowStock();
}

size_t Wal::UnusedOfPeak() const {
  size_t unused = size_at_peak_;
  for (const auto& [segment, files] : segments_) unused -= std::min(unused, files.chain.size() * WalFile::kSize);
  return unused;
}

absl::Status Wal::ListSegments() const {
  std::vector<ManifestEntry> entries;
  for (const auto& [segment, files] : segments_) {
    if (files.listed) entries.push_back(*files.listed);
  }
  return WriteManifest(folder_, entries);
}

void Wal::Fail(const absl::Status& why) {
  file_.reset();
  unsynced_tickets_.clear();
  unsynced_files_.clear();
  if (const auto segment = segments_.find(*current_); segment != segments_.end()) segment->second.suspect = true;
  if (absl::IsNotFound(why)) reports_.lost(*current_);
  reports_.failed(*current_, std::string(why.message()));
}

void Wal::AsKeeper(const Removal& removal) {
  written_.erase(removal.segment);
  recovered_.erase(removal.segment);
  stock_.Trim();
  const absl::Status removed = RemoveSegment(folder_, removal.segment, removal.files, stock_, log_);
  if (removed.ok()) return;
  WarnOfRemoval(removed);
  unfinished_.push_back(removal);
}

// A later segment may build on the one that has lost a file, so the latest is given up.
void Wal::LookForLostFiles() {
  const auto is_shorter = [](size_t least, const std::filesystem::path& path) {
    std::error_code error;
    return std::filesystem::file_size(path, error) < least || error == std::errc::no_such_file_or_directory;
  };
  std::erase_if(recovered_, [&](const auto& entry) {
    const auto is_emptied = [&](const auto& file) { return is_shorter(1, file.second); };
    const bool is_lost = !entry.second.plain && std::ranges::any_of(entry.second.chain, is_emptied);
    if (is_lost) reports_.lost(entry.first);
    return is_lost;
  });
  const auto is_gone = std::bind_front(is_shorter, WalFile::kSize);
  for (const auto& [segment, paths] : written_) {
    const auto gone = std::ranges::find_if(paths, is_gone);
    if (gone == paths.end()) continue;
    reports_.lost(written_.rbegin()->first);
    reports_.failed(written_.rbegin()->first, gone->string() + " has been removed");
    return written_.clear();
  }
}

void Wal::AsKeeper(Restocking restocking) {
  LookForLostFiles();
  std::erase_if(unfinished_,
                [&](const Removal& one) { return RemoveSegment(folder_, one.segment, one.files, stock_, log_).ok(); });
  if (restocking.stopping) stock_.GiveUpReserve();
  stock_.Trim();
  if (const auto wanted = restocking.stopping ? 0 : restocking.for_backlog) stock_.for_backlog().Fit(*wanted);
  GrowStock();
}

// It goes to the back of the queue after each piece, so that no removal waits for more than one.
void Wal::AsKeeper(Growing) {
  if (!stopping_ && waiting_bytes_ < kSmallSync && stock_.Grow()) return keeper_.Push(Growing{});
  growing_ = false;
}

void Wal::GrowStock() {
  if (stock_.IsShort() && !growing_.exchange(true)) keeper_.Push(Growing{});
}

void Wal::WarnOfRemoval(const absl::Status& failure) {
  log_.Write(Severity::kWarning, "wal_not_removed", std::string(failure.message()));
}

}  // namespace hitless::host
