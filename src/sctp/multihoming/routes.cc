#include "sctp/multihoming/routes.h"

#include <absl/algorithm/container.h>

#include <bitset>

#include "sctp/types/addresses.h"

namespace hitless::sctp {

absl::InlinedVector<PathEnds, 8> PathsOf(const Config& config, const Control& control) {
  absl::InlinedVector<PathEnds, 8> all, kept;
  const auto destinations = static_cast<uint8_t>(control.addresses.list.size());
  const auto locals = static_cast<uint8_t>(control.local_addresses.size());
  for (uint8_t destination = 0; destination < destinations; ++destination) {
    for (uint8_t local = 0; local < locals; ++local) {
      const IpAddress &ours = control.local_addresses[local], &theirs = control.addresses.list[destination].ip;
      if (ours.family() != theirs.family()) continue;
      all.push_back({local, destination, SideOf(config, ours), ShareSubnet(config, ours, theirs)});
    }
  }
  for (const PathEnds& path : all) {
    const auto is_nearer = [&](const PathEnds& other) {
      return other.on_link && other.destination == path.destination && other.side == path.side;
    };
    if (path.on_link || absl::c_none_of(all, is_nearer)) kept.push_back(path);
  }
  if (kept.empty()) kept.emplace_back();
  const auto preference = [&](const PathEnds& path) {
    const Route route = RouteOf(control, path);
    return std::tuple(path.side != config.side, path.destination != control.addresses.primary, path.destination,
                      -CommonPrefixLength(route.local, route.remote), path.local);
  };
  absl::c_sort(kept, [&](const PathEnds& a, const PathEnds& b) { return preference(a) < preference(b); });
  return kept;
}

Route RouteOf(const Control& control, const PathEnds& path) {
  const IpAddress &from = control.local_addresses[path.local], &to = control.addresses.list[path.destination].ip;
  return {from, to, control.UdpPortOf(from, path.destination), control.identity.transport};
}

std::optional<Route> RouteLike(const Control& control, const Route& route) {
  if (!control.addresses.IndexOf(route.remote) || !control.HasLocalAddress(route.local)) return std::nullopt;
  return Route{route.local, route.remote, control.UdpPortOf(route.local, route.remote), control.identity.transport};
}

bool HasWorked(const Control& control, const PathEnds& path) {
  return (control.addresses.list[path.destination].reached_from >> path.local & 1) != 0;
}

bool UsesPrivateAddresses(const Config& config, const Control& control) {
  const auto is_private = [&](size_t local) { return IsPrivate(AsPeersSee(config, control.local_addresses[local])); };
  for (size_t local = 1; local < control.local_addresses.size(); ++local) {
    const auto has_answered = [&](const PeerAddress& address) { return (address.reached_from >> local & 1) != 0; };
    if (is_private(local) && absl::c_any_of(control.addresses.list, has_answered)) return true;
  }
  return is_private(0) && control.steering.HasReached(Side::kA) && control.steering.HasReached(Side::kB);
}

bool MayNotUsePrivateAddresses(const Config& config, const Control& control) {
  const auto is_private = [&](const IpAddress& ours) { return IsPrivate(AsPeersSee(config, ours)); };
  const auto is_neighbour = [&](const PeerAddress& theirs) {
    return ShareSubnet(config, control.local_addresses.front(), theirs.ip);
  };
  // A private peer may have dialled a NAT too, unless it is on our subnet, or the operator has said how peers see us.
  const bool is_in_scope = HasPrivateAddress(control.addresses) &&
                           (!config.public_addresses.empty() || absl::c_any_of(control.addresses.list, is_neighbour));
  return control.local_addresses.size() > 1 && absl::c_any_of(control.local_addresses, is_private) && !is_in_scope &&
         !UsesPrivateAddresses(config, control);
}

bool HasPrivateAddress(const PeerAddresses& addresses) {
  return absl::c_any_of(addresses.list, [](const PeerAddress& address) { return IsPrivate(address.ip); });
}

absl::InlinedVector<Route, 2> RoutesFrom(const Config& config, Side side, const Control& control) {
  absl::InlinedVector<Route, 2> proven, untried;
  for (const PathEnds& path : PathsOf(config, control)) {
    if (path.side != side || !control.addresses.list[path.destination].confirmed) continue;
    (HasWorked(control, path) ? proven : untried).push_back(RouteOf(control, path));
  }
  return proven.empty() ? untried : proven;
}

absl::InlinedVector<Route, 2> RoutesThatShouldWork(const Config& config, Side side, const Control& control) {
  const auto paths = PathsOf(config, control);
  const auto is_known = [&](const PathEnds& path) {
    return control.addresses.list[path.destination].confirmed && (path.on_link || HasWorked(control, path));
  };
  absl::InlinedVector<Route, 2> routes;
  std::bitset<UINT8_MAX + 1> ours, mates;  // by destination
  for (const PathEnds& path : paths) {
    if (!path.side || !is_known(path)) continue;
    if (path.side == side && !ours[path.destination]) routes.push_back(RouteOf(control, path));
    (path.side == side ? ours : mates).set(path.destination);
  }
  if (ours.none() || (ours & ~mates).any() || config.addresses[0].size() != config.addresses[1].size()) return routes;
  for (const PathEnds& path : paths) {
    if (path.side == side && mates[path.destination] && !ours[path.destination])
      routes.push_back(RouteOf(control, path));
  }
  return routes;
}

std::array<bool, 2> SidesThatHaveWorked(const Config& config, const Control& control) {
  uint8_t locals = 0;
  for (const PeerAddress& address : control.addresses.list) locals |= address.reached_from;
  std::array<bool, 2> sides{};
  for (size_t local = 0; local < control.local_addresses.size(); ++local) {
    const std::optional<Side> side = SideOf(config, control.local_addresses[local]);
    if (side && (locals >> local & 1) != 0) sides[Index(*side)] = true;
  }
  return sides;
}

absl::InlinedVector<Route, 2> RoutesToProbe(const Config& config, Side side, const Control& control) {
  absl::InlinedVector<Route, 2> routes = RoutesFrom(config, side, control);
  absl::InlinedVector<Route, 2> unconfirmed;
  for (const PathEnds& path : PathsOf(config, control)) {
    if (path.side != side) continue;
    if (HasWorked(control, path)) return routes;
    if (!control.addresses.list[path.destination].confirmed) unconfirmed.push_back(RouteOf(control, path));
  }
  const auto nearness = [](const Route& route) { return CommonPrefixLength(route.local, route.remote); };
  if (!unconfirmed.empty()) routes.push_back(std::ranges::max(unconfirmed, {}, nearness));
  return routes;
}

}  // namespace hitless::sctp
