#include "sidecar/registration_order.h"

namespace hitless::exec {

void RegistrationOrder::Add(const AssociationRef& inherited) {
  for (const Seniority& each : inherited->transcript.seniorities())
    owed_.insert({{each.point_code, each.moment}, {each.context, inherited}});
  if (Replay replay(inherited->transcript); replay.has_yet_to_unset())
    withdrawing_.emplace_back(inherited, std::move(replay));
}

bool RegistrationOrder::AwaitsWithdrawal(const Association& association,
                                         const absl::flat_hash_set<Association*>& awaited) {
  return association.replay && std::ranges::any_of(withdrawing_, [&](const auto& each) {
           const AssociationRef other = each.first.lock();
           return awaited.contains(other.get()) &&
                  association.replay->MustFollow(other->replay ? *other->replay : each.second);
         });
}

bool RegistrationOrder::HoldsBack(const Association& association, const absl::flat_hash_set<Association*>& awaited) {
  const std::vector<uint32_t> due = association.replay ? association.replay->ContextsDue() : std::vector<uint32_t>();
  for (const Seniority& own : association.transcript.seniorities()) {
    if (!std::ranges::binary_search(due, own.context)) continue;
    const auto end = owed_.lower_bound({own.point_code, own.moment});
    for (auto older = owed_.lower_bound({own.point_code, 0}); older != end;) {
      const AssociationRef other = older->second.association.lock();
      const uint32_t context = older->second.context;
      if (!awaited.contains(other.get()) || (other->replay && !other->replay->HasYetToRegister(context))) {
        older = owed_.erase(older);
      } else if (other.get() == &association || context == own.context) {  // ASPs with one context share a route.
        ++older;
      } else {
        return true;
      }
    }
  }
  return AwaitsWithdrawal(association, awaited);
}

}  // namespace hitless::exec
