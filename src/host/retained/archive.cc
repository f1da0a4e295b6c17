#include "host/retained/archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <mutex>

#include "host/system/secure_random.h"
#include "mailbox/retained_reads.h"
#include "spool/stripes.h"

namespace hitless::host {
namespace {

constexpr std::string_view kArchiveDraft = "draft-";
// Version 2.0.1 removes them as drafts. Otherwise it would leave those of the files that it releases.
constexpr std::string_view kArchiveMarker = "draft-had-";

std::string ArchiveNameOf(const Archive::File& file) {
  return fmt::format("{}-{}-{}-{}-{}", file.serial, file.run.number, file.last_second, file.size, file.run.application);
}

std::string MarkerOf(const Archive::File& file) { return std::string(kArchiveMarker) + ArchiveNameOf(file); }

std::optional<Archive::File> ArchiveFileNamed(const std::string& name) {
  constexpr int kNumbers = 4;
  const std::vector<std::string> parts = absl::StrSplit(name, absl::MaxSplits('-', kNumbers));
  Archive::File file{.run = {parts.back()}};
  const bool is_one = parts.size() > kNumbers && absl::SimpleAtoi(parts[0], &file.serial) &&
                      absl::SimpleAtoi(parts[1], &file.run.number) && absl::SimpleAtoi(parts[2], &file.last_second) &&
                      absl::SimpleAtoi(parts[3], &file.size);
  return is_one ? std::optional(file) : std::nullopt;
}

Archive::File DropNoteOf(const Archive::Release& release) {
  return {.run = {fmt::format("{}@{}", release.run.application, release.run.number)}, .last_second = release.before};
}

Bytes WithParity(const Archive::File& file, ByteView contents) {
  Bytes stripe(contents.begin(), contents.end());
  if (!file.is_first()) spool::EndStripe(stripe, 0, file.serial);
  return stripe;
}

}  // namespace

Bytes Archive::Pack(std::span<const Bytes> blocks) {
  Bytes contents;
  for (const ByteView block : blocks) Encoder{contents}(Crc32c(block), block);
  return contents;
}

// No block is empty, so a sector of zeros is damage too.
Archive::Blocks Archive::Unpack(const File& file, ByteView contents) {
  Blocks blocks;
  size_t intact_bytes = 0;
  Decoder decoder(contents);
  uint32_t checksum = 0;
  for (ByteView block; decoder(checksum, block), decoder.ok();) {
    if (block.empty() || Crc32c(block) != checksum) continue;
    blocks.intact.push_back(block);
    intact_bytes += sizeof checksum + EncodedSize(block);
  }
  blocks.is_whole = intact_bytes == file.size;
  return blocks;
}

std::vector<Archive::File> Archive::DecodeFiles(ByteView encoded) {
  std::vector<File> files;
  Decoder decoder(encoded);
  for (File file; decoder(file), decoder.ok();) files.push_back(file);
  return files;
}

bool Archive::Open(Instant now) {
  const std::optional<std::vector<std::string>> names = folder_.List();
  if (!names) return false;
  const std::set<std::string> present(names->begin(), names->end());
  for (const std::string& name : present) {
    const bool is_marker = name.starts_with(kArchiveMarker);
    if (!is_marker && name.starts_with(kArchiveDraft)) folder_.Remove(name);
    const std::optional<File> file = ArchiveFileNamed(is_marker ? name.substr(kArchiveMarker.size()) : name);
    if (file && !file->is_first()) {
      const std::string other = is_marker ? ArchiveNameOf(*file) : MarkerOf(*file);
      if (!present.contains(other)) folder_.Append(other, 0, {});
    }
    const std::lock_guard lock(mutex_);
    if (!file || !files_.insert(*file).second) continue;
    bytes_ += file->size;
    unchecked_.insert(*file);
    NoteDrop(*file);
    runs_[file->run].heard_of = now;
  }
  const std::lock_guard lock(mutex_);
  edition_ = RandomNumber() / 2 + 1;
  return true;
}

absl::Status Archive::CheckRoom(const File& file, size_t wal_room) {
  const size_t free = folder_.Room().value_or(0);
  const std::lock_guard lock(mutex_);
  if (free >= file.size + std::max(bytes_ + file.size, wal_room)) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("they take {} MiB of the disk, and only {} MiB are free", bytes_ / kMiB, free / kMiB));
}

bool Archive::IsFilling() {
  const size_t free = folder_.Room().value_or(SIZE_MAX);
  const std::lock_guard lock(mutex_);
  return bytes_ > free / 3;
}

absl::Status Archive::Add(Instant now, const File& file, ByteView contents) {
  const std::string draft = fmt::format("{}{}", kArchiveDraft, RandomNumber());
  spool::Folder::Error error = folder_.Append(draft, 0, WithParity(file, contents));
  if (!error) error = folder_.Rename(draft, ArchiveNameOf(file));
  if (error) {
    folder_.Remove(draft);
    return absl::UnavailableError(*error);
  }
  if (!file.is_first()) folder_.Append(MarkerOf(file), 0, {});  // If that fails, the next start makes it.
  const Blocks blocks = Unpack(file, contents);
  NoteRing(file, blocks);
  const std::lock_guard lock(mutex_);
  if (files_.insert(file).second) bytes_ += file.size;
  NoteChecked(file, /*is_damaged=*/!blocks.is_whole);
  NoteDrop(file);
  runs_[file.run].heard_of = now;
  ++edition_;
  return absl::OkStatus();
}

// Damage counts even if the parity mends it, or is all that it has touched, so that the mate's copy replaces the file.
std::optional<Bytes> Archive::Read(const File& file) {
  if (!Has(file)) {
    const std::lock_guard lock(mutex_);
    NoteChecked(file, /*is_damaged=*/false);
    return std::nullopt;
  }
  const auto [stored, unread_blocks] =
      spool::ReadLegible(folder_, ArchiveNameOf(file), 0, spool::SizeOfStripe(file.size));
  Bytes contents(stored.data(), stored.data() + std::min<size_t>(stored.size(), file.size));
  const bool needs_no_parity = Unpack(file, contents).is_whole;
  const bool is_sound = needs_no_parity && (stored == contents || stored == WithParity(file, contents));  // or of 3.0.0
  const bool is_whole = needs_no_parity || spool::MendOnlyStripe(folder_, ArchiveNameOf(file), file.serial, contents);
  NoteRing(file, Unpack(file, contents));
  const std::lock_guard lock(mutex_);
  NoteChecked(file, /*is_damaged=*/!is_sound && files_.contains(file) && !IsReleased(file));
  const bool is_readable = is_whole || unread_blocks * kDiskBlockSize < file.size;
  return is_readable ? std::optional(std::move(contents)) : std::nullopt;
}

bool Archive::CheckNext() {
  std::unique_lock lock(mutex_);
  if (files_.empty()) return false;
  if (unchecked_.empty()) {
    const auto next = files_.upper_bound(last_in_turn_);
    last_in_turn_ = next == files_.end() ? *files_.begin() : *next;
  }
  const File file = unchecked_.empty() ? last_in_turn_ : *unchecked_.rbegin();
  lock.unlock();
  Read(file);
  lock.lock();
  return !unchecked_.empty();
}

// A ring's bytes may grow during its run, and never shrink.
void Archive::NoteRing(const File& file, const Blocks& blocks) {
  const auto notes = blocks.intact.empty() ? std::nullopt : mailbox::RetainedBlock(blocks.intact.back()).notes;
  if (!notes) return;
  const std::lock_guard lock(mutex_);
  std::optional<mailbox::RingSize>& ring = runs_[file.run].ring;
  if (!ring || ring->bytes < notes->ring.bytes) ring = notes->ring;
}

void Archive::NoteChecked(const File& file, bool is_damaged) {
  const bool was_last = unchecked_.erase(file) != 0 && unchecked_.empty();
  const bool has_changed = is_damaged ? damaged_.insert(file).second : damaged_.erase(file) != 0;
  if (edition_ != 0 && (was_last || has_changed)) ++edition_;
}

void Archive::NoteDrop(const File& file) {
  const std::pair<std::string, std::string> name = absl::StrSplit(file.run.application, '@');
  Run run{name.first};
  if (!file.is_first() || !absl::SimpleAtoi(name.second, &run.number)) return;
  Standing& standing = runs_[run];
  standing.released_before = std::max(standing.released_before, file.last_second);
  standing.is_dropped = true;
}

absl::Status Archive::Apply(Instant now, std::span<const Release> releases) {
  std::unique_lock lock(mutex_);
  std::vector<File> released;
  for (const Release& release : releases) {
    const auto run = runs_.find(release.run);
    if (run == runs_.end() || run->second.released_before >= release.before) continue;
    run->second.heard_of = now;
    run->second.released_before = release.before;
    ++edition_;
  }
  std::ranges::copy_if(files_, std::back_inserter(released), [&](const File& file) { return IsReleased(file); });
  lock.unlock();
  absl::Status status;
  for (const File& file : released) status.Update(Remove(file));
  return status;
}

absl::Status Archive::Remove(const File& file) {
  spool::Folder::Error error = folder_.Remove(MarkerOf(file));
  if (!error) error = folder_.Remove(ArchiveNameOf(file));
  const std::lock_guard lock(mutex_);
  if (!error && files_.erase(file) != 0) bytes_ -= file.size;
  NoteChecked(file, /*is_damaged=*/false);
  ++edition_;
  return error ? absl::UnavailableError(*error) : absl::OkStatus();
}

// As far as this machine knows their files.
std::vector<Archive::Release> Archive::ReleasesOfWholeRuns(const auto& is_meant) const {
  std::map<Run, uint32_t> ends;
  const std::lock_guard lock(mutex_);
  const auto note = [&](const File& file) {
    if (!file.is_first() && is_meant(file.run))
      ends[file.run] = std::max({ends[file.run], file.last_second, file.last_second + 1});
  };
  std::ranges::for_each(files_, note);
  std::ranges::for_each(expected_, note);
  std::vector<Release> releases;
  releases.reserve(ends.size());
  for (const auto& [run, end] : ends) releases.push_back({run, end});
  return releases;
}

// The files go first, since the disk may be full.
absl::Status Archive::Drop(Instant now, const Run& spared, std::span<const File> missing, bool keeps_lasting) {
  std::vector<Release> releases = ReleasesOfWholeRuns([&](const Run& run) {
    const bool is_kept = run == spared || (keeps_lasting && mailbox::RetainedReads::IsOfLastingBlocks(run.number));
    return run.application == spared.application && !is_kept;
  });
  for (const File& file : missing) {
    if (Lacks(file)) releases.push_back({file.run, file.last_second + 1});
  }
  absl::Status status = Apply(now, releases);
  for (const Release& release : releases) status.Update(Add(now, DropNoteOf(release), {}));
  return status;
}

// The room is short well before the files count as filling it, so a ring alone raises no alert.
absl::Status Archive::Trim(Instant now, size_t wal_room) {
  constexpr size_t kFreeForEachByte = 4, kLeastFree = 16 * kMiB;
  size_t free = folder_.Room().value_or(SIZE_MAX / 2);
  std::unique_lock lock(mutex_);
  std::map<Run, uint32_t> last_seconds;
  std::map<std::string, size_t> later_bytes;  // by application
  for (const File& file : files_) {
    last_seconds[file.run] = std::max(last_seconds[file.run], file.last_second);
    later_bytes[file.run.application] += file.size;
  }
  std::vector<Release> releases;
  size_t bytes = bytes_;
  for (const File& file : files_) {
    const size_t later = later_bytes[file.run.application] -= file.size;
    const std::optional<mailbox::RingSize>& ring = runs_[file.run].ring;
    if (!ring || ring->Needs(file.last_second, last_seconds[file.run])) continue;
    if (later < ring->bytes && free >= std::max(kFreeForEachByte * bytes, wal_room + kLeastFree)) continue;
    releases.push_back({file.run, file.last_second + 1});
    bytes -= file.size;
    free += file.size;
  }
  lock.unlock();
  return releases.empty() ? absl::OkStatus() : Apply(now, releases);
}

// A release is remembered for as long again, so that the mate does not bring those files back.
void Archive::Expire(Instant now) {
  const auto is_old = [&](const Standing& run) { return now >= run.heard_of + mailbox::RetainedReads::kKeptFor; };
  if (!Apply(now, ReleasesOfWholeRuns([&](const Run& run) { return is_old(runs_.at(run)); })).ok()) return;
  const std::lock_guard lock(mutex_);
  std::erase_if(runs_, [&](const auto& run) {
    return is_old(run.second) && !run.second.is_dropped && std::ranges::count(files_, run.first, &File::run) == 0;
  });
}

void Archive::NoteAtWork(Instant now, std::span<const Run> runs) {
  const std::lock_guard lock(mutex_);
  for (const Run& run : runs) {
    if (const auto known = runs_.find(run); known != runs_.end()) known->second.heard_of = now;
  }
}

void Archive::Expect(Instant now, std::vector<File> files) {
  const std::lock_guard lock(mutex_);
  expected_ = std::move(files);
  for (const File& file : expected_) runs_.try_emplace(file.run, Standing{now});
}

Archive::Inventory Archive::List(uint64_t known_edition) const {
  const std::lock_guard lock(mutex_);
  Inventory inventory{edition_};
  if (edition_ == known_edition) return inventory;
  inventory.files = {files_.begin(), files_.end()};
  inventory.damaged = {damaged_.begin(), damaged_.end()};
  inventory.has_unchecked = !unchecked_.empty();
  for (const auto& [run, standing] : runs_) inventory.releases.push_back({run, standing.released_before});
  return inventory;
}

bool Archive::IsReleased(const File& file) const {
  const auto run = runs_.find(file.run);
  return !file.is_first() && run != runs_.end() && file.last_second < run->second.released_before;
}

bool Archive::Has(const File& file) const {
  const std::lock_guard lock(mutex_);
  return files_.contains(file) && !IsReleased(file);
}

bool Archive::HasDamaged(const File& file) const {
  const std::lock_guard lock(mutex_);
  return damaged_.contains(file) && !IsReleased(file);
}

bool Archive::Lacks(const File& file) const {
  const std::lock_guard lock(mutex_);
  return !files_.contains(file) && !IsReleased(file);
}

std::vector<Archive::File> Archive::ListBeyond(std::span<const File> sorted) const {
  const std::lock_guard lock(mutex_);
  std::vector<File> others;
  std::ranges::set_difference(files_, sorted, std::back_inserter(others));
  std::erase_if(others, [&](const File& file) { return IsReleased(file); });
  return others;
}

size_t Archive::CountDamaged() const {
  const std::lock_guard lock(mutex_);
  return damaged_.size();
}

bool Archive::empty() const {
  const std::lock_guard lock(mutex_);
  return files_.empty();
}

uint64_t Archive::last_serial() const {
  const std::lock_guard lock(mutex_);
  return files_.empty() ? 0 : files_.rbegin()->serial;
}

}  // namespace hitless::host
