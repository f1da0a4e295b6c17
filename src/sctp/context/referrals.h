#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <utility>
#include <vector>

#include "base/names.h"

namespace hitless::sctp {

// Work on associations that a forked shard leaves to the loop, in order.
class Referrals {
 public:
  void Add(AssociationId id, std::function<void()> work) {
    ids_.insert(id);
    work_.emplace_back(id, std::move(work));
  }
  bool Has(AssociationId id) const { return !work_.empty() && ids_.contains(id); }

  // Skips what is for an association that no longer `exists`.
  void Run(auto&& exists) {
    ids_.clear();
    for (const auto& [id, work] : std::exchange(work_, {})) {
      if (exists(id)) work();
    }
  }

 private:
  absl::flat_hash_set<AssociationId> ids_;
  std::vector<std::pair<AssociationId, std::function<void()>>> work_;
};

}  // namespace hitless::sctp
