#include "sctp/types/directives.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

namespace hitless::sctp {

bool Selector::Matches(const Candidate& candidate) const {
  if (peer_port != 0 && peer_port != candidate.peer_port) return false;
  if (local_port != 0 && local_port != candidate.local_port) return false;
  return name.empty() ? absl::c_linear_search(candidate.addresses, address) : name == candidate.name;
}

std::string Selector::ToString() const {
  std::string text = name.empty() ? address.ToString() : name;
  if (peer_port != 0) text += fmt::format(" port {}", peer_port);
  if (local_port != 0) text += fmt::format(" at our port {}", local_port);
  return text;
}

bool Directives::Blocks(const Selector::Candidate& candidate) const {
  return absl::c_any_of(blocks, [&](const Selector& block) { return block.Matches(candidate); });
}

bool Directives::Resets(const Selector::Candidate& candidate, AssociationId id) const {
  return absl::c_any_of(resets, [&](const Reset& reset) { return id < reset.before && reset.whom.Matches(candidate); });
}

}  // namespace hitless::sctp
