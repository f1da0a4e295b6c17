#include "sctp/multihoming/paths.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

constexpr Duration kSelfTestIsBelievedFor = 1s;  // as between two of its probes

// Returns whether that made them more than the limit.
bool CountError(uint16_t& errors, uint16_t limit) { return errors < UINT16_MAX && errors++ == limit; }

// Zero unless the latest that the path has heard is the answer to its latest heartbeat.
Duration RoundTripOfHeartbeat(const Path& path) {
  const bool answered = path.heartbeat_sent_at != kLongAgo && path.answered_at >= path.heartbeat_sent_at;
  return answered && path.answered_at < path.heartbeat_sent_at + 1s ? path.answered_at - path.heartbeat_sent_at
                                                                    : Duration{};
}

// Some programs know their neighbour by the source address of its DATA. So where either machine may send from any of
// our addresses, DATA keeps to the side of the handshake, whichever machine is the primary.
Side SideOfData(const Context& context, const Tcb& tcb) {
  const Config& config = context.config;
  return context.startup.addresses_move ? SideOf(config, tcb.local_addresses.front()).value_or(config.side)
                                        : config.side;
}

}  // namespace

Destination::Destination(const Tcb& tcb, const PeerAddress& peer)
    : address(peer.ip),
      rto(tcb.group),
      congestion(tcb.max_packet_size()),
      errors(peer.unreachable ? tcb.group.path_max_retransmissions + 1 : 0) {}

Paths::Paths(Context& context, const Tcb& tcb) : context_(context), tcb_(tcb) {
  FollowAddresses();
  HeedSelfTest();
}

bool Paths::HasFailedSelfTest(const Path& path) const {
  const Ways& broken = context_.startup.broken_ways;
  if (broken.empty() || context_.now >= context_.started + kSelfTestIsBelievedFor) return false;
  const Route route = RouteOf(path);
  return broken.contains({route.local, route.remote});
}

// If we waited for a timeout of our own, the peer could have had two, and have turned to the address that is broken.
void Paths::HeedSelfTest() {
  for (Path& path : paths_) {
    if (!HasFailedSelfTest(path)) continue;
    path.errors = std::max<uint16_t>(path.errors, 2);  // One may be a lost packet.
    path.lost_a_heartbeat = true;
    // A path in doubt is probed as soon as the mate serves, and the answer moves what has been sent meanwhile.
    for (Path& other : paths_) {
      if (other.destination == path.destination && !IsUsable(other) && other.errors == 0) other.errors = 1;
    }
  }
}

bool Paths::FollowAddresses() {
  EndSteady();
  const auto old_destinations = destinations_;
  const auto old_paths = paths_;
  destinations_.clear();
  paths_.clear();
  for (const PeerAddress& peer : tcb_.addresses.list) {
    const auto known =
        absl::c_find_if(old_destinations, [&](const Destination& old) { return old.address == peer.ip; });
    destinations_.push_back(known == old_destinations.end() ? Destination(tcb_, peer) : *known);
  }
  for (const PathEnds& ends : PathsOf(context_.config, tcb_)) {
    const Destination& destination = destinations_[ends.destination];
    const auto known = absl::c_find_if(old_paths, [&](const Path& old) {
      return old.local == ends.local && old_destinations[old.destination].address == destination.address;
    });
    // What a predecessor could not reach, we may.
    const auto suspicion = destination.errors > 0 ? Path::Suspicion::kWorthAsking : Path::Suspicion::kNone;
    Path& path =
        paths_.emplace_back(known == old_paths.end() ? Path{ends, suspicion, destination.errors > 0, /*other_losses=*/0,
                                                            /*is_kept_open=*/false, destination.errors}
                                                     : *known);
    path.destination = ends.destination;
  }
  const auto same_address = [](const Destination& a, const Destination& b) { return a.address == b.address; };
  return destinations_.size() < old_destinations.size() ||
         !std::equal(old_destinations.begin(), old_destinations.end(), destinations_.begin(), same_address);
}

Path* Paths::Find(const IpAddress& local, const IpAddress& remote) {
  const auto found = absl::c_find_if(paths_, [&](const Path& path) {
    return tcb_.local_addresses[path.local] == local && DestinationOf(path).address == remote;
  });
  return found == paths_.end() ? nullptr : &*found;
}

Path& Paths::DataPathTo(size_t destination) {
  const auto found = absl::c_find_if(paths_, [&](const Path& path) {
    return path.destination == destination && path.local == destinations_[destination].data_from;
  });
  HITLESS_ASSERT(found != paths_.end());
  return *found;
}

bool Paths::HasChoice() const {
  return absl::c_count_if(paths_, [&](const Path& path) { return IsUsable(path); }) > 1;
}

bool Paths::NeedsProof(const Path& path) const { return !IsConfirmed(path) || (!HasWorked(tcb_, path) && HasChoice()); }

PathState Paths::StateOf(const Path& path) const {
  if (!IsUsable(path)) return PathState::kUnavailable;
  if (NeedsProof(path)) return PathState::kUnconfirmed;
  if (path.errors > tcb_.group.path_max_retransmissions) return PathState::kInactive;
  // One timeout is enough to prefer another path, as RFC 7829, 6 recommends.
  return path.errors > 0 ? PathState::kPotentiallyFailed : PathState::kActive;
}

// One timeout may be one lost packet.
bool Paths::Works(const Path& path) const { return IsUsable(path) && !NeedsProof(path) && path.errors <= 1; }

bool Paths::WorkFrom(Side side) const {
  return absl::c_any_of(paths_, [&](const Path& path) { return path.side == side && Works(path); });
}

// RFC 7829, 3.2 and 4: the fewest errors, and between equals the order of preference. A path that has never worked
// counts as having failed once. The destination's errors make the next choice differ at both ends (RFC 9260, 6.4.1).
// But one timeout may be one lost packet, which is not to change a source address that could stay.
uint64_t Paths::RankOf(const Path& path) const {
  const bool untried = !HasWorked(tcb_, path);
  const bool is_usual = path.side == SideOfData(context_, tcb_);
  const bool is_forgiven = context_.startup.addresses_move && is_usual && path.errors == 1;
  uint64_t rank = 0;
  const auto then = [&](uint64_t value, unsigned bits) {
    rank = rank << bits | std::min(value, (uint64_t{1} << bits) - 1);
  };
  then(!IsUsable(path), 1);
  then(!IsConfirmed(path), 1);
  then((is_forgiven ? 0 : path.errors) + untried, 23);
  then(path.may_pass_only_heartbeats(), 1);
  then(path.heartbeat_lost_at != kNever && path.heartbeat_sent_at < silent_at_, 1);  // unanswered for a whole timeout
  then(DestinationOf(path).errors, 24);
  then(untried, 1);
  then(untried && !path.on_link, 1);
  then(!is_usual, 1);
  then(is_forgiven, 1);
  return rank;
}

const Path& Paths::FindBest() const {
  if (RankOf(paths_.front()) == 0) return paths_.front();
  return *BestOf([](const Path&) { return true; });
}

void Paths::CheckSteady() {
  EndSteady();
  const Path& best = FindBest();
  const auto is_idle_or_on_best = [&](const Destination& each) {
    return each.retransmit_at == kNever || (&each == &DestinationOf(best) && each.data_from == best.local);
  };
  if (errors_ == 0 && RankOf(best) == 0 && !tcb_.addresses.list[best.destination].unreachable &&
      absl::c_all_of(destinations_, is_idle_or_on_best)) {
    steady_best_ = &best - paths_.data();
  }
}

void Paths::CountOtherLosses(Path& path, uint8_t losses) {
  if (path.local == 0 || tcb_.identity.transport != Transport::kIp) return;
  EndSteady();
  path.other_losses = std::min<uint8_t>(path.other_losses + losses, Path::kMostOtherLosses);
}

void Paths::OnTimeout(Path& path) {
  CountOtherLosses(path);
  CountAgainst(path);
  CountAgainstDestination(path.destination);
  AskTheOthers(path);
}

// Several paths are probed at once, so one silence would be counted many times. It counts once, and only if it is on
// the path that would be used (RFC 9260, 8.1) and no DATA is testing the same.
void Paths::OnHeartbeatLost(Path& path) {
  const Destination& destination = DestinationOf(path);
  const auto awaits_sack = [](const Destination& each) { return each.retransmit_at != kNever; };
  const bool speaks_for_destination = &path == BestTo(path.destination) && !awaits_sack(destination) &&
                                      path.heartbeat_sent_at >= destination.timed_out_at;
  // The timeouts of an ASCONF keep changing which path that is. Any will do, once the best has failed too.
  const bool would_be_used = &path == &Best() || (tcb_.steering.requested && Best().errors > 0);
  const bool speaks_for_peer =
      would_be_used && absl::c_none_of(destinations_, awaits_sack) && path.heartbeat_sent_at >= silent_at_;
  CountAgainst(path);
  if (speaks_for_destination) CountAgainstDestination(path.destination);
  if (speaks_for_peer) OnPeerSilent();
  // Otherwise a peer that has left would seem to have lost only this path, until the next heartbeat on the others.
  if (speaks_for_peer || (path.errors == 1 && HasWorked(tcb_, path))) AskTheOthers(path);
}

bool Paths::MayStillWork(const Path& path) const {
  constexpr Duration kLongestChangeOfRoles = 1s;  // until the mate serves, or we have adopted its address
  const bool may_be_usable = IsUsable(path) || context_.now < context_.common.mate_left_at + kLongestChangeOfRoles;
  return may_be_usable && HasWorked(tcb_, path) && path.errors <= tcb_.group.path_max_retransmissions;
}

// A NAT rejects a path that has never worked, and forgets one that has been out of use. But a peer that has forgotten
// the association will reject the heartbeat on the best path too.
bool Paths::OnRejected(Path& path, bool through_mate) {
  const bool has_worked = HasWorked(tcb_, path);
  // Only on the path of the handshake has a NAT surely seen this association's tags.
  Path* const first = Find(tcb_.local_addresses.front(), DestinationOf(path).address);
  if (has_worked && tcb_.identity.transport == Transport::kIp && first && first != &path && MayStillWork(*first)) {
    CountAgainst(path);
    CountOtherLosses(path, Path::kMostOtherLosses);
    Suspect(*first, Path::Suspicion::kWorthAsking);
    return false;
  }
  const bool has_moved = !IsOwn(path) && IsUsable(path) && path.answered_at < context_.common.mates_address_moved_at;
  // A wall may have opened between two probes, and the answer to the second have overtaken the rejection of the first.
  constexpr Duration kLongestOvertaking = 20ms;
  // One that the mate has relayed may have waited in the link for any time.
  const bool may_be_overtaken = through_mate || context_.now < path.answered_at + kLongestOvertaking;
  const bool has_better = &path != &Best() && Best().errors == 0 && HasWorked(tcb_, Best());
  if (has_worked && !(has_better && (has_moved || may_be_overtaken || path.errors > 0))) return true;
  CountAgainst(path);
  if (has_worked) Suspect(Best(), Path::Suspicion::kWorthAsking);
  return false;
}

void Paths::Prefer(const Path& path) {
  constexpr size_t kMostForEach = 2;  // The first may be forgiven.
  for (size_t left = kMostForEach * paths_.size(); left > 0 && &Best() != &path; --left) CountAgainst(Best());
}

void Paths::OnPeerSilent() {
  EndSteady();
  ++errors_;
  silent_at_ = context_.now;
}

void Paths::CountAgainst(Path& path) {
  EndSteady();
  if (!CountError(path.errors, tcb_.group.path_max_retransmissions) || NeedsProof(path)) return;
  ++context_.counters.path_failures;
  context_.log.Write(Severity::kWarning, "path_down", fmt::format("{} does not answer.", NameOf(path)));
}

void Paths::CountAgainstDestination(size_t index) {
  Destination& destination = destinations_[index];
  destination.rto.BackOff();
  destination.timed_out_at = context_.now;
  if (CountError(destination.errors, tcb_.group.path_max_retransmissions) && tcb_.addresses.list[index].confirmed) {
    RecordReachability(index, /*unreachable=*/true);
  }
}

// What broke one path may have broken others, or be over for one that had failed. By the next timeout we shall know.
void Paths::AskTheOthers(const Path& failed) {
  for (Path& path : paths_) {
    if (&path != &failed && IsConfirmed(path)) Suspect(path, Path::Suspicion::kWorthAsking);
  }
}

void Paths::Suspect(Path& path, Path::Suspicion suspicion) {
  if (!IsUsable(path) || !HasChoice() || path.doubted()) return;
  EndSteady();
  if (context_.now - path.heartbeat_sent_at >= tcb_.group.rto_min) {
    path.suspicion = suspicion;
  } else if (suspicion == Path::Suspicion::kDoubted && path.heartbeat_lost_at != kNever) {
    path.suspicion = Path::Suspicion::kAsked;
  }
}

void Paths::OnAnswer(Path& path, bool to_heartbeat) {
  if (!to_heartbeat) path.other_losses = 0;
  if (steady() && &path == &Best()) return void(path.answered_at = context_.now);
  EndSteady();
  if (path.errors > tcb_.group.path_max_retransmissions && !NeedsProof(path)) {
    context_.log.Write(Severity::kInfo, "path_up", fmt::format("{} answers again.", NameOf(path)));
  }
  // The peer may be back. Another path's heartbeat may have been lost just before that, and has a long timeout.
  for (Path& other : paths_) {
    if (path.errors == 0 || other.errors <= 1 || &other == &path || !IsUsable(other) || other.doubted()) continue;
    if (!to_heartbeat || other.heartbeat_sent_at <= path.heartbeat_sent_at)
      other.suspicion = Path::Suspicion::kWorthAsking;
  }
  // At first a SACK may be for what the predecessor has sent, and shows nothing of this path.
  if (to_heartbeat || !HasFailedSelfTest(path)) path.errors = 0;
  DestinationOf(path).errors = 0;
  path.answered_at = context_.now;
  RecordReachability(path.destination, /*unreachable=*/false);
}

void Paths::RecordReachability(size_t destination, bool unreachable) {
  if (tcb_.addresses.list[destination].unreachable == unreachable) return;
  PeerAddresses addresses = tcb_.addresses;
  addresses.list[destination].unreachable = unreachable;
  context_.recorder.Record(AddressesChanged{tcb_.id, addresses});
}

std::string Paths::NameOf(const Path& path) const {
  const Route route = RouteOf(path);
  return fmt::format("The path from {} to {} of {}", route.local.ToString(), route.remote.ToString(),
                     sctp::NameOf(tcb_));
}

// In an order that does not change with the peer's primary address.
std::vector<PathStatus> Paths::Describe() const {
  std::vector<PathStatus> described;
  for (const Path& path : paths_) {
    const Destination& destination = DestinationOf(path);
    const Route route = RouteOf(path);
    const bool measured_by_data = &path == BestTo(path.destination) && IsUsable(path);
    described.push_back(
        {.local = route.local,
         .side = path.side,
         .address = route.remote,
         .udp_port = route.remote_udp_port,
         .state = StateOf(path),
         .primary = path.destination == tcb_.addresses.primary,
         .in_use = &path == &Best(),
         .round_trip = measured_by_data ? destination.rto.smoothed_round_trip() : RoundTripOfHeartbeat(path),
         .rto = destination.rto.value(),
         .congestion_window = destination.congestion.size(),
         .confirmed = IsConfirmed(path)});
  }
  std::ranges::stable_sort(described, {}, [&](const PathStatus& path) {
    return std::pair(path.side != context_.config.side, tcb_.addresses.IndexOf(path.address));
  });
  return described;
}

}  // namespace hitless::sctp
