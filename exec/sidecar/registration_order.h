#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "sidecar/association.h"

namespace hitless::exec {

// Has the registrations for one point code replayed in the order in which they were granted (see Seniority). An
// activation also waits for the links that are to withdraw from its context (see Replay::MustFollow).
class RegistrationOrder {
 public:
  void Add(const AssociationRef& inherited);
  // Whether the association's replay has a step due that must follow one which an awaited one still owes.
  bool HoldsBack(const Association& association, const absl::flat_hash_set<Association*>& awaited);

 private:
  bool AwaitsWithdrawal(const Association& association, const absl::flat_hash_set<Association*>& awaited);

  struct Owed {
    uint32_t context = 0;
    std::weak_ptr<Association> association;
  };

  std::multimap<std::pair<uint32_t, uint64_t>, Owed> owed_;                 // by point code and moment
  std::vector<std::pair<std::weak_ptr<Association>, Replay>> withdrawing_;  // each with its replay as it will begin
};

}  // namespace hitless::exec
