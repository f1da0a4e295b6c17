#pragma once

#include <functional>
#include <map>

#include "sidecar/association.h"

namespace hitless::exec {

// A peer may list any address in its handshake: another's (RFC 5062, 2), or a private one that many hosts have. So an
// address that it has only listed stops meaning its association once another peer has as good a claim. An
// association that has ended takes from a newcomer only an address that it has proven, where an answer may be due.
class AddressClaims {
 public:
  // Calls `on_lost` for each association that loses an address by this one's coming.
  void Add(const AssociationRef& association, const std::function<void(Association&)>& on_lost) {
    const auto contest = [&](Association& claimant, const Association& rival, const IpAddress& ip) {
      const Claim claim = ClaimOf(claimant, ip);
      const Claim rivals = ClaimOf(rival, ip);
      if (claim == Claim::kProven || rivals < claim || (rival.down && rivals != Claim::kProven)) return;
      if (claimant.contested.insert(ip).second) on_lost(claimant);
    };
    for (const IpAddress& ip : association->peers) {
      const Endpoint endpoint{ip.octets, association->up.peer_port};
      for (auto each = claims_.lower_bound({endpoint, 0}); each != claims_.end() && each->first.first == endpoint;
           ++each) {
        if (each->second->SharesPeerWith(*association)) continue;
        contest(*each->second, *association, ip);
        contest(*association, *each->second, ip);
      }
      claims_[{endpoint, association->up.association}] = association;
    }
  }

  void Remove(const Association& association) {
    for (const IpAddress& ip : association.peers) {
      claims_.erase({{ip.octets, association.up.peer_port}, association.up.association});
    }
  }

 private:
  // We are not told which addresses a predecessor had dialled, only that it had.
  enum class Claim { kListed, kMaybeDialled, kProven };

  static Claim ClaimOf(const Association& association, const IpAddress& ip) {
    if (association.HasProven(ip)) return Claim::kProven;
    return association.up.context != 0 && association.dialled.empty() ? Claim::kMaybeDialled : Claim::kListed;
  }

  std::map<std::pair<Endpoint, client::Association>, AssociationRef> claims_;
};

}  // namespace hitless::exec
