#include "replication/segment_reader.h"

#include <algorithm>

namespace hitless::replication {
namespace {

// A segment that was prepared ends in zeros. So may one that a crash has left longer than what reached the disk.
bool IsBlank(ByteView bytes) {
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
}

}  // namespace

void SegmentReader::Feed(ByteView piece) {
  piece_ = piece;
  fed_ += piece.size();
  records_.Feed(piece);
}

std::optional<WalEntry> SegmentReader::Next() {
  if (const auto raw = flawed_ ? std::nullopt : records_.Next()) {
    const auto entry = DecodeEntry(segment_, *raw);
    if (entry && Continues(*entry)) {
      sound_ += raw->encoded_size();
      aftermath_.clear();
      return entry;
    }
    flawed_ = true;
  }
  flawed_ = flawed_ || records_.broken();
  Append(aftermath_, piece_.last(std::min(piece_.size(), fed_ - sound_)));
  piece_ = {};
  return std::nullopt;
}

bool SegmentReader::Continues(const WalEntry& entry) {
  if (const auto* header = std::get_if<SegmentHeader>(&entry)) {
    if (position_ || header->version != kWalVersion) return false;
    position_ = header->after;
    return true;
  }
  if (!position_ || std::get<WalBatch>(entry).position != position_->next()) return false;
  position_ = position_->next();
  lineage_ = std::get<WalBatch>(entry).lineage;
  return true;
}

// The flaw may be in a length, so this looks for a batch at every offset before `end`. A message may look like a batch,
// but no peer knows the lineage.
std::optional<WalBatch> SegmentReader::FindBatch(size_t& offset, size_t end) const {
  constexpr uint64_t kPlausibleDistance = uint64_t{1} << 44;  // spares the checksum for nearly every false start
  for (; offset < end; ++offset) {
    ByteView candidate = ByteView(aftermath_).subspan(offset);
    const auto raw = TakeRecord(candidate);
    if (!raw || raw->type != WalBatch::kType) continue;
    WalBatch batch;
    Decoder{raw->fields}(batch.position, batch.durable);
    const Position last_good = position_.value_or(Position{});
    if (batch.position <= std::max(last_good, batch.durable) || batch.position - last_good > kPlausibleDistance)
      continue;
    const std::optional<WalEntry> entry = DecodeEntry(segment_, *raw);
    if (!entry) continue;
    batch = std::get<WalBatch>(*entry);
    if (batch.lineage != lineage_.value_or(batch.lineage)) continue;
    offset += raw->encoded_size();
    return batch;
  }
  return std::nullopt;
}

std::optional<WalBatch> SegmentReader::NextBehindFlaw(bool has_all) {
  constexpr size_t kLookAhead = 64 * kMiB;  // well above what is ever written between two syncs
  if (!has_all && (!flawed_ || aftermath_.size() < kLookAhead)) return std::nullopt;
  if (searched_ == 0 && !IsBlank(aftermath_) && BeginsWithFlippedEntry(segment_, aftermath_)) is_corrupt_ = true;
  if (searched_ >= kLookAhead) {
    aftermath_.erase(aftermath_.begin(), aftermath_.begin() + static_cast<ptrdiff_t>(std::exchange(searched_, 0)));
    end_of_found_.reset();
  }
  const std::optional<WalBatch> batch =
      FindBatch(searched_, aftermath_.size() - std::min(aftermath_.size(), has_all ? 0 : kLookAhead));
  if (batch && ProvesLoss(*batch)) is_corrupt_ = true;
  if (batch) end_of_found_ = searched_;
  return batch;
}

bool SegmentReader::ends_with_batch_behind_flaw() const {
  return end_of_found_ && IsBlank(ByteView(aftermath_).subspan(*end_of_found_));
}

// Unsynced writes can reach the disk in any order, so an intact batch proves nothing by itself; what it says about the
// durable position does.
SegmentReader::Ending SegmentReader::ending() const {
  if (is_corrupt_) return Ending::kCorrupt;
  if (IsBlank(aftermath_)) return Ending::kClean;
  if (BeginsWithFlippedEntry(segment_, aftermath_)) return Ending::kCorrupt;
  size_t offset = searched_;
  while (const std::optional<WalBatch> batch = FindBatch(offset, aftermath_.size())) {
    if (ProvesLoss(*batch)) return Ending::kCorrupt;
  }
  return Ending::kTorn;
}

}  // namespace hitless::replication
