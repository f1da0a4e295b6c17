#include "host/daemon/failover_method.h"

namespace hitless::host {
namespace {

Duration UnixTimeNow() { return std::chrono::system_clock::now().time_since_epoch(); }

void AddTo(Census::Peer& peer, const sctp::AssociationStatus& association) {
  const auto works = [](const sctp::PathStatus& path) { return path.state == sctp::PathState::kActive; };
  ++peer.up;
  peer.on_last_path +=
      association.paths.size() > 1 && std::count_if(association.paths.begin(), association.paths.end(), works) <= 1;
  peer.outbound_bytes += association.queued_bytes;
  peer.queue_age = std::max(peer.queue_age, association.queue_age);
  if (association.inbound_age > peer.inbound_age) {
    peer.inbound_age = association.inbound_age;
    peer.inbound_awaits = association.unread_bytes > 0 ? association.application : "(retransmission)";
  }
  for (const sctp::PathStatus& path : association.paths) {
    if (!path.in_use || path.round_trip == 0s) continue;  // A new primary knows neither at first.
    peer.round_trip = std::max(peer.round_trip, path.round_trip);
    peer.window = std::min(peer.window.value_or(UINT32_MAX), association.peer_window);
  }
  peer.oldest_opened_at = std::min(peer.oldest_opened_at, association.opened_at);
}

}  // namespace

Outlook OutlookOf(const sctp::AssociationStatus& association, const pair::Config& pair, const pair::Settings& mates,
                  const health::Verdict& verdict) {
  return health::OutlookAt(UnixTimeNow(), association, pair, mates, verdict);
}

Duration Census::Peer::time_up() const { return std::max<Duration>(UnixTimeNow() - oldest_opened_at, 0s); }

void Census::Add(const sctp::AssociationStatus& association, const pair::Config& pair, const pair::Settings& mates,
                 const health::Verdict& verdict) {
  if (association.state < sctp::State::kEstablished) {
    ++opening;
    return;
  }
  AddTo(peers[association.peer.ToString()], association);
  const Outlook outlook = OutlookOf(association, pair, mates, verdict);
  ++by_method[static_cast<size_t>(outlook.failover_method)];
  unprobed += !outlook.probed && !pair.single;
  if (outlook.exposed()) ++remedies[outlook.remedy];
  std::map<IpAddress, bool> works;
  for (const sctp::PathStatus& path : association.paths) {
    if (path.state != sctp::PathState::kUnavailable) works[path.local] |= path.state == sctp::PathState::kActive;
  }
  for (const auto& [local, reached] : works) {
    ++reach[local].associations;
    reach[local].reached += reached;
  }
  for (const Side side : kSides) {
    // A peer that does not send there would still miss our own packets, if that machine has the only path.
    if (association.peer_primary.value_or(side) != side && association.reaches[Index(Other(side))]) continue;
    const Outlook if_lost = health::OutlookIfLost(side, UnixTimeNow(), association, pair, mates, verdict);
    exposed_to[Index(side)] += if_lost.exposed();
    worst_stall[Index(side)] = std::max(worst_stall[Index(side)], if_lost.stall);
  }
}

}  // namespace hitless::host
