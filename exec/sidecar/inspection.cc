#include "sidecar/inspection.h"

namespace hitless::exec {

bool Inspect(client::Client* gateway, Association& association) {
  constexpr Duration kPatience = 50ms;
  if (!gateway || !association.is_up() || association.forgotten) return false;
  client::Figures figures;
  const auto ask = [&] { return gateway->Inspect(association.up.association, figures, kPatience); };
  client::Status status = ask();
  // That has answered the question which was left open, however long ago.
  if (status == client::Status::kOk && association.has_open_inspection) {
    association.figures = figures;
    status = ask();
  }
  association.has_open_inspection = status == client::Status::kTimedOut;
  if (status == client::Status::kOk) association.figures = std::move(figures);
  return status == client::Status::kOk;
}

bool MayYetBeProven(client::Client* gateway, const Socket& socket, const Endpoint& peer) {
  constexpr Duration kProvenWithin = 1s;  // The gateway sends its heartbeats as soon as the association is up.
  const IpAddress ip = IpOf(peer);
  bool may_be = false;
  for (const auto& [id, each] : socket.associations) {
    if (!each->is_up() || each->up.peer_port != peer.port || !each->Lists(ip) || each->HasProven(ip)) continue;
    const bool is_known = Inspect(gateway, *each) && Now() >= each->came_at + kProvenWithin;
    may_be |= !is_known && !each->HasProven(ip);
  }
  return may_be;
}

bool HasOnlyListed(client::Client* gateway, Association& candidate, const Association& connecting) {
  const auto is_listed = [&](const IpAddress& ip) { return candidate.Lists(ip); };
  const auto is_proven = [&](const IpAddress& ip) { return candidate.HasProven(ip); };
  if (candidate.up.peer_port != connecting.up.peer_port || std::ranges::none_of(connecting.peers, is_listed))
    return false;
  return std::ranges::none_of(connecting.peers, is_proven) && Inspect(gateway, candidate) &&
         std::ranges::none_of(connecting.peers, is_proven);
}

}  // namespace hitless::exec
