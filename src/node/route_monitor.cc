#include "node/route_monitor.h"

#include <bit>

#include "sctp/multihoming/routes.h"

namespace hitless::node {
namespace {

using pair::Health;

constexpr Duration kBetweenSteps = 12ms;
constexpr Duration kBetweenNewAssociations = 50ms;  // that are probed for being new; no quicker than a dispute
constexpr Duration kBetweenHints = 1s;
constexpr Duration kEvidenceLasts = 1s;  // as between two routine probes
// By then a broken port has a verdict against it.
constexpr Duration kLongestWaitForProof = 1s;
// For the mate's word on a handshake. It is well short of a verdict, since a mate may have none to give.
constexpr Duration kLongestWaitForWord = 200ms;
constexpr size_t kAssociationsPerStep = 64;
constexpr size_t kPeersPerStep = 16;
// A step looks at no more. With more peers than that, everything takes so many times as long.
constexpr size_t kPeersLookedAt = 1024;
constexpr size_t kMostAddresses = 16;  // of a peer, with those that are only remembered
// Of large packets, when the association has ended before there could be a verdict.
constexpr Duration kDoubtIsReportedAfter = 1s;
constexpr double kRounding = 1e-6;  // of the fractions of a vote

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

pair::Comparison HandshakeOf(const IpAddress& peer) {
  pair::Comparison handshake(pair::Comparison::Subject::kHandshake, peer);
  handshake.SetRemembered(true);  // so that only the mate's express word counts
  return handshake;
}

}  // namespace

void RouteMonitor::Step(const sctp::Store& store, const pair::Coverage& mate) {
  if (trial_.Step(mate)) ProbeForTrial(store, mate);
  if (context_.watch.AwakeSince(stepped_at_) < kBetweenSteps) return;
  stepped_at_ = context_.watch.awake();
  Discover(store.table());
  ProbeDisputed(store, mate);
  ProbeThoseDue(store, mate);
  if (TrafficHintsAtLoss() || context_.reachability.inquiring()) trial_.Suspect();
  WalkOn(mate);
}

int64_t RouteMonitor::slowdown() const {
  return std::max<int64_t>((peers_.size() + kPeersLookedAt - 1) / kPeersLookedAt, 1);
}

void RouteMonitor::Distrust() {
  proof_due_at_ = context_.watch.awake() + kLongestWaitForProof * slowdown();
  survey_ = {};
}

bool RouteMonitor::IsProven(const Peer& peer, const pair::Coverage& mate) const {
  if (HasLeft(peer)) return true;
  if (peer.probed_at == kLongAgoAwake) return false;
  const auto is_proven = [&](const Address& address) {
    return address.health.At(context_.watch) == Health::kSound && address.health.proven_at() != kLongAgo;
  };
  return peer.addresses.empty() || peer.comparison.fails_on_both(HealthOf(peer), mate) ||
         std::ranges::any_of(peer.addresses, is_proven);
}

bool RouteMonitor::IsOfInterest(const Peer& peer) const {
  if (!HasLeft(peer)) return true;
  const auto is_suspect = [](const Address& address) { return address.comparison.is_losing(); };
  return context_.watch.AwakeSince(peer.seen_at) < pair::kVerdictOutlastsPeer &&
         (slowdown() == 1 || peer.comparison.is_losing() || std::ranges::any_of(peer.addresses, is_suspect));
}

// Among many peers, a turn may come only once a second, and a verdict takes ten rounds.
void RouteMonitor::ProbeDisputed(const sctp::Store& store, const pair::Coverage& mate) {
  if (disputes_.empty() || peers_.size() <= kPeersPerStep) return;
  const uint64_t start = context_.environment.Next() % disputes_.size();
  for (size_t looked = 0; looked < std::min(disputes_.size(), kPeersPerStep); ++looked) {
    const auto found = peers_.find(disputes_[(start + looked) % disputes_.size()].peer);
    if (found == peers_.end() || !IsDue(store, found->first, found->second, mate)) continue;
    ProbeRound(store, found->first, found->second, mate);
  }
}

// It goes on from where it stopped, so that peers that are probed briskly cannot starve the others.
void RouteMonitor::ProbeThoseDue(const sctp::Store& store, const pair::Coverage& mate) {
  auto next = peers_.upper_bound(last_probed_);
  const size_t most = std::min(peers_.size(), kPeersLookedAt);
  for (size_t looked = 0, probed = 0; looked < most && probed < kPeersPerStep; ++looked, ++next) {
    if (next == peers_.end()) next = peers_.begin();
    last_probed_ = next->first;
    if (!IsDue(store, next->first, next->second, mate)) continue;
    ProbeRound(store, next->first, next->second, mate);
    ++probed;
  }
}

// A pair with few peers sends so few probes that loss may miss them all for seconds.
bool RouteMonitor::TrafficHintsAtLoss() {
  if (context_.watch.AwakeSince(hinted_at_) < kBetweenHints) return false;
  const sctp::Counters& counters = context_.counters.sctp;
  const uint64_t losses = counters.retransmission_timeouts + counters.duplicate_chunks + counters.fast_retransmits +
                          counters.stubborn_holes;
  if (std::exchange(losses_, losses) == losses) return false;
  hinted_at_ = context_.watch.awake();
  return true;
}

void RouteMonitor::Suspend(const pair::Coverage& mate) {
  context_.coverage.testing = false;
  trial_.Suspend();
  if (context_.watch.AwakeSince(stepped_at_) < kBetweenSteps) return;
  stepped_at_ = context_.watch.awake();
  for (const IpAddress& name : awaited_) {
    for (Address& address : peers_.at(name).addresses) address.health.Excuse(context_.watch);
  }
  if (context_.coverage.misses_peers) HearOfThoseNext(mate);
}

// The time without probes wears a verdict off too, unless the peer answers the mate meanwhile.
void RouteMonitor::HearOfThoseNext(const pair::Coverage& mate) {
  auto next = peers_.upper_bound(last_heard_of_);
  for (size_t looked = 0; looked < std::min(peers_.size(), kPeersLookedAt); ++looked, ++next) {
    if (next == peers_.end()) next = peers_.begin();
    last_heard_of_ = next->first;
    next->second.comparison.HearOfReturn(mate);
    for (Address& address : next->second.addresses) address.comparison.HearOfReturn(mate);
  }
}

// A trial of loss rests on the mate's counts, and the next mate may be another.
void RouteMonitor::OnParted() {
  parted_at_ = context_.watch.awake();
  trial_.Forget();
  context_.coverage = {};
  in_doubt_ = false;
  trial_.FillIn(context_.coverage);
  context_.coverage.loses_some = false;
}

void RouteMonitor::OnPaired() {
  survey_ = {};
  if (context_.watch.AwakeSince(parted_at_) >= kEvidenceLasts) {
    awaited_.clear();
    peers_.clear();
  }
  WalkOn({});
  context_.coverage.testing = false;  // until the next step
}

// A peer's probes go to one association after another, because one of them may be dead at the peer.
void RouteMonitor::Discover(const sctp::TcbTable& table) {
  uint64_t coins = context_.environment.Next();
  for (const size_t end = std::min(table.size(), next_place_ + kAssociationsPerStep); next_place_ < end; coins >>= 1) {
    const sctp::Tcb& tcb = table.At(next_place_++);
    if (!sctp::TakesHeartbeats(tcb)) continue;
    const IpAddress& name = sctp::NameOfPeer(tcb);
    auto found = peers_.find(name);
    if (found == peers_.end())
      found = peers_.emplace(name, Peer{{pair::Comparison::Subject::kPeer, name}, tcb.id}).first;
    Peer& peer = found->second;
    peer.seen_at = context_.watch.awake();
    peer.name = tcb.peer.name;
    if (peer.probed_at == kLongAgoAwake) peer.moment = pair::MomentInSecond(context_.environment.Next());
    if (std::exchange(peer.seen_in_pass, pass_) != pass_ || (coins & 1) != 0) peer.association = tcb.id;
  }
  if (next_place_ < table.size()) return;
  next_place_ = 0;
  ++pass_;
}

// A new association lists an address before it has tested it, and never finds a broken way to work.
void RouteMonitor::FollowRoutes(Peer& peer, const sctp::Tcb& tcb) const {
  const sctp::Config& config = context_.config.sctp;
  const auto mates = sctp::RoutesThatShouldWork(config, Other(config.side), tcb);
  const auto ours = sctp::RoutesThatShouldWork(config, config.side, tcb);
  std::vector<Address> addresses;
  for (const sctp::Route& route : ours.empty() ? sctp::RoutesToProbe(config, config.side, tcb) : ours) {
    const auto is_there = [&](const Address& address) { return address.route.remote == route.remote; };
    if (!ours.empty() && std::ranges::any_of(addresses, is_there)) continue;
    const bool on_both = !ours.empty() && std::ranges::count(mates, route.remote, &sctp::Route::remote) > 0;
    const auto is_same_way = [&](const Address& address) {
      return is_there(address) && address.route.local == route.local;
    };
    // A verdict is on this machine, whichever of its addresses the next association happens to test first.
    const auto is_replaced = [&](const Address& address) {
      return is_there(address) && on_both && address.is_compared;
    };
    auto known = std::ranges::find_if(peer.addresses, is_replaced);
    if (known == peer.addresses.end()) known = std::ranges::find_if(peer.addresses, is_same_way);
    Address& address = addresses.emplace_back(known == peer.addresses.end() ? Address{route} : *known);
    address.route = route;
    address.is_compared |= on_both;
    address.comparison.SetRemembered(!on_both);
    address.listed_at = context_.watch.awake();
  }
  for (Address& known : peer.addresses) {
    if (const std::optional<size_t> listed = tcb.addresses.IndexOf(known.route.remote)) {
      known.listed_at = context_.watch.awake();
      known.route.remote_udp_port = tcb.addresses.list[*listed].udp_port;
      known.route.transport = tcb.identity.transport;
    }
    const auto is_same = [&](const Address& address) {
      return address.route.remote == known.route.remote &&
             (address.is_compared || address.route.local == known.route.local);
    };
    const bool is_stale = context_.watch.AwakeSince(known.listed_at) >= pair::kVerdictOutlastsPeer * slowdown();
    const bool matters = known.is_compared || known.health.has_answered() || peer.comparison.is_losing();
    if (!matters || is_stale || std::ranges::any_of(addresses, is_same)) continue;
    if (addresses.size() < kMostAddresses) addresses.emplace_back(known).comparison.SetRemembered(true);
  }
  // Our own probes may show that a way works before an association does. Whether the mate's does is for it to say.
  for (Address& address : addresses) {
    const auto stands_for_it = [&](const Address& other) {
      return other.is_compared && other.route.remote == address.route.remote;
    };
    address.is_compared |= address.health.has_answered() && std::ranges::none_of(addresses, stands_for_it);
  }
  peer.addresses = std::move(addresses);
  peer.port = tcb.identity.peer_port;
  peer.dscp = tcb.group.dscp;
  peer.packet_size = tcb.max_packet_size();
}

// A way that has yet to be tried does not make up for those that have failed.
Health RouteMonitor::HealthOf(const Peer& peer) const {
  Health best = peer.addresses.empty() ? Health::kSound : Health::kSilent;
  for (const Address& address : peer.addresses) {
    if (!address.health.has_answered() && peer.comparison.is_losing()) continue;
    best = std::min(best, address.health.At(context_.watch));
  }
  return best;
}

bool RouteMonitor::IsDue(const sctp::Store& store, const IpAddress& name, const Peer& peer,
                         const pair::Coverage& mate) const {
  const auto slowed = [&](AwakeTime time) { return AwakeTime(time.time_since_epoch() / slowdown()); };
  const AwakeTime probed_at = slowed(peer.probed_at), now = slowed(context_.watch.awake());
  // A peer that has come back has yet to show that its large packets pass, and may not stay for the next round.
  const sctp::Tcb* const last = FindEstablished(store, peer.probed_on, name);
  const bool has_news =
      last ? CountTestedPaths(*last) > peer.tested_paths : FindEstablished(store, peer.association, name) != nullptr;
  const bool is_new = has_news && now - probed_at >= kBetweenNewAssociations;
  return is_new || peer.comparison.IsDue(HealthOf(peer), mate, now - probed_at) ||
         peer.moment.HasPassed(probed_at, now) || std::ranges::any_of(peer.addresses, [&](const Address& address) {
           return address.is_compared &&
                  address.comparison.IsDue(address.health.At(context_.watch), mate, now - probed_at);
         });
}

// Where a full-size probe has failed, a small one goes with the next, to tell whether the size is the reason.
void RouteMonitor::ProbeRound(const sctp::Store& store, const IpAddress& name, Peer& peer, const pair::Coverage& mate) {
  const sctp::Tcb* const tcb = FindEstablished(store, peer.association, name);
  if (!tcb && !HasLeft(peer) && peer.probed_at == kLongAgoAwake) return;  // It has another, to be discovered.
  if (tcb) FollowRoutes(peer, *tcb);
  const Duration since = peer.probed_at == kLongAgoAwake ? 0s : context_.watch.AwakeSince(peer.probed_at);
  peer.probed_at = context_.watch.awake();
  peer.probed_on = tcb ? tcb->id : AssociationId{};
  peer.tested_paths = tcb ? CountTestedPaths(*tcb) : 0;
  peer.comparison.SetRemembered(!tcb);
  if (!FindEstablished(store, peer.answered_on, name)) peer.answered_on = {};
  if (!tcb || !sctp::HasCarriedNothing(*tcb) || peer.answered_on != AssociationId{}) {
    peer.opening.reset();
  } else if (!peer.opening && HealthOf(peer) == Health::kSilent) {
    peer.opening = HandshakeOf(name);
    peer.opening->Hear(mate);
    peer.opening_since = context_.watch.awake();
  }
  // The answers to stateless probes are small, so they can neither confirm nor end a doubt about the way back.
  if (tcb || std::ranges::none_of(peer.addresses, &Address::doubts_echo))
    peer.comparison.OnRound(HealthOf(peer), mate, since);
  for (Address& address : peer.addresses) {
    const Health health = address.health.At(context_.watch);
    const bool is_listed = tcb && sctp::RouteLike(*tcb, address.route);
    if (!is_listed) address.comparison.SetRemembered(true);
    if (address.is_compared && (is_listed || !address.doubts_echo)) address.comparison.OnRound(health, mate, since);
    if (!is_listed) {
      SendStateless(name, peer, address, /*full_size=*/true);
      if (health != Health::kSound) SendStateless(name, peer, address, /*full_size=*/false);
      continue;
    }
    const bool is_news = !address.comparison.worse() && !address.comparison.fails_on_both(health, mate);
    if (health != Health::kSound && is_news && !peer.comparison.worse()) trial_.Suspect();
    Send(store, *tcb, address, /*full_size=*/true);
    if (health != Health::kSound || peer.opening) Send(store, *tcb, address, /*full_size=*/false);
    if (NeedsStatelessProbes(peer)) SendStateless(name, peer, address, /*full_size=*/true);
  }
}

// Their answers would clear a machine behind a filter on the association's ports. So the mate may vouch first.
bool RouteMonitor::NeedsStatelessProbes(const Peer& peer) const {
  return peer.may_be_stuck() &&
         (peer.opening->has_word() || context_.watch.AwakeSince(peer.opening_since) >= kLongestWaitForWord);
}

// Each peer in turn, but for those that are known not to answer. Behind a lossy port they may all seem so for a moment.
void RouteMonitor::ProbeForTrial(const sctp::Store& store, const pair::Coverage& mate) {
  auto next = peers_.upper_bound(last_in_trial_);
  const size_t most = std::min(peers_.size(), kPeersLookedAt);
  for (size_t tries = 0; tries < 2 * most; ++tries, ++next) {
    if (next == peers_.end()) next = peers_.begin();
    Peer& peer = next->second;
    const bool may_yield = peer.namesakes > 1 && tries < most;
    if (may_yield && context_.environment.Next() % peer.namesakes != 0) continue;
    const sctp::Tcb* const tcb = FindEstablished(store, peer.association, next->first);
    if (!tcb || peer.addresses.empty() || peer.may_be_stuck()) continue;
    Address& address = peer.addresses[context_.environment.Next() % peer.addresses.size()];
    if (!sctp::RouteLike(*tcb, address.route)) continue;
    const Health health = address.health.At(context_.watch);
    const auto explains_it = [&](const pair::Comparison& comparison) {
      return (comparison.worse() && !trial_.lossy()) || comparison.fails_on_both(health, mate);
    };
    if (health == Health::kSilent && (explains_it(address.comparison) || explains_it(peer.comparison))) continue;
    last_in_trial_ = next->first;
    trial_.OnSent({address.route.local, address.route.remote}, address.health.timeout() + context_.mate.extra_timeout(),
                  Crc32c(peer.name.empty() ? next->first.bytes() : AsBytes(peer.name)));
    return Send(store, *tcb, address, /*full_size=*/true);
  }
  trial_.OnNobodyToAsk();
}

void RouteMonitor::Send(const sctp::Store& store, const sctp::Tcb& tcb, Address& address, bool full_size) {
  address.health.OnSent(context_.watch, context_.mate.extra_timeout(), full_size);
  const sctp::Route route = sctp::RouteLike(tcb, address.route).value();
  context_.environment.SendPacket(prober_.AskAt(store, tcb, route, context_.watch.now(), full_size));
  ++context_.counters.probes_sent;
  awaited_.insert(sctp::NameOfPeer(tcb));
}

void RouteMonitor::SendStateless(const IpAddress& name, const Peer& peer, Address& address, bool full_size) {
  address.health.OnSent(context_.watch, context_.mate.extra_timeout(), full_size);
  const size_t size = full_size ? peer.packet_size : 0;
  context_.environment.SendPacket(prober_.AskAt(name, peer.port, peer.dscp, address.route, context_.watch.now(), size));
  ++context_.counters.probes_sent;
  awaited_.insert(name);
}

void RouteMonitor::OnAnswer(const sctp::Prober::Answer& answer) {
  const auto peer = peers_.find(answer.peer);
  if (peer == peers_.end()) return;
  if (!answer.stateless) {
    peer->second.opening.reset();
    peer->second.answered_on = answer.association;
  }
  for (Address& address : peer->second.addresses) {
    // Other probes take other ways to the same address.
    if (address.route.remote != answer.remote || address.route.local != answer.local) continue;
    trial_.OnAnswer({answer.local, answer.remote}, answer.asked_at, answer.full_size && !answer.stateless);
    const bool proves_all = answer.full_size && !(answer.stateless && address.doubts_echo);
    address.health.OnAnswer(context_.watch, answer.asked_at, proves_all);
    if (!answer.stateless) address.doubts_echo = address.health.doubts_size();
    address.comparison.OnAnswer(address.health.At(context_.watch));
  }
  peer->second.comparison.OnAnswer(HealthOf(peer->second));
}

std::optional<AwakeTime> RouteMonitor::NarrowSince(const sctp::Tcb& tcb, const sctp::Route& route) const {
  const auto peer = peers_.find(sctp::NameOfPeer(tcb));
  if (peer == peers_.end()) return std::nullopt;
  for (const Address& address : peer->second.addresses) {
    if (address.route.remote == route.remote && address.route.local == route.local) return address.narrow_since;
  }
  return std::nullopt;
}

// A long list is cut short, and each round of a dispute needs a new word. So every other list begins with one.
// The rest go round the keys in order: lists drawn at random leave some of the mate's disputes open for seconds.
uint32_t RouteMonitor::FirstKeyToList() {
  const uint64_t random = context_.environment.Next();
  survey_.goes_round = disputes_.empty() || random >> 63 != 0;
  return survey_.goes_round ? next_key_to_list_ : disputes_[random % disputes_.size()].key;
}

void RouteMonitor::WalkOn(const pair::Coverage& mate) {
  if (!survey_.last) survey_.coverage.listed.emplace(FirstKeyToList());
  auto next = survey_.last ? peers_.upper_bound(*survey_.last) : peers_.begin();
  for (size_t looked = 0; looked < kPeersLookedAt && next != peers_.end(); ++looked) {
    auto& [name, peer] = *next;
    survey_.last = name;
    const bool keeps = IsOfInterest(peer);
    const auto awaits = [&](const Address& address) { return address.health.awaits_answer(context_.watch); };
    if (!keeps || std::ranges::none_of(peer.addresses, awaits)) awaited_.erase(name);
    if (keeps) Note(name, peer, mate);
    next = keeps ? std::next(next) : peers_.erase(next);
  }
  if (next == peers_.end()) Publish();
}

void RouteMonitor::Note(const IpAddress& name, Peer& peer, const pair::Coverage& mate) {
  bool has_only_small = false;
  const auto note = [&](pair::Comparison& comparison, Health health) {
    comparison.Hear(mate);
    if (comparison.IsInDispute(health, mate)) survey_.disputes.push_back({name, comparison.key()});
    comparison.FillIn(health, survey_.coverage);
    if (!peer.addresses.empty()) comparison.Vouch(health, mate, survey_.coverage);
    survey_.coverage.misses_peers |= comparison.worse() && health != Health::kSound;
    survey_.does_better |= comparison.does_better(health, mate);
    has_only_small |= health == Health::kOnlySmall && comparison.is_losing();
    survey_.worse_by_size |= health == Health::kOnlySmall && comparison.worse();
  };
  const Health health = HealthOf(peer);
  note(peer.comparison, health);
  for (Address& address : peer.addresses) {
    if (address.is_compared) note(address.comparison, address.health.At(context_.watch));
    const bool is_worse = (address.is_compared ? address.comparison : peer.comparison).worse();
    if (!is_worse || !address.health.has_failed_by_size()) {
      address.narrow_since.reset();
    } else if (!address.narrow_since) {
      address.narrow_since = context_.watch.awake();
    }
    if ((address.comparison.worse() || peer.comparison.worse()) &&
        address.health.At(context_.watch) == Health::kSilent) {
      survey_.broken_ways.emplace(address.route.local, address.route.remote);
    }
    survey_.in_doubt |= address.health.has_failed_by_size() &&
                        address.health.HasFailedFor(context_.watch, kDoubtIsReportedAfter) &&
                        (address.comparison.is_losing_by_size(mate) || peer.comparison.is_losing_by_size(mate));
  }
  NoteHandshake(name, peer, mate);
  survey_.all_proven &= IsProven(peer, mate);
  if (!peer.name.empty()) ++survey_.namesakes[peer.name];
  const auto named = namesakes_.find(peer.name);
  peer.namesakes = named == namesakes_.end() ? 1 : named->second;
  const double vote = 1.0 / static_cast<double>(peer.namesakes);
  if (has_only_small || (health != Health::kSilent && !HasLeft(peer))) survey_.answering += vote;
  if (has_only_small) survey_.only_small += vote;
  // It may be the first sign that this machine has lost them all.
  if (!std::exchange(peer.silent, health == Health::kSilent) && peer.silent) context_.reachability.ProbeNow();
}

// A filter on the association's ports may pass stateless probes. Only the mate can tell that from a stuck handshake.
void RouteMonitor::NoteHandshake(const IpAddress& name, Peer& peer, const pair::Coverage& mate) {
  if (peer.opening) {
    peer.opening->Hear(mate);
    peer.opening->FillIn(Health::kSilent, survey_.coverage);
  } else if (peer.answered_on != AssociationId{} && mate.failing != pair::KeySet()) {
    HandshakeOf(name).Vouch(Health::kSound, mate, survey_.coverage);
  }
}

// It takes most of the peers to show that the port is at fault, so that no one of them can move the primary about.
void RouteMonitor::Publish() {
  Survey survey = std::exchange(survey_, {});
  pair::Coverage& coverage = context_.coverage = std::move(survey.coverage);
  coverage.testing = true;
  context_.broken_ways = std::move(survey.broken_ways);
  coverage.listed->Finish();
  if (survey.goes_round) next_key_to_list_ = coverage.listed->end();
  trial_.FillIn(coverage);
  const bool most_take_only_small = 2 * survey.only_small > survey.answering + kRounding;
  coverage.half_works = trial_.lossy() || (survey.worse_by_size && most_take_only_small);
  namesakes_ = std::move(survey.namesakes);
  disputes_ = std::move(survey.disputes);
  in_doubt_ = survey.in_doubt;
  does_better_ = survey.does_better;
  if (survey.all_proven) proof_due_at_ = kLongAgoAwake;
}

}  // namespace hitless::node
