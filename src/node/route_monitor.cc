#include "node/route_monitor.h"

#include <bit>

#include "pair/earlier_mate.h"
#include "sctp/multihoming/routes.h"

namespace hitless::node {
namespace {

using pair::Outcome;
using pair::Subject;

constexpr Duration kBetweenSteps = 12ms;
constexpr Duration kLeastPause = 50ms;  // between the rounds of one peer, but for those that measure loss
constexpr size_t kAssociationsPerStep = 64;
constexpr size_t kAssociationsPerStepAtFirst = 1024;
constexpr size_t kPeersPerStep = 16;
constexpr size_t kPeersLookedAt = 1024;
constexpr size_t kMostAddresses = 16;  // of a peer, with those that are only remembered

constexpr Duration kOnlyPeerAfter = 3s;  // in which no other has answered

// An id that a former primary gave and never replicated may since have gone to another peer.
const sctp::Tcb* FindEstablished(const sctp::Store& store, AssociationId id, const IpAddress& peer) {
  const sctp::Tcb* const tcb = store.table().Find(id);
  return tcb && sctp::TakesHeartbeats(*tcb) && sctp::NameOfPeer(*tcb) == peer ? tcb : nullptr;
}

int CountTestedPaths(const sctp::Tcb& tcb) {
  int tested = 0;
  for (const sctp::PeerAddress& address : tcb.addresses.list)
    tested += address.confirmed + std::popcount(address.reached_from);
  return tested;
}

bool LeadsTo(std::span<const sctp::Route> routes, const IpAddress& remote) {
  return std::ranges::count(routes, remote, &sctp::Route::remote) > 0;
}

// An address behind a router may be meant for one machine alone, if each has a network of its own. It is not if the
// mate has as many addresses as we have, and reaches both that one and all that we do.
absl::InlinedVector<sctp::Route, 2> RoutesExpected(const sctp::Config& config, const sctp::Tcb& tcb) {
  const auto proven = sctp::RoutesThatShouldWork(config, config.side, tcb);
  const auto mates = sctp::RoutesThatShouldWork(config, Other(config.side), tcb);
  absl::InlinedVector<sctp::Route, 2> routes;
  for (const sctp::Route& route : proven) {
    if (!LeadsTo(routes, route.remote)) routes.push_back(route);
  }
  const auto is_shared = [&](const sctp::Route& route) { return LeadsTo(mates, route.remote); };
  if (proven.empty() || !std::ranges::all_of(proven, is_shared) ||
      config.addresses[0].size() != config.addresses[1].size())
    return routes;
  for (const sctp::PathEnds& path : sctp::PathsOf(config, tcb)) {
    const sctp::Route route = sctp::RouteOf(tcb, path);
    if (path.side == config.side && is_shared(route) && !LeadsTo(proven, route.remote)) routes.push_back(route);
  }
  return routes;
}

}  // namespace

void RouteMonitor::Step(const sctp::Store& store, bool can_send, bool is_excused) {
  if (is_excused || !can_send) excused_until_ = context_.watch.now();
  can_send ? ProbeForLoss(store) : void(muted_at_ = context_.watch.awake());
  if (context_.watch.AwakeSince(stepped_at_) < kBetweenSteps) return;
  stepped_at_ = context_.watch.awake();
  absl::erase_if(awaited_, [&](const IpAddress& name) {
    const auto peer = peers_.find(name);
    return peer == peers_.end() || !Settle(name, peer->second);
  });
  if (!can_send) return;
  Discover(store.table());
  ProbeUrgent(store);
  ProbeThoseDue(store);
}

void RouteMonitor::OnPaired() {
  first_pass_ = ++pass_;
  next_place_ = 0;
  for (auto& [name, peer] : peers_) peer.probed_at = kLongAgoAwake;
}

// A peer's probes go to one association after another, because one of them may be dead at the peer.
void RouteMonitor::Discover(const sctp::TcbTable& table) {
  uint64_t coins = context_.environment.Next();
  const size_t at_once = knows_all_peers() ? kAssociationsPerStep : kAssociationsPerStepAtFirst;
  for (const size_t end = std::min(table.size(), next_place_ + at_once); next_place_ < end; coins >>= 1) {
    const sctp::Tcb& tcb = table.At(next_place_++);
    if (!sctp::TakesHeartbeats(tcb)) continue;
    const IpAddress& name = sctp::NameOfPeer(tcb);
    Peer& peer = peers_[name];
    if (peer.seen_at == kLongAgoAwake) peer.phase = Duration(context_.environment.Next() % Duration(1s).count());
    if (!knows_all_peers()) context_.peer_checks.Require(name, /*is_required=*/true, /*is_new=*/false);
    peer.seen_at = context_.watch.awake();
    if (std::exchange(peer.seen_in_pass, pass_) != pass_ || (coins & 1) != 0) peer.association = tcb.id;
  }
  if (next_place_ < table.size()) return;
  next_place_ = 0;
  ++pass_;
}

// A new association lists an address before it has tested it, and never finds a broken way to work.
void RouteMonitor::FollowRoutes(Peer& peer, const sctp::Tcb& tcb) const {
  const sctp::Config& config = context_.config.sctp;
  const auto expected = RoutesExpected(config, tcb);
  const auto routes = expected.empty() ? sctp::RoutesToProbe(config, config.side, tcb) : expected;
  std::erase_if(peer.addresses, [&](Address& known) {
    if (LeadsTo(routes, known.remote)) known.routes.clear();
    if (tcb.addresses.IndexOf(known.remote)) known.listed_at = context_.watch.awake();
    const Duration lasts = pair::kEvidenceLasts * context_.peer_checks.slowdown();
    return MayForget(known.listed_at, lasts) || (!known.should_work && !known.routes.empty());
  });
  for (const sctp::Route& route : routes) {
    auto address = std::ranges::find(peer.addresses, route.remote, &Address::remote);
    if (address == peer.addresses.end() && peer.addresses.size() == kMostAddresses) continue;
    if (address == peer.addresses.end()) address = peer.addresses.insert(address, {route.remote});
    address->routes.push_back(route);
    address->should_work |= !expected.empty();
    address->listed_at = context_.watch.awake();
  }
  peer.other_names.clear();
  for (const sctp::PeerAddress& address : tcb.addresses.list) {
    if (address.confirmed && address.ip != sctp::NameOfPeer(tcb))
      peer.other_names.push_back(Subject::OfPeer(address.ip));
  }
  peer.port = tcb.identity.peer_port;
  peer.dscp = tcb.group.dscp;
  peer.packet_size = tcb.max_packet_size();
  peer.voter = Crc32c(tcb.peer.name.empty() ? sctp::NameOfPeer(tcb).bytes() : AsBytes(tcb.peer.name));
}

// A NAT or a firewall may let a peer hear only the address that it has dialled. With adoption that is enough, because a
// survivor sends from that address. Such a peer ignores a sound machine just as it would a broken one, so that machine
// is not blamed, but stays untested.
bool RouteMonitor::IsComparable(const Peer& peer) const {
  return context_.watch.AwakeSince(peer.took_both_sides_at) < pair::kEvidenceLasts || context_.steering.is_plain();
}

// A standby that has been held down first asks all that it remembers once more, for only an answer clears it.
bool RouteMonitor::MayForget(AwakeTime seen_at, Duration lasts) const {
  return context_.watch.AwakeSince(seen_at) >= lasts && context_.watch.AwakeSince(muted_at_) >= 1s;
}

// Before a round, on `tcb` if there is one.
void RouteMonitor::FollowAssociation(const sctp::Store& store, const IpAddress& name, Peer& peer,
                                     const sctp::Tcb* tcb) const {
  const AwakeTime now = context_.watch.awake();
  if (peer.probed_on != AssociationId{} && !FindEstablished(store, peer.probed_on, name)) {
    for (Address& address : peer.addresses) address.tallies[false].OnAssociationEnded(context_.watch);
  } else if (context_.peer_checks.HasAnsweredBothSince(name, peer.probed_on_since)) {
    peer.answered_both_on = peer.probed_on;
  }
  // The mate's next word may still be of the association before.
  if (!tcb || tcb->id != peer.probed_on) peer.probed_on_since = now + kLeastPause;
  if (!tcb) return;
  const auto paths = sctp::PathsOf(context_.config.sctp, *tcb);
  const auto has_worked = [&](Side side) {
    return std::ranges::any_of(
        paths, [&](const sctp::PathEnds& path) { return path.side == side && sctp::HasWorked(*tcb, path); });
  };
  if (FindEstablished(store, peer.answered_both_on, name) || std::ranges::all_of(kSides, has_worked))
    peer.took_both_sides_at = now;
}

void RouteMonitor::ProbeUrgent(const sctp::Store& store) {
  context_.broken_ways.clear();
  const std::vector<pair::PeerChecks::Urgent>& urgent = context_.peer_checks.urgent();
  for (size_t index = 0, probed = 0; index < std::min(urgent.size(), kPeersLookedAt); ++index) {
    const auto peer = peers_.find(urgent[index].peer);
    if (peer == peers_.end()) continue;
    FollowBlame(peer->first, peer->second);
    const Duration since = context_.watch.AwakeSince(peer->second.probed_at);
    if (since + kBetweenSteps / 2 >= urgent[index].pause && probed++ < kPeersPerStep)
      Probe(store, peer->first, peer->second);
  }
}

// It goes on from where it stopped, so that every peer has its turn.
void RouteMonitor::ProbeThoseDue(const sctp::Store& store) {
  auto next = peers_.upper_bound(last_probed_);
  const size_t most = std::min(peers_.size(), kPeersLookedAt);
  for (size_t looked = 0, probed = 0; looked < most && probed < kPeersPerStep; ++looked) {
    if (next == peers_.end()) next = peers_.begin();
    auto& [name, peer] = *next;
    last_probed_ = name;
    // Where there are too many peers to probe each once a second, those that have left make room.
    const Duration remembered = context_.peer_checks.slowdown() > 1 ? 0s : pair::kEvidenceLasts;
    if (HasLeft(peer) && MayForget(peer.seen_at, remembered)) {
      context_.peer_checks.Require(name, /*is_required=*/false, /*is_new=*/false);
      next = peers_.erase(next);
      continue;
    }
    if (IsDue(store, name, peer) && ++probed > 0) Probe(store, name, peer);
    ++next;
  }
}

bool RouteMonitor::IsDue(const sctp::Store& store, const IpAddress& name, const Peer& peer) const {
  const Duration period = 1s * context_.peer_checks.slowdown();
  const auto period_of = [&](AwakeTime time) { return (time.time_since_epoch() + peer.phase) / period; };
  if (context_.watch.AwakeSince(peer.probed_at) < kLeastPause) return false;
  if (period_of(context_.watch.awake()) != period_of(peer.probed_at)) return true;
  if (peer.is_unsettled && excused_until_ < context_.watch.now()) return true;
  // A peer that has come back has yet to show that its large packets pass, and may not stay for the next round.
  const sctp::Tcb* const last = FindEstablished(store, peer.probed_on, name);
  return last ? CountTestedPaths(*last) > peer.tested_paths : FindEstablished(store, peer.association, name) != nullptr;
}

// More rounds, or the loss of a pair with few peers could miss them all for seconds. Each peer has its turn, but for
// those that are known not to answer.
void RouteMonitor::ProbeForLoss(const sctp::Store& store) {
  const sctp::Counters& engine = context_.counters.sctp;
  counts_.retransmissions =
      static_cast<uint8_t>(engine.retransmission_timeouts + engine.duplicate_chunks + engine.fast_retransmits);
  if (!context_.peer_checks.loss().PollProbe()) return;
  auto next = peers_.upper_bound(last_probed_for_loss_);
  for (size_t tries = 0; tries < std::min(peers_.size(), kAssociationsPerStep); ++tries, ++next) {
    if (next == peers_.end()) next = peers_.begin();
    last_probed_for_loss_ = next->first;
    const bool is_known_to_fail =
        context_.peer_checks.Find(Subject::OfPeer(next->first)).failures(context_.config.pair.side) > 16;
    if (!is_known_to_fail && FindEstablished(store, next->second.association, next->first))
      return Probe(store, next->first, next->second);
  }
}

void RouteMonitor::Probe(const sctp::Store& store, const IpAddress& name, Peer& peer) {
  if (peer.sent_at == context_.watch.now()) return;  // An answer names its round by that.
  const sctp::Config& config = context_.config.sctp;
  const sctp::Tcb* const tcb = FindEstablished(store, peer.association, name);
  if (tcb) FollowRoutes(peer, *tcb);
  FollowAssociation(store, name, peer, tcb);
  const auto has_way = [&](Side side) { return !sctp::RoutesToProbe(config, side, *tcb).empty(); };
  context_.peer_checks.Require(name, tcb && std::ranges::all_of(kSides, has_way),
                               /*is_new=*/true);
  peer.probed_at = context_.watch.awake();
  peer.sent_at = context_.watch.now();
  peer.is_unsettled = false;
  peer.probed_on = tcb ? tcb->id : AssociationId{};
  peer.tested_paths = tcb ? CountTestedPaths(*tcb) : 0;

  // A peer that lacks our COOKIE ACK ignores heartbeats. That is not the reason if it answers either machine's.
  const pair::Comparison& heartbeats = context_.peer_checks.Find(Subject::OfPeer(name));
  const auto is_silent = [&](Side side) { return heartbeats.latest(side) == Outcome::kSilent; };
  const bool is_stateless = !tcb || (sctp::HasCarriedNothing(*tcb) && std::ranges::all_of(kSides, is_silent));
  bool has_sent_heartbeat = false;
  for (Address& address : peer.addresses) {
    const bool is_listed = tcb && Send(store, tcb, name, peer, address);
    if (!is_listed || is_stateless) Send(store, nullptr, name, peer, address);
    has_sent_heartbeat |= is_listed;
  }
  if (has_sent_heartbeat) peer.tallies[false].OnSent(context_.watch, context_.mate.extra_timeout());
  if (is_stateless && !peer.addresses.empty()) peer.tallies[true].OnSent(context_.watch, context_.mate.extra_timeout());
  awaited_.insert(name);
}

// On the association, or without one statelessly. Returns false if the association has no such way.
bool RouteMonitor::Send(const sctp::Store& store, const sctp::Tcb* tcb, const IpAddress& name, const Peer& peer,
                        Address& address) {
  pair::ProbeTally& tally = address.tallies[!tcb];
  const Instant now = context_.watch.now();
  bool has_sent = false;
  for (const sctp::Route& known : address.routes) {
    const std::optional<sctp::Route> route = tcb ? sctp::RouteLike(*tcb, known) : known;
    for (const bool full_size : {true, false}) {
      if (!route || (!full_size && tally.failures() == 0)) continue;
      context_.environment.SendPacket(
          tcb ? prober_.AskAt(store, *tcb, *route, now, full_size)
              : prober_.AskAt(name, peer.port, peer.dscp, *route, now, full_size ? peer.packet_size : 0));
      ++context_.counters.probes_sent;
      has_sent = true;
    }
  }
  if (has_sent) tally.OnSent(context_.watch, context_.mate.extra_timeout());
  return has_sent;
}

void RouteMonitor::OnAnswer(const sctp::Prober::Answer& answer) {
  const auto found = peers_.find(answer.peer);
  if (found == peers_.end()) return;
  auto& [name, peer] = *found;
  const auto address = std::ranges::find(peer.addresses, answer.remote, &Address::remote);
  if (address == peer.addresses.end()) return;
  pair::LossCounts news, uncounted;
  if (address->tallies[answer.stateless].OnAnswer(context_.watch, answer.asked_at, answer.full_size, news)) {
    address->should_work = true;
    if (!answer.stateless) address->narrow_since.reset();
    Report(Subject::OfAddress(answer.remote, answer.stateless), Outcome::kAnswered, name, peer);
  }
  if (!answer.stateless) Count(news, peer);
  if (peer.tallies[answer.stateless].OnAnswer(context_.watch, answer.asked_at, answer.full_size, uncounted))
    Report(Subject::OfPeer(name, answer.stateless), Outcome::kAnswered, name, peer);
}

bool RouteMonitor::Settle(const IpAddress& name, Peer& peer) {
  bool awaits_answer = false;
  const auto settle = [&](pair::ProbeTally& tally, Subject subject, bool is_reported) {
    pair::LossCounts news;
    while (const std::optional<Outcome> outcome = tally.PollFailure(context_.watch, excused_until_, news)) {
      if (is_reported) Report(subject, *outcome, name, peer);
    }
    awaits_answer |= tally.awaits_answer();
    return news;
  };
  const uint32_t failures = peer.tallies[false].failures();
  for (const bool stateless : {false, true}) {
    for (Address& address : peer.addresses) {
      const pair::LossCounts news =
          settle(address.tallies[stateless], Subject::OfAddress(address.remote, stateless), address.should_work);
      if (!stateless && address.should_work) Count(news, peer);
    }
    settle(peer.tallies[stateless], Subject::OfPeer(name, stateless), /*is_reported=*/true);
  }
  // It may be the first sign that this machine has lost them all.
  if (failures < 2 && peer.tallies[false].failures() >= 2) context_.reachability.ProbeNow();
  peer.is_unsettled = !awaits_answer && peer.probed_on != AssociationId{} && !peer.addresses.empty() &&
                      !peer.tallies[false].HasOutcomeFrom(peer.sent_at);
  return awaits_answer;
}

void RouteMonitor::Report(Subject subject, Outcome outcome, const IpAddress& name, const Peer& peer) {
  context_.peer_checks.OnRound(subject, outcome, {name, peer.voter, IsComparable(peer), peer.other_names});
  if (context_.MateIsCurrent()) return;
  if (const auto mates = pair::OutcomeOfEarlierMate(context_.mate.node_status(), subject))
    context_.peer_checks.OnMatesRound(subject, *mates);
}

void RouteMonitor::Count(const pair::LossCounts& news, const Peer& peer) {
  counts_.answered += news.answered;
  counts_.unanswered += news.unanswered;
  counts_.scattered += news.scattered;
  if (news.answered > 0 && std::exchange(last_voter_to_answer_, peer.voter) != peer.voter && counts_.answered > 1)
    several_answered_at_ = context_.watch.awake();
  if (news.scattered == 0) return;
  const bool is_only_peer = context_.watch.AwakeSince(several_answered_at_) >= kOnlyPeerAfter;
  if (std::exchange(last_voter_to_lose_, peer.voter) != peer.voter || is_only_peer)
    counts_.widespread += news.scattered;
}

void RouteMonitor::FollowBlame(const IpAddress& name, Peer& peer) {
  const Side self = context_.config.pair.side;
  for (Address& address : peer.addresses) {
    const pair::Comparison& way =
        context_.peer_checks.Find(address.should_work ? Subject::OfAddress(address.remote) : Subject::OfPeer(name));
    const AwakeTime now = context_.watch.awake();
    if (!way.Blames(self, now) && !context_.peer_checks.Find(Subject::OfPeer(name)).Blames(self, now)) {
      address.narrow_since.reset();
    } else if (way.latest(self) == Outcome::kOnlySmall) {
      address.narrow_since = address.narrow_since.value_or(now);
    } else if (way.latest(self) == Outcome::kSilent) {
      for (const sctp::Route& route : address.routes) context_.broken_ways.emplace(route.local, route.remote);
    }
  }
}

std::optional<AwakeTime> RouteMonitor::NarrowSince(const sctp::Tcb& tcb, const sctp::Route& route) const {
  const auto peer = peers_.find(sctp::NameOfPeer(tcb));
  if (peer == peers_.end()) return std::nullopt;
  const auto address = std::ranges::find(peer->second.addresses, route.remote, &Address::remote);
  const bool is_probed = address != peer->second.addresses.end() &&
                         std::ranges::count(address->routes, route.local, &sctp::Route::local) > 0;
  return is_probed ? address->narrow_since : std::nullopt;
}

}  // namespace hitless::node
