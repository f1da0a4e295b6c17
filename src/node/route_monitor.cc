#include "node/route_monitor.h"

#include "sctp/multihoming/routes.h"

namespace hitless::node {
namespace {

using pair::Health;

constexpr Duration kBetweenSteps = 12ms;
constexpr Duration kBetweenHints = 1s;
constexpr Duration kEvidenceLasts = 1s;  // as between two routine probes
// By then a broken port has a verdict against it.
constexpr Duration kLongestWaitForProof = 1s;
constexpr size_t kAssociationsPerStep = 64;
constexpr size_t kPeersPerStep = 16;
// Beyond this both nodes keep those with the lowest addresses, so that they still compare the same ones.
constexpr size_t kMostPeers = 1024;
constexpr double kRounding = 1e-6;  // of the fractions of a vote

const sctp::Tcb* FindEstablished(const sctp::Store& store, AssociationId id) {
  const sctp::Tcb* const tcb = store.table().Find(id);
  return tcb && sctp::TakesHeartbeats(*tcb) ? tcb : nullptr;
}

}  // namespace

void RouteMonitor::Step(const sctp::Store& store, const pair::Coverage& mate) {
  if (context_.watch.AwakeSince(stepped_at_) < kBetweenSteps) return;
  stepped_at_ = context_.watch.awake();
  Discover(store.table());
  ProbeThoseDue(store, mate);
  if (TrafficHintsAtLoss() || context_.reachability.inquiring()) trial_.Suspect();
  if (trial_.Step(mate)) ProbeForTrial(store, mate);
  Publish();
  if (lacks_proof()) LookForProof(mate);
}

void RouteMonitor::Distrust() { proof_due_at_ = context_.watch.awake() + kLongestWaitForProof; }

void RouteMonitor::LookForProof(const pair::Coverage& mate) {
  for (const auto& [name, peer] : peers_) {
    if (peer.seen_in_pass + 1 < pass_) continue;
    if (peer.probed_at == kLongAgoAwake) return;
    const auto is_proven = [&](const Address& address) {
      return address.health.At(context_.watch) == Health::kSound && address.health.proven_at() != kLongAgo;
    };
    const bool excused = peer.addresses.empty() || peer.comparison.fails_on_both(HealthOf(peer), mate);
    if (!excused && std::ranges::none_of(peer.addresses, is_proven)) return;
  }
  proof_due_at_ = kLongAgoAwake;
}

bool RouteMonitor::IsOfInterest(const Peer& peer) const {
  if (peer.seen_in_pass + 1 >= pass_) return true;
  const auto is_suspect = [](const Address& address) { return address.comparison.is_losing(); };
  return context_.watch.AwakeSince(peer.seen_at) < pair::kVerdictOutlastsPeer &&
         (peer.comparison.is_losing() || std::ranges::any_of(peer.addresses, is_suspect));
}

// It goes on from where it stopped, so that peers that are probed briskly cannot starve the others.
void RouteMonitor::ProbeThoseDue(const sctp::Store& store, const pair::Coverage& mate) {
  auto next = peers_.upper_bound(last_probed_);
  for (size_t looked = 0, probed = 0; looked < peers_.size() && probed < kPeersPerStep; ++looked, ++next) {
    if (next == peers_.end()) next = peers_.begin();
    if (!IsDue(next->second, mate)) continue;
    ProbeRound(store, next->second, mate);
    last_probed_ = next->first;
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

void RouteMonitor::Suspend() {
  context_.coverage.testing = false;
  trial_.Suspend();
  if (context_.watch.AwakeSince(stepped_at_) < kBetweenSteps) return;
  stepped_at_ = context_.watch.awake();
  for (auto& [name, peer] : peers_) {
    for (Address& address : peer.addresses) address.health.Excuse(context_.watch);
  }
}

// A trial of loss rests on the mate's counts, and the next mate may be another.
void RouteMonitor::OnParted() {
  parted_at_ = context_.watch.awake();
  trial_.Forget();
  context_.coverage = {};
  trial_.FillIn(context_.coverage);
}

void RouteMonitor::OnPaired() {
  if (context_.watch.AwakeSince(parted_at_) >= kEvidenceLasts) return peers_.clear();
  Publish();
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
    if (peers_.size() > kMostPeers) ForgetOne();
  }
  if (next_place_ < table.size()) return;
  next_place_ = 0;
  absl::erase_if(peers_, [&](const auto& entry) { return !IsOfInterest(entry.second); });
  ++pass_;
}

// So that one switch with many addresses does not crowd out the others.
void RouteMonitor::ForgetOne() {
  const auto namesakes = [](const auto& entry) { return entry.second.namesakes; };
  peers_.erase(std::prev(std::ranges::max_element(peers_.rbegin(), peers_.rend(), {}, namesakes).base()));
}

void RouteMonitor::FollowRoutes(Peer& peer, const sctp::Tcb& tcb) const {
  const sctp::Config& config = context_.config.sctp;
  const auto mates = sctp::RoutesThatShouldWork(config, Other(config.side), tcb);
  const auto ours = sctp::RoutesThatShouldWork(config, config.side, tcb);
  std::vector<Address> addresses;
  for (const sctp::Route& route : ours.empty() ? sctp::RoutesToProbe(config, config.side, tcb) : ours) {
    const auto is_there = [&](const Address& address) { return address.route.remote == route.remote; };
    if (!ours.empty() && std::ranges::any_of(addresses, is_there)) continue;
    const auto known = std::ranges::find_if(peer.addresses, [&](const Address& address) {
      return is_there(address) && address.route.local == route.local;
    });
    Address& address = addresses.emplace_back(known == peer.addresses.end() ? Address{route} : *known);
    address.route = route;
    address.mate_has_route = !ours.empty() && std::ranges::count(mates, route.remote, &sctp::Route::remote) > 0;
  }
  peer.addresses = std::move(addresses);
}

Health RouteMonitor::HealthOf(const Peer& peer) const {
  Health best = peer.addresses.empty() ? Health::kSound : Health::kSilent;
  for (const Address& address : peer.addresses) best = std::min(best, address.health.At(context_.watch));
  return best;
}

bool RouteMonitor::IsDue(const Peer& peer, const pair::Coverage& mate) const {
  const Duration since = context_.watch.AwakeSince(peer.probed_at);
  return peer.comparison.IsDue(HealthOf(peer), mate, since) ||
         peer.moment.HasPassed(peer.probed_at, context_.watch.awake()) ||
         std::ranges::any_of(peer.addresses, [&](const Address& address) {
           return address.mate_has_route && address.comparison.IsDue(address.health.At(context_.watch), mate, since);
         });
}

// Where a full-size probe has failed, a small one goes with the next, to tell whether the size is the reason.
void RouteMonitor::ProbeRound(const sctp::Store& store, Peer& peer, const pair::Coverage& mate) {
  const sctp::Tcb* const tcb = FindEstablished(store, peer.association);
  if (!tcb) return;
  FollowRoutes(peer, *tcb);
  peer.probed_at = context_.watch.awake();
  peer.comparison.OnRound(HealthOf(peer), mate);
  for (Address& address : peer.addresses) {
    const Health health = address.health.At(context_.watch);
    if (address.mate_has_route) address.comparison.OnRound(health, mate);
    const bool is_news = !address.comparison.worse() && !address.comparison.fails_on_both(health, mate);
    if (health != Health::kSound && is_news && !peer.comparison.worse()) trial_.Suspect();
    Send(store, *tcb, address, /*full_size=*/true);
    if (health != Health::kSound) Send(store, *tcb, address, /*full_size=*/false);
  }
}

// Each peer in turn, but for those that are known not to answer. Behind a lossy port they may all seem so for a moment.
void RouteMonitor::ProbeForTrial(const sctp::Store& store, const pair::Coverage& mate) {
  auto next = peers_.upper_bound(last_in_trial_);
  for (size_t tries = 0; tries < 2 * peers_.size(); ++tries, ++next) {
    if (next == peers_.end()) next = peers_.begin();
    Peer& peer = next->second;
    const bool may_yield = peer.namesakes > 1 && tries < peers_.size();
    if (may_yield && context_.environment.Next() % peer.namesakes != 0) continue;
    const sctp::Tcb* const tcb = FindEstablished(store, peer.association);
    if (!tcb || peer.addresses.empty()) continue;
    Address& address = peer.addresses[context_.environment.Next() % peer.addresses.size()];
    const Health health = address.health.At(context_.watch);
    const pair::Comparison& comparison = address.mate_has_route ? address.comparison : peer.comparison;
    const bool cut_off = comparison.worse() && !trial_.lossy();
    if (health == Health::kSilent && (cut_off || comparison.fails_on_both(health, mate))) continue;
    last_in_trial_ = next->first;
    trial_.OnSent({address.route.local, address.route.remote},
                  address.health.timeout() + context_.mate.extra_timeout());
    return Send(store, *tcb, address, /*full_size=*/true);
  }
  trial_.Forget();
}

void RouteMonitor::Send(const sctp::Store& store, const sctp::Tcb& tcb, Address& address, bool full_size) {
  address.health.OnSent(context_.watch, context_.mate.extra_timeout(), full_size);
  context_.environment.SendPacket(prober_.AskAt(store, tcb, address.route, context_.watch.now(), full_size));
  ++context_.counters.probes_sent;
}

void RouteMonitor::OnAnswer(const sctp::Prober::Answer& answer) {
  const auto peer = peers_.find(answer.peer);
  if (peer == peers_.end()) return;
  for (Address& address : peer->second.addresses) {
    // Other probes take other ways to the same address.
    if (address.route.remote != answer.remote || address.route.local != answer.local) continue;
    trial_.OnAnswer({answer.local, answer.remote}, answer.asked_at, answer.full_size);
    address.health.OnAnswer(context_.watch, answer.asked_at, answer.full_size);
    address.comparison.OnAnswer(address.health.At(context_.watch));
  }
  peer->second.comparison.OnAnswer(HealthOf(peer->second));
}

// It takes most of the peers to show that the port is at fault, so that no one of them can move the primary about.
void RouteMonitor::Publish() {
  pair::Coverage coverage{.testing = true};
  trial_.FillIn(coverage);
  std::map<std::string_view, size_t> namesakes;
  for (const auto& [origin, peer] : peers_) namesakes[peer.name] += !peer.name.empty();
  double answering = 0, only_small = 0;
  bool worse_by_size = false;
  for (auto& [name, peer] : peers_) {
    bool has_only_small = false;
    const auto note = [&](const pair::Comparison& comparison, Health health) {
      comparison.FillIn(health, coverage);
      coverage.misses_peers |= comparison.worse() && health != Health::kSound;
      has_only_small |= health == Health::kOnlySmall && comparison.is_losing();
      worse_by_size |= health == Health::kOnlySmall && comparison.worse();
    };
    const Health health = HealthOf(peer);
    note(peer.comparison, health);
    for (const Address& address : peer.addresses) {
      if (address.mate_has_route) note(address.comparison, address.health.At(context_.watch));
    }
    peer.namesakes = std::max<size_t>(namesakes[peer.name], 1);
    const double vote = 1.0 / static_cast<double>(peer.namesakes);
    if (health != Health::kSilent) answering += vote;
    if (has_only_small) only_small += vote;
    // It may be the first sign that this machine has lost them all.
    if (!std::exchange(peer.silent, health == Health::kSilent) && peer.silent) context_.reachability.ProbeNow();
  }
  coverage.half_works = trial_.lossy() || (worse_by_size && 2 * only_small > answering + kRounding);
  context_.coverage = coverage;
}

}  // namespace hitless::node
