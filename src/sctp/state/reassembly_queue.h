#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>

#include "sctp/types/tsn.h"
#include "sctp/types/user.h"

namespace hitless::sctp {

// A DATA chunk that was acknowledged but cannot be delivered yet: a fragment, or a message ahead of its turn.
struct HeldChunk {
  Payload payload;
  uint32_t payload_protocol = 0;
  uint16_t stream = 0;
  Ssn ssn;
  bool unordered = false;
  bool beginning = false;
  bool ending = false;

  bool is_whole() const { return beginning && ending; }

  friend bool operator==(const HeldChunk&, const HeldChunk&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.stream, self.ssn, self.unordered, self.beginning, self.ending, self.payload_protocol, self.payload);
  }
};

// Held chunks, indexed so that no order of arrival makes finding a complete message slow.
class ReassemblyQueue {
 public:
  using Chunks = absl::btree_map<Tsn, HeldChunk>;

  // Does nothing if `tsn` is already held.
  void Hold(Tsn tsn, const HeldChunk& chunk);

  // From the nearest beginning to the nearest ending around a held chunk. There may be holes between them.
  std::optional<Extent> ExtentAround(Tsn tsn) const;
  // Where an ordered message begins.
  std::optional<Tsn> BeginningOf(uint16_t stream, Ssn ssn) const;
  // The size of the message in `extent`, if its chunks are all here and agree that they make exactly one.
  std::optional<size_t> MessageSize(Extent extent) const;
  Message MessageAt(Extent extent) const;
  Message Take(Extent extent);
  // Stops sharing the payloads in `range`. It erases them, but keeps copies of the fragments of a message that reaches
  // outside it: a spool can hold only whole messages.
  void GiveAway(Extent range);

  const Chunks& chunks() const { return chunks_; }
  bool empty() const { return bytes_ == 0; }
  // In Charge() units: of all chunks, and of those that are fragments.
  size_t bytes() const { return bytes_; }
  size_t fragment_bytes() const { return fragment_bytes_; }
  const void* end_of_sums() const { return &chunks_; }  // for a prefetch of those two

  friend bool operator==(const ReassemblyQueue& a, const ReassemblyQueue& b) { return a.chunks_ == b.chunks_; }

 private:
  struct Index {
    absl::btree_set<Tsn> first_fragments;
    absl::btree_set<Tsn> last_fragments;
    absl::btree_map<uint32_t, Tsn> ordered_beginnings;
  };

  static uint32_t SequenceKey(uint16_t stream, Ssn ssn) { return uint32_t{stream} << 16 | ssn.value; }
  void Erase(Chunks::iterator begin, Chunks::iterator end);
  void Unindex(Tsn tsn, const HeldChunk& chunk);

  size_t bytes_ = 0;
  size_t fragment_bytes_ = 0;
  Chunks chunks_;
  std::unique_ptr<Index> index_;  // from the first chunk on, which many associations never have
};

}  // namespace hitless::sctp
