#include "sctp/multihoming/paths.h"

#include <fmt/core.h>

#include "sctp/multihoming/addresses.h"

namespace hitless::sctp {

bool Paths::FollowAddresses() {
  decltype(paths_) followed;
  for (const PeerAddress& address : tcb_.addresses.list) {
    const auto known =
        std::find_if(paths_.begin(), paths_.end(), [&](const Path& path) { return path.address == address.ip; });
    followed.push_back(known == paths_.end() ? Path(tcb_, address.ip) : *known);
  }
  const auto same_address = [](const Path& a, const Path& b) { return a.address == b.address; };
  const bool only_added =
      followed.size() >= size() && std::equal(paths_.begin(), paths_.end(), followed.begin(), same_address);
  paths_ = std::move(followed);
  return !only_added;
}

PathState Paths::StateOf(size_t index) const {
  if (!tcb_.addresses.list[index].confirmed) return PathState::kUnconfirmed;
  if (paths_[index].errors > tcb_.group.path_max_retransmissions) return PathState::kInactive;
  // One timeout is enough to prefer another path, as RFC 7829, 6 recommends.
  return paths_[index].errors > 0 ? PathState::kPotentiallyFailed : PathState::kActive;
}

bool Paths::IsUsable(size_t index) const {
  return ServiceAddress(context_.config, context_.config.side, paths_[index].address.family()) != nullptr;
}

// RFC 7829, 3.2 and 4: the primary if it is active, or else the path with the fewest errors.
size_t Paths::Best() const {
  if (size() == 1) return 0;
  const auto rank = [&](size_t index) {
    return std::tuple(!IsUsable(index), !tcb_.addresses.list[index].confirmed, paths_[index].errors,
                      index != tcb_.addresses.primary);
  };
  size_t best = 0;
  for (size_t index = 1; index < size(); ++index) {
    if (rank(index) < rank(best)) best = index;
  }
  return best;
}

size_t Paths::Towards(const IpAddress& source) const {
  if (size() == 1) return 0;
  const auto index = tcb_.addresses.IndexOf(source);
  return index && tcb_.addresses.list[*index].confirmed && IsUsable(*index) ? *index : Best();
}

Route Paths::RouteTo(size_t index) const {
  return RouteBetween(context_.config, context_.config.side, tcb_.identity, tcb_.addresses.list[index]);
}

void Paths::OnTimeout(size_t index) {
  Path& path = paths_[index];
  path.rto.BackOff();
  const PathState before = StateOf(index);
  ++path.errors;
  if (before == PathState::kActive) path.heartbeat_at = context_.now;  // RFC 7829, 3.2: probe it at once.
  if (before == PathState::kInactive || StateOf(index) != PathState::kInactive) return;
  ++context_.counters.path_failures;
  context_.log.Write(Severity::kWarning, "path_down",
                     fmt::format("{} does not answer for {}.", path.address.ToString(), NameOf(tcb_)));
}

void Paths::OnAnswer(size_t index) {
  Path& path = paths_[index];
  if (StateOf(index) == PathState::kInactive) {
    context_.log.Write(Severity::kInfo, "path_up",
                       fmt::format("{} answers again for {}.", path.address.ToString(), NameOf(tcb_)));
  }
  path.errors = 0;
}

std::vector<PathStatus> Paths::Describe() const {
  std::vector<PathStatus> described;
  for (size_t index = 0; index < size(); ++index) {
    const Path& path = paths_[index];
    described.push_back({.address = path.address,
                         .udp_port = tcb_.addresses.list[index].udp_port,
                         .state = StateOf(index),
                         .primary = index == tcb_.addresses.primary,
                         .round_trip = path.rto.smoothed_round_trip(),
                         .rto = path.rto.value(),
                         .congestion_window = path.congestion.size()});
  }
  return described;
}

Route RouteBetween(const Config& config, Side from, const Identity& identity, const PeerAddress& to) {
  const IpAddress* const local = ServiceAddress(config, from, to.ip.family());
  return {local ? *local : IpAddress{}, to.ip, to.udp_port, identity.transport};
}

}  // namespace hitless::sctp
