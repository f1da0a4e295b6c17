#include "sctp/types/directives.h"

#include <absl/algorithm/container.h>

namespace hitless::sctp {

bool Directives::Resets(const Selector::Candidate& candidate, AssociationId id) const {
  return absl::c_any_of(resets, [&](const Reset& reset) {
    return id < reset.before && reset.whom.Matches(candidate, reset.whom.OwnNetworks());
  });
}

}  // namespace hitless::sctp
