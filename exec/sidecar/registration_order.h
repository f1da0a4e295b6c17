#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "sidecar/association.h"

namespace hitless::exec {

// Has the registrations for one point code replayed in the order in which they were granted (see Seniority).
class RegistrationOrder {
 public:
  void Add(const AssociationRef& inherited);
  // Whether the association's replay has a registration due that is younger than one which an awaited one still owes.
  bool HoldsBack(const Association& association, const absl::flat_hash_set<Association*>& awaited);

 private:
  struct Owed {
    uint32_t context = 0;
    std::weak_ptr<Association> association;
  };

  std::multimap<std::pair<uint32_t, uint64_t>, Owed> owed_;  // by point code and moment
};

}  // namespace hitless::exec
