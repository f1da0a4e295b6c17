#pragma once

#include <absl/container/flat_hash_map.h>

#include "sidecar/association.h"

namespace hitless::exec {

// The associations that have ended lately. Writes that were on their way to one still come back, and the program must
// be told under the name that it knew.
class Aftermath {
 public:
  void Add(Instant now, AssociationRef association) {
    constexpr Duration kKeptFor = 10min;
    constexpr size_t kMost = 65536;
    for (; !ended_.empty() && (ended_.size() >= kMost || ended_.front().first + kKeptFor < now); ended_.pop_front()) {
      const AssociationRef& oldest = ended_.front().second;
      by_gateways_id_.erase(oldest->up.association);
      if (FindByProgramsId(oldest->id) == oldest) by_programs_id_.erase(oldest->id);
    }
    by_gateways_id_[association->up.association] = by_programs_id_[association->id] = association;
    ended_.emplace_back(now, std::move(association));
  }

  AssociationRef FindByGatewaysId(client::Association id) const { return Find(by_gateways_id_, id); }
  AssociationRef FindByProgramsId(sctp_assoc_t id) const { return Find(by_programs_id_, id); }

 private:
  static AssociationRef Find(const auto& map, auto id) {
    const auto found = map.find(id);
    return found == map.end() ? nullptr : found->second;
  }

  std::deque<std::pair<Instant, AssociationRef>> ended_;
  absl::flat_hash_map<client::Association, AssociationRef> by_gateways_id_;
  absl::flat_hash_map<sctp_assoc_t, AssociationRef> by_programs_id_;
};

}  // namespace hitless::exec
