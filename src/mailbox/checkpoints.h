#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include "base/byte_buffer.h"
#include "mailbox/selection.h"
#include "sctp/containers/id_map.h"
#include "sctp/containers/id_set.h"

namespace hitless::mailbox {

// The checkpoints of one application's associations. A worker may replace one for each message, so each is overwritten
// in place, and a small one takes one cache line.
class Checkpoints {
 public:
  void Set(const AssociationCheckpoint& checkpoint);
  // Sets them in order, but only in the next call of Settle or Set, so that a shard can do it. What it returns is
  // then what Undo needs to take that back.
  std::shared_ptr<const ByteBuffer> Replace(std::span<const AssociationCheckpoint> checkpoints);
  void Settle();
  void Undo(ByteView replaced);

  // These show what has been settled. The first reads no line that a replacement writes.
  bool contains(AssociationId id) const { return present_.contains(id); }
  // Empty if it has none. It is valid until the next change.
  ByteView Of(AssociationId id) const {
    const Value* const value = Find(id);
    return value ? ByteView(*value) : ByteView();
  }
  const absl::btree_set<AssociationId>& ids() const { return ids_; }
  size_t size() const { return ids_.size(); }
  size_t bytes() const { return bytes_; }
  bool empty() const { return ids_.empty() && unsettled_.empty(); }

  friend bool operator==(const Checkpoints& a, const Checkpoints& b);

 private:
  using Value = absl::InlinedVector<uint8_t, kCacheLine - sizeof(size_t)>;
  // Of consecutive ids. There are few enough groups for their index to stay in the cache.
  static constexpr size_t kIdsInGroup = 8;
  struct alignas(kCacheLine) Group : std::array<Value, kIdsInGroup> {};

  static AssociationId GroupOf(AssociationId id) { return {id.value / kIdsInGroup + 1}; }
  Value* Find(AssociationId id) const {
    Group* const group = groups_.Find(GroupOf(id));
    return group ? &(*group)[id.value % kIdsInGroup] : nullptr;
  }
  void Overwrite(const AssociationCheckpoint& checkpoint);
  void Exchange(ByteBuffer& encoded);
  // Returns how many bytes it has done, before the first checkpoint that is new or changes its size.
  size_t ExchangeInPlace(std::span<uint8_t> encoded);
  void Resize(const AssociationCheckpoint& checkpoint);

  sctp::IdMap<Group> groups_;
  absl::btree_set<AssociationId> ids_;
  sctp::IdSet present_;  // the same, as a bit for each
  size_t bytes_ = 0;
  std::vector<std::shared_ptr<ByteBuffer>> unsettled_;  // each encodes some AssociationCheckpoints
};

}  // namespace hitless::mailbox
