#include "sctp/multihoming/heartbeats.h"

#include <absl/algorithm/container.h>

#include "sctp/types/addresses.h"

namespace hitless::sctp {

// An address that the peer has merely named may be a victim's, so it is probed by one path at a time (RFC 9260, 5.4).
bool Heartbeats::MayProbe(const Path& path) const {
  return paths_.IsUsable(path) && (paths_.IsConfirmed(path) || &path == paths_.BestTo(path.destination));
}

// Such a path is probed once in each timeout.
bool Heartbeats::IsInDoubt(const Path& path) const {
  // Where there are two networks, half of the pairs of addresses may lead nowhere.
  constexpr uint32_t kTriesOfUntriedPath = 3;
  const uint32_t limit = tcb_.group.path_max_retransmissions;
  if (!paths_.IsConfirmed(path)) return paths_.DestinationOf(path).errors <= limit || path.errors == 0;
  if (paths_.NeedsProof(path) && &path != &paths_.Best()) {
    return path.errors < kTriesOfUntriedPath && trials_from_ <= context_.now;
  }
  return paths_.NeedsProof(path) ? path.errors <= limit : path.errors > 0 && path.errors <= limit;
}

// A machine's connection tracking drops the peer's DATA until it has seen a heartbeat and its answer on that path.
bool Heartbeats::HasMovedUnannounced(const Path& path) const {
  return !paths_.IsOwn(path) && paths_.IsUsable(path) && HasWorked(tcb_, path) &&
         path.heartbeat_sent_at < context_.common.mates_address_moved_at &&
         tcb_.id < context_.common.first_id_since_move;
}

// DATA that has come in at the new place shows that nothing is dropped.
bool Heartbeats::IsLetIn(const Path& path) const {
  using enum Path::Entrance;
  return path.let_in_by == (context_.common.mate_serves_since == kNever ? kThisMachine : kMate);
}

// Over UDP the tracking sees no association.
bool Heartbeats::MayBeShutOut(const Path& path) const {
  return tcb_.identity.transport == Transport::kIp && !IsLetIn(path);
}

// They and their answers would be a third of the packets of a takeover. So a crowd takes turns where nothing hangs on
// them. Otherwise a node first lets the peers' DATA show that, if it is behind, or is busy and sees no sign of a
// firewall. See journal/takeover-and-rejoin-with-a-reserve.md.
Instant Heartbeats::AnnouncementAt(const Path& path) const {
  constexpr uint64_t kInOneTurn = 128;
  constexpr Duration kBetweenTurns = 25ms;
  constexpr Duration kLongestForBacklog = 200ms;
  constexpr size_t kSentInMillisecond = 512;
  constexpr Duration kLongestForSign = 40ms;  // well before any peer's first timeout
  const Instant moved_at = context_.common.mates_address_moved_at;
  if (MayBeShutOut(path)) {
    if (context_.common.lateness.is_behind() || context_.unannounced.IsCommonSince(moved_at))
      return moved_at + kLongestForBacklog;
    // The sign takes a moment to show. That is worth about as long as it would take to send them all.
    const Duration for_sign = static_cast<int>(context_.store.table().size() / kSentInMillisecond) * 1ms;
    return context_.is_forked() ? moved_at + std::min(for_sign, kLongestForSign) : moved_at;
  }
  return moved_at + static_cast<int>(tcb_.id.value % context_.store.table().size() / kInOneTurn) * kBetweenTurns;
}

bool Heartbeats::IsAnnouncementDue(const Path& path) const {
  return HasMovedUnannounced(path) &&
         (path.errors > 1 || (!context_.YieldsToBacklog() && AnnouncementAt(path) <= context_.now));
}

bool Heartbeats::HasQuestionsForMate() const {
  return absl::c_any_of(paths_.all(), [&](const Path& path) {
    return IsAnnouncementDue(path) || (HasMovedUnannounced(path) && MayBeShutOut(path)) ||
           (paths_.IsUsable(path) && paths_.StateOf(path) != PathState::kActive);
  });
}

// Linux's connection tracking keeps a path for only 10 s of quiet if an earlier association has closed on it, and no
// handshake has followed there. The peer's DATA does not reopen it. Where addresses move, nothing hangs on such a path.
bool Heartbeats::MayBeForgotten(const Path& path) const {
  return tcb_.identity.transport == Transport::kIp && path.local != 0 && !context_.startup.addresses_move &&
         HasWorked(tcb_, path) && path.errors == 0 && !path.may_pass_only_heartbeats();
}

// The heartbeats of many associations fall due at the same moments, so that they share a turn and a system call.
void Heartbeats::PlanNext(Path& path) {
  constexpr Duration kBetweenRounds = 25ms;
  constexpr Duration kWellWithinTracking = 7s;
  path.is_kept_open = MayBeForgotten(path);
  Duration rto = paths_.DestinationOf(path).rto.value();
  if (path.is_kept_open) rto = std::min<Duration>(rto, 2s);
  const Duration jitter(context_.random.Next() % static_cast<uint64_t>(rto.count()));
  Duration interval = std::clamp<Duration>(tcb_.group.heartbeat_interval, 0s, 24h) + rto / 2;
  if (path.is_kept_open) interval = std::min(interval, kWellWithinTracking - rto);
  const Instant earliest = context_.now + interval;
  const Instant drawn = earliest + jitter;
  const Instant round = drawn - (drawn - context_.started) % kBetweenRounds;
  path.heartbeat_at = round >= earliest ? round : std::min(round + kBetweenRounds, earliest + rto);
}

bool Heartbeats::IsDue(Path& path) {
  using enum Path::Suspicion;
  const bool its_turn = path.heartbeat_at <= context_.now;
  if (its_turn && !path.is_kept_open && path.other_losses > 0) --path.other_losses;
  if (its_turn || path.heartbeat_at == kNever || path.is_kept_open != MayBeForgotten(path)) PlanNext(path);
  if (IsAnnouncementDue(path)) return true;
  if (!its_turn && path.suspicion == kNone && path.errors == 0 && HasWorked(tcb_, path)) return false;
  const Path::Suspicion suspicion = path.suspicion;
  // A packet has come by this path, so its address is no mere claim.
  if (suspicion == kWorthAsking && !paths_.IsConfirmed(path) && paths_.IsUsable(path)) {
    path.suspicion = kNone;
    return true;
  }
  if (suspicion == kWorthAsking || !MayProbe(path)) path.suspicion = kNone;
  if (!MayProbe(path)) return false;
  if (suspicion == kDoubted) return true;
  const bool half_given_up = paths_.silences() > tcb_.group.association_max_retransmissions / 2u;
  if (half_given_up && SacksMayGoAstray()) return path.heartbeat_lost_at == kNever;
  // DATA in flight probes a path just as well, except just after it has moved there: see Sender::OnPathAnswered.
  const Destination& destination = paths_.DestinationOf(path);
  const bool carried_data = destination.data_from == path.local;
  const bool just_moved = suspicion == kWorthAsking && path.errors < destination.errors;
  if (carried_data && destination.retransmit_at != kNever && !just_moved) return false;
  if (suspicion == kWorthAsking) return true;
  if (path.heartbeat_lost_at != kNever) return false;
  const bool idle = !carried_data || context_.now - destination.last_data_at >= tcb_.group.heartbeat_interval;
  return IsInDoubt(path) || (its_turn && (idle || path.is_kept_open || paths_.StateOf(path) != PathState::kActive));
}

void Heartbeats::ExpireTimers() {
  for (Path& path : paths_.all()) {
    if (context_.common.lateness.Extend(path.heartbeat_lost_at) > context_.now) continue;
    path.heartbeat_lost_at = kNever;
    path.lost_a_heartbeat = true;
    if (path.doubted()) path.suspicion = Path::Suspicion::kNone;
    if (paths_.IsUsable(path)) paths_.OnHeartbeatLost(path);
  }
}

void Heartbeats::Flush(Bundler& bundler) {
  for (Path& path : paths_.all()) {
    if (context_.is_forked() && tcb_.identity.transport == Transport::kIp && HasMovedUnannounced(path) && IsLetIn(path))
      context_.unannounced.Note(context_.common.mates_address_moved_at, tcb_.id);
    if (IsDue(path)) Send(bundler, path);
  }
}

// One that is sent out of turn does not put off the timeout of another.
void Heartbeats::Send(Bundler& bundler, Path& path) {
  Write(bundler, paths_.RouteOf(path));
  PlanNext(path);
  const RetransmissionTimeout& rto = paths_.DestinationOf(path).rto;
  path.heartbeat_sent_at = context_.now;
  path.let_in_by = Path::Entrance::kNone;
  path.heartbeat_lost_at =
      std::min(path.heartbeat_lost_at, context_.now + std::max(rto.value(), rto.After(path.errors)));
  if (path.doubted()) path.suspicion = Path::Suspicion::kAsked;
}

Instant Heartbeats::deadline() const {
  Instant deadline = trials_from_ > context_.now ? trials_from_ : kNever;
  for (const Path& path : paths_.all()) {
    deadline = std::min({deadline, path.heartbeat_at, context_.common.lateness.Extend(path.heartbeat_lost_at)});
    if (HasMovedUnannounced(path) && MayBeShutOut(path) && AnnouncementAt(path) > context_.now)
      deadline = std::min(deadline, AnnouncementAt(path));
  }
  return deadline;
}

void Heartbeats::Ask(Path& path) {
  Bundler bundler(context_, tcb_);
  if (path.heartbeat_lost_at == kNever) Send(bundler, path);
}

void Heartbeats::Probe(Side from) {
  Bundler bundler(context_, tcb_);
  for (const Route& route : RoutesFrom(context_.config, from, tcb_)) Write(bundler, route);
}

// An address that is not yet confirmed may have that chunk only together with a heartbeat (RFC 9260, 5.4).
void Heartbeats::RepeatCookieAck() {
  for (const Path& path : paths_.all()) {
    if (!MayProbe(path)) continue;
    Bundler bundler(context_, tcb_);
    bundler.AddChunk(paths_.RouteOf(path), wire::ChunkType::kCookieAck);
    if (!paths_.IsConfirmed(path)) Accompany(bundler, path);
  }
}

void Heartbeats::Write(Bundler& bundler, const Route& route) {
  HeartbeatInfo{context_.epoch, route.local, route.remote, context_.now}.WriteChunk(
      bundler.Add(route, wire::ChunkType::kHeartbeat, HeartbeatInfo::kChunkSize), context_.store.secret(),
      tcb_.identity);
}

// A fact, so that a successor need not guess which of its addresses reach the peer. Returns false if another
// association has confirmed that address first.
bool Heartbeats::RecordProof(const Path& path) {
  if (paths_.IsConfirmed(path) && HasWorked(tcb_, path)) return true;
  PeerAddresses addresses = tcb_.addresses;
  addresses.list[path.destination].confirmed = true;
  addresses.list[path.destination].reached_from |= 1 << path.local;
  if (!paths_.IsConfirmed(path) && !context_.exclusive().store.table().IsFree(tcb_.id, tcb_.identity, addresses))
    return false;
  const Selector::Candidate proven{
      {}, {&addresses.list[path.destination].ip, 1}, tcb_.identity.peer_port, tcb_.identity.local_port};
  if (!paths_.IsConfirmed(path) && context_.exclusive().store.directives().blocks.Match(proven))
    context_.exclusive().has_blocked_address = true;
  context_.recorder.Record(AddressesChanged{tcb_.id, addresses});
  return true;
}

// A peer answers a heartbeat where it came from, but sends a SACK only to an address that it has confirmed (RFC 9260,
// 5.4). Until its own next heartbeat, that may be just one which has left with the mate, or whose path has failed.
bool Heartbeats::SacksMayGoAstray() const {
  constexpr Duration kLongestBetweenHeartbeats = 2min;  // HB.interval and RTO.Max with its jitter (RFC 9260, 8.3, 16)
  const bool opened_on_mate = SideOf(context_.config, tcb_.local_addresses.front()) == Other(context_.config.side);
  const Instant lately = context_.now - kLongestBetweenHeartbeats;
  if (opened_on_mate && !context_.MatesAddressIsUsable() && context_.common.mate_left_at > lately) return true;
  return absl::c_any_of(paths_.all(), [&](const Path& path) {
    const Instant worked_at = std::max(path.answered_at, HasWorked(tcb_, path) ? context_.started : kLongAgo);
    return path.errors > 1 && path.lost_a_heartbeat && worked_at > lately && path.local != paths_.Best().local;
  });
}

bool Heartbeats::OnAck(Path& path, const HeartbeatInfo& info, const IpAddress& arrived_at) {
  // If the mate could not take it, it has left from our own address. Then it does not prove the mate's.
  if (arrived_at != info.local && !paths_.IsOwn(path) && !HasWorked(tcb_, path)) return false;

  const bool is_first_answer = !HasWorked(tcb_, path);
  if (!RecordProof(path)) return false;
  // Connection tracking that remembers an earlier association has taken one tag from that answer, and forgotten the
  // other. Until another heartbeat it drops our DATA, and a successor on these ports could never replace the first tag.
  if (is_first_answer && tcb_.identity.transport == Transport::kIp) {
    Bundler bundler(context_, tcb_);
    Write(bundler, paths_.RouteOf(path));
  }
  path.heartbeat_lost_at = kNever;
  path.lost_a_heartbeat = false;
  path.suspicion = Path::Suspicion::kNone;
  paths_.OnAnswer(path, /*to_heartbeat=*/true);
  RetransmissionTimeout& rto = paths_.DestinationOf(path).rto;
  if (&path == paths_.BestTo(path.destination) || rto.smoothed_round_trip() == Duration{}) {
    rto.Measure(context_.now - info.sent_at);
  }
  // RFC 9260, 8.3: a peer that answers heartbeats but never DATA must still fail in the end.
  if (tcb_.outbound.all_acknowledged() || SacksMayGoAstray()) paths_.OnPeerHeard();
  return true;
}

}  // namespace hitless::sctp
