#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "mailbox/share.h"
#include "mailbox/table_entry.h"

namespace hitless::mailbox {

// What a commit has put and deleted. It follows that commit's own fact. The first one, which may be empty, creates the
// table.
struct TableChanged {
  static constexpr uint8_t kType = 115;
  std::string application;
  Share writer;
  uint64_t after = 0;  // The changes take the versions that follow this one.
  uint64_t forgotten_through = 0;
  Bytes changes;
  bool restores = false;              // Its keys are restored ones.
  bool all_leave_tombstones = false;  // of its deletions.
  static void Fields(auto& self, auto&& visit) {
    visit(self.application, self.writer.seat, self.writer.seats, self.after, self.forgotten_through, self.changes,
          Appended(self.restores), Appended(self.all_leave_tombstones));
  }
};

// Only in snapshots.
struct TableRestated {
  static constexpr uint8_t kType = 116;
  std::string application;
  uint64_t version = 0;
  uint64_t forgotten_through = 0;
  Bytes rows;                      // each a u64 version, the writer's u16 seat and the entry
  std::vector<uint64_t> restored;  // the versions of those whose keys are restored ones
  static void Fields(auto& self, auto&& visit) {
    visit(self.application, self.version, self.forgotten_through, self.rows, Appended(self.restored));
  }
};

// One application's keyed state: see journal/keyed-table.md.
//
// Every change takes the next *version*, and the rows are kept in that order. So whoever walks from some version to the
// end has seen all that has changed since, however slowly it walks. That one walk fills a new owner, a follower and a
// spool, and tells each worker what the others write.
//
// A deletion that another worker must hear of leaves a row without a value, a *tombstone*. Only the latest are kept.
//
// A key is *restored* if an instance has brought it over from a lost lineage. Another worker may return at any time,
// and put back what the table lacks. So the tombstone of such a key is kept for good.
class Table {
 public:
  struct Row {
    std::unique_ptr<uint8_t[]> packed;
    AssociationId association;  // so that a walk reads no entry that it leaves out
    uint32_t size = 0;
    uint16_t writer = 0;
    bool is_restored = false;

    ByteView bytes() const { return {packed.get(), size}; }
    bool operator==(const Row& other) const {
      return writer == other.writer && is_restored == other.is_restored && std::ranges::equal(bytes(), other.bytes());
    }
  };
  // What it takes to undo one commit: the version before it, and the rows that it has replaced.
  struct Before {
    uint64_t version = 0;
    std::vector<std::pair<uint64_t, Row>> rows;
  };

  static constexpr size_t kMostTombstones = 1 << 16;

  // Which rows a walk packs.
  struct View {
    Share share;
    uint64_t tombstones_after = UINT64_MAX;
    bool leaves_out_own = false;  // that the share's seat has written
  };

  // Each returns false, and changes nothing, if the fact is malformed.
  [[nodiscard]] bool Apply(const TableChanged& fact, Before& before);
  [[nodiscard]] bool Apply(const TableRestated& fact);
  void Undo(const Before& before);  // the latest commit first
  TableChanged Prepare(std::string application, Share writer, ByteView changes) const;
  // Whether one of them differs from what another seat has written to its key after that version.
  bool WouldUndo(ByteView changes, uint64_t after, uint32_t seat) const;

  // Each takes a bounded step from the row after that version, and returns the version that it has reached.
  uint64_t Pack(uint64_t after, const View& view, Bytes& out) const;
  uint64_t Restate(uint64_t after, TableRestated& out) const;

  uint64_t version() const { return version_; }
  uint64_t forgotten_through() const { return forgotten_through_; }  // No tombstone up to here is kept.
  size_t entries() const { return entries_; }
  size_t charge() const { return charge_; }
  size_t restored_charge() const { return restored_charge_; }  // of those keys alone, deleted or not

  friend bool operator==(const Table& one, const Table& other) {
    return one.version_ == other.version_ && one.rows_ == other.rows_;
  }

 private:
  struct Key {
    size_t hash = 0;
    mutable const uint8_t* packed = nullptr;  // These two follow the key's row.
    mutable uint64_t version = 0;

    explicit Key(ByteView entry);
    bool operator==(const Key& other) const;
  };
  struct KeyHash {
    size_t operator()(const Key& key) const { return key.hash; }
  };
  using Keys = absl::flat_hash_set<Key, KeyHash>;
  // What a change leaves.
  enum class Trace : uint8_t { kNone, kRow, kRestoredRow };
  // One hash table of millions would stall the loop whenever it grew.
  static constexpr int kKeyTableBits = 10;

  static size_t PlaceOf(const Key& key) { return key.hash >> (64 - kKeyTableBits); }
  Keys& KeysWith(const Key& key) { return keys_[PlaceOf(key)]; }
  void Set(uint64_t version, uint16_t writer, ByteView packed, Trace trace, Before* before = nullptr);
  void Remove(uint64_t version, Before* before = nullptr);  // but not its key
  void RemoveWithKey(uint64_t version);
  void Forget(uint64_t through);

  absl::btree_map<uint64_t, Row> rows_;  // by version
  std::vector<Keys> keys_ = std::vector<Keys>(1 << kKeyTableBits);
  absl::btree_set<uint64_t> tombstones_;
  uint64_t version_ = 0;
  uint64_t forgotten_through_ = 0;
  size_t entries_ = 0;
  size_t charge_ = 0;
  size_t restored_charge_ = 0;
};

}  // namespace hitless::mailbox
