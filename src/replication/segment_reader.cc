#include "replication/segment_reader.h"

#include <algorithm>

namespace hitless::replication {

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
  KeepAftermath(piece_.last(std::min(piece_.size(), fed_ - sound_)));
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
  return true;
}

void SegmentReader::KeepAftermath(ByteView bytes) {
  constexpr size_t kLimit = 64 * kMiB;  // well above what is ever written between two syncs
  Append(aftermath_, bytes.first(std::min(bytes.size(), kLimit - aftermath_.size())));
}

// The flaw may be in a length, so this looks for a later entry at every offset. Unsynced writes can reach the disk in
// any order, so an intact entry proves nothing by itself; what it says about the durable position does.
SegmentReader::Ending SegmentReader::ending() const {
  // A segment that was prepared ends in zeros. So may one that a crash has left longer than what reached the disk.
  const auto last_written =
      std::find_if(aftermath_.rbegin(), aftermath_.rend(), [](uint8_t byte) { return byte != 0; });
  if (last_written == aftermath_.rend()) return Ending::kClean;
  const auto zeros = static_cast<size_t>(last_written - aftermath_.rbegin());

  if (BeginsWithFlippedEntry(segment_, aftermath_)) return Ending::kCorrupt;

  const Position last_good = position_.value_or(Position{});
  for (ByteView rest = aftermath_; rest.size() > zeros; rest = rest.subspan(1)) {
    ByteView candidate = rest;
    const auto raw = TakeRecord(candidate);
    const auto batch = raw ? DecodeRecordAs<WalBatch>(*raw) : std::nullopt;
    if (!batch) continue;
    constexpr uint64_t kPlausibleDistance = uint64_t{1} << 32;  // spares the checksum for nearly every false start
    if (batch->durable <= last_good || batch->position - batch->durable > kPlausibleDistance) continue;
    if (DecodeEntry(segment_, *raw)) return Ending::kCorrupt;
  }
  return Ending::kTorn;
}

}  // namespace hitless::replication
