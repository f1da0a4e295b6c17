#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "hitless/types.h"
#include "mailbox/spool_releases.h"

namespace hitless::client {

// A set of messages, by name. An association's messages cover its TSNs without gaps, so they take one range.
//
// It is bounded, and forgets the oldest. That costs a repeat from a spool, and never a message.
class NameSet {
 public:
  // `last_tsn` is that of the message's last fragment.
  void Add(const MessageName& name, uint64_t last_tsn);
  bool Contains(const MessageName& name) const;
  mailbox::ReleasedNames Of(const Lineage& lineage) const;

 private:
  struct Range {
    uint64_t first;
    uint64_t last;
  };
  using Key = std::tuple<uint64_t, uint32_t, uint32_t>;
  using Generation = absl::flat_hash_map<Key, absl::InlinedVector<Range, 1>>;  // ascending, and apart

  static Key KeyOf(const MessageName& name) { return {name.lineage, name.local_tag, name.peer_tag}; }
  void Add(const Key& key, Range range);

  // An association that is added to moves into the first. When that is full, it replaces the second.
  Generation recent_;
  Generation earlier_;
};

}  // namespace hitless::client
