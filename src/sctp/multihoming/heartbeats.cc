#include "sctp/multihoming/heartbeats.h"

#include "sctp/multihoming/heartbeat_info.h"

namespace hitless::sctp {

bool Heartbeats::IsInDoubt(size_t index) const {
  return paths_.StateOf(index) != PathState::kActive && paths_[index].errors <= tcb_.group.path_max_retransmissions;
}

void Heartbeats::PlanNext(size_t index) {
  Path& path = paths_[index];
  const Duration rto = path.rto.value();
  const Duration jitter(context_.random.Next() % static_cast<uint64_t>(rto.count()));
  path.heartbeat_at = context_.now + std::clamp<Duration>(tcb_.group.heartbeat_interval, 0s, 24h) + rto / 2 + jitter;
}

void Heartbeats::OnLost(size_t index) {
  paths_[index].heartbeat_lost_at = kNever;
  // RFC 9260, 8.1: only the path in use speaks for the association.
  if (index == paths_.Best()) paths_.OnPeerSilent();
  paths_.OnTimeout(index);
  if (IsInDoubt(index)) paths_[index].heartbeat_at = context_.now;
}

void Heartbeats::Flush(Bundler& bundler) {
  const Instant now = context_.now;
  for (size_t index = 0; index < paths_.size(); ++index) {
    Path& path = paths_[index];
    if (path.heartbeat_lost_at <= now) OnLost(index);
    if (path.heartbeat_at > now && path.heartbeat_at != kNever) continue;
    const bool first_look = path.heartbeat_at == kNever;
    const bool idle = !first_look && now - path.last_data_at >= tcb_.group.heartbeat_interval;
    PlanNext(index);
    // DATA in flight probes a path just as well, and to do both would count each silence twice.
    const bool probed = path.retransmit_at != kNever || path.heartbeat_lost_at != kNever;
    const bool needs_probe = idle || paths_.StateOf(index) != PathState::kActive;
    if (probed || !needs_probe || !paths_.IsUsable(index)) continue;
    Write(bundler, paths_.RouteTo(index));
    path.heartbeat_lost_at = now + path.rto.value();
  }
}

Instant Heartbeats::deadline() const {
  Instant deadline = kNever;
  for (size_t index = 0; index < paths_.size(); ++index) {
    deadline = std::min({deadline, paths_[index].heartbeat_at, paths_[index].heartbeat_lost_at});
  }
  return deadline;
}

void Heartbeats::Probe(Side from) {
  const size_t index = paths_.Best();
  Bundler bundler(context_, tcb_);
  Write(bundler, RouteBetween(context_.config, from, tcb_.identity, tcb_.addresses.list[index]));
}

void Heartbeats::Write(Bundler& bundler, const Route& route) {
  HeartbeatInfo{context_.epoch, route.local, route.remote, context_.now}.WriteChunk(
      bundler.Add(route, wire::ChunkType::kHeartbeat, HeartbeatInfo::kChunkSize), context_.store.secret(),
      tcb_.identity);
}

std::optional<Instant> Heartbeats::OnAck(const wire::Chunk& chunk) {
  const auto info = HeartbeatInfo::Read(chunk, context_.store.secret(), tcb_.identity);
  const auto index = info ? tcb_.addresses.IndexOf(info->remote) : std::nullopt;
  if (!index || info->epoch != context_.epoch) return std::nullopt;

  // A copy of an earlier answer says nothing of the present, nor one to the mate's address of our own way out.
  if (SideOf(context_.config, info->local) == context_.config.side && info->sent_at > latest_answered_) {
    latest_answered_ = info->sent_at;
    context_.Witness(Evidence::kAnswer);
  }
  if (!tcb_.addresses.list[*index].confirmed) {
    PeerAddresses addresses = tcb_.addresses;
    addresses.list[*index].confirmed = true;
    if (!context_.store.table().IsFree(tcb_.id, tcb_.identity, addresses)) return std::nullopt;  // Another was first.
    context_.recorder.Record(AddressesChanged{tcb_.id, addresses});
  }
  Path& path = paths_[*index];
  path.heartbeat_lost_at = kNever;
  path.rto.Measure(context_.now - info->sent_at);
  paths_.OnAnswer(*index);
  // RFC 9260, 8.3: a peer that answers heartbeats but never DATA must still fail in the end.
  if (tcb_.outbound.all_acknowledged()) paths_.OnPeerHeard();
  return info->sent_at;
}

}  // namespace hitless::sctp
