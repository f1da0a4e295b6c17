#pragma once

#include "base/record_stream.h"
#include "replication/wal_format.h"

namespace hitless::replication {

// No turn records this much.
inline constexpr size_t kMaxBatchSize = 1024 * kMiB;

// Reads one segment of the WAL up to its first flaw, and tells what kind of flaw that was. It also finds the intact
// batches behind that.
class SegmentReader {
 public:
  enum class Ending {
    kClean,
    kTorn,     // as by a crash in mid-write, of what nobody had heard of; wide damage to the last sync looks the same
    kCorrupt,  // a later entry says that what is missing had been synced, or one bit of it has flipped
  };

  explicit SegmentReader(uint64_t segment) : segment_(segment) {}

  // `piece` must stay valid until Next() has returned nothing.
  void Feed(ByteView piece);
  // The header, and then batches without a gap.
  std::optional<WalEntry> Next();

  // Once Next() has returned nothing: the next intact batch behind the flaw, which is valid until the next call. Some
  // are held back until the reader `has_all`.
  std::optional<WalBatch> NextBehindFlaw(bool has_all);

  // Once all has been fed.
  Ending ending() const;
  bool ends_with_batch_behind_flaw() const;
  uint64_t segment() const { return segment_; }

 private:
  bool Continues(const WalEntry& entry);
  std::optional<WalBatch> FindBatch(size_t& offset, size_t end) const;
  bool ProvesLoss(const WalBatch& later) const { return later.durable > position_.value_or(Position{}); }

  uint64_t segment_;
  RecordStream records_{kMaxBatchSize};
  std::optional<Position> position_;
  std::optional<Lineage> lineage_;  // as the last good batch has it
  size_t fed_ = 0;
  size_t sound_ = 0;  // bytes up to the end of the last good entry
  bool flawed_ = false;
  ByteView piece_;
  Bytes aftermath_;                     // what follows the last good entry, less some of what has been searched
  size_t searched_ = 0;                 // of that
  std::optional<size_t> end_of_found_;  // in that, of the last batch behind the flaw
  bool is_corrupt_ = false;             // by what has been searched
};

}  // namespace hitless::replication
