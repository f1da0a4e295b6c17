#pragma once

#include <absl/functional/function_ref.h>

#include <variant>

#include "base/codec.h"
#include "base/log_stamp.h"
#include "base/names.h"
#include "base/shared_bytes.h"
#include "replication/position.h"

// The WAL on disk: numbered segments, each a header and then batches, as records of base/codec.h. Every record
// ends with the CRC32c of its fields, started from the segment's number so that no stray block can pass for one.
//
// Each segment holds a snapshot, mixed in with the log, and replaces all earlier ones once that is whole. So
// compaction is nothing but starting a segment.
namespace hitless::replication {

inline constexpr uint32_t kWalVersion = 1;

// Whose WAL it is.
struct WalName {
  uint64_t id = 0;  // of its chain of segments; in version 1, as in the arbiter's record
  Lineage lineage;
  Epoch epoch;

  static void Fields(auto& self, auto&& visit) { visit(self.id, self.lineage, self.epoch); }
};

struct SegmentHeader {
  static constexpr uint8_t kType = 1;
  uint32_t version = kWalVersion;
  WalName name;
  Position after;         // the position before the segment's first batch
  bool is_proved = true;  // Only version 2 reads it.
  static void Fields(auto& self, auto&& visit) {
    visit(self.version, self.name, self.after, Appended(self.is_proved), Appended(self.name.lineage.id));
  }
};

struct WalBatch {
  static constexpr uint8_t kType = 2;
  Position position;
  Position durable;  // what had been synced when this was written: damage up to there is no torn tail
  ByteView facts;
  // Of the arbiter's record. Only a record with that home can say that the WAL had no successor. Zero from a version
  // that does not tell.
  uint64_t home = 0;

  // The stamp of the log with this batch. Version 1 has none.
  Epoch epoch;
  LogIndex index;
  bool relied_on = false;  // Output may have relied on this batch, even if no snapshot before it is whole.

  // For a reader that has lost the header, or other batches: see log/signposts.h. Version 2.0.0 has neither.
  Lineage lineage;
  ByteView signposts;
  uint64_t mates_disk_size = UINT64_MAX;  // as last heard: see node::DiskBudget
  LogStamp revealed;                      // when it was written; zero before version 3

  bool has_stamp() const { return epoch != Epoch{}; }
  static void Fields(auto& self, auto&& visit) {
    visit(self.position, self.durable, self.facts);
    FieldsAfterFacts(self, visit);
  }
  static void FieldsAfterFacts(auto& self, auto&& visit) {
    std::array<uint8_t, 9> sole{};  // Only version 2 uses these two.
    std::array<uint8_t, 20> stamp{};
    visit(Appended(self.home), Appended(self.epoch), Appended(self.index), Appended(sole), Appended(self.relied_on),
          Appended(stamp), Appended(self.lineage), Appended(self.signposts), Appended(self.mates_disk_size),
          Appended(self.revealed));
  }
};

using WalEntry = std::variant<SegmentHeader, WalBatch>;

void AppendEntry(Bytes& out, uint64_t segment, const WalEntry& entry);

// What is added to a segment at once. The checksum of its last record is left to whichever thread writes it.
struct WalAppend {
  // Follows `before` with a batch that has `facts` in place of its own. They are shared, and not copied.
  static WalAppend OfBatch(Bytes before, const WalBatch& batch, SharedBytes facts);

  size_t size() const { return head.size() + facts.size() + tail.size() + (checked_from ? sizeof(uint32_t) : 0); }
  void ForEachPiece(uint64_t segment, absl::FunctionRef<void(ByteView)> take) const;
  Bytes Flat(uint64_t segment) const;

  Bytes head;
  SharedBytes facts;
  Bytes tail;
  std::optional<size_t> checked_from;  // where in `head` the fields begin, of a record that lacks its checksum
  bool is_sole = false;                // No other disk counts for it.
  WalName name;                        // for the host's manifest
  size_t size_at_peak = 0;             // of the whole WAL, for which the host is to have files ready
};

// Returns nothing if the record is damaged.
std::optional<WalEntry> DecodeEntry(uint64_t segment, const RawRecord& raw);
// Whether `bytes` begin with an entry that is whole but for one bit. A write that was cut short hardly ever leaves
// that.
bool BeginsWithFlippedEntry(uint64_t segment, ByteView bytes);

}  // namespace hitless::replication
