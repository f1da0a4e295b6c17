#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "sctp/state/tcb.h"

namespace hitless::sctp {

// The associations whose held messages may be ready, and wait for the WorkPace. The one that holds least goes first.
// The store shows what is ready, so a successor needs none of this.
class OwedDeliveries {
 public:
  struct Owed {
    AssociationId id;
    std::vector<Tsn> chunks;    // The message of each may be ready, and then those behind it.
    bool is_inherited = false;  // Any other may be too.
  };

  void Add(const Tcb& tcb, Tsn chunk) { Enter(tcb).chunks.push_back(chunk); }
  void AddAll(const Tcb& tcb) { Enter(tcb).is_inherited = true; }
  bool empty() const { return order_.empty(); }
  Owed Pop() {
    const AssociationId id = order_.extract(order_.begin()).value().second;
    return std::move(owed_.extract(id).mapped());
  }

 private:
  Owed& Enter(const Tcb& tcb) {
    const auto [entry, is_new] = owed_.try_emplace(tcb.id, Owed{.id = tcb.id, .chunks = {}});
    if (is_new) order_.emplace(tcb.held.bytes(), tcb.id);
    return entry->second;
  }

  absl::flat_hash_map<AssociationId, Owed> owed_;
  absl::btree_set<std::pair<size_t, AssociationId>> order_;
};

}  // namespace hitless::sctp
