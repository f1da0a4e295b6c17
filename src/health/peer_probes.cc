#include "health/peer_probes.h"

#include <bit>

#include "base/promise.h"
#include "health/outlook.h"
#include "sctp/multihoming/routes.h"
#include "sctp/types/addresses.h"
#include "wire/packet.h"

namespace hitless::health {
namespace {

using pair::Outcome;

constexpr Duration kBetweenSteps = 12ms;
constexpr Duration kBetweenReports = 4ms;  // Each costs a heartbeat.
constexpr Duration kLeastPause = 44ms;     // between the rounds of one peer, but for those that measure loss
constexpr size_t kAssociationsPerStep = 64;
constexpr size_t kAssociationsPerStepAtFirst = 1024;
constexpr size_t kRoundsPerStep = 32;
constexpr size_t kRoundsPerStepToProve = 128;           // of a machine that the verdict waits for
constexpr size_t kPeersPerTrial = 16 * kRoundsPerStep;  // So many all have their turn within one: see pair::HoldDown.
constexpr Duration kMissedPeersGoFirstFor = 1s;
constexpr size_t kMostWays = 16;  // of a peer, with those that are only remembered
constexpr size_t kMostUntold = 4096;
constexpr size_t kWitnessesKept = 8;
constexpr Duration kAddressLingers = 2 * pair::kAddressMove;  // in the kernel of a machine that has given it up
constexpr Duration kOnlyPeerAfter = 3s;                       // in which no other has answered
constexpr Duration kRoundIsSettledIn = 500ms;                 // with the next one, which tells loss from a cut

constexpr size_t kPeersInInquiry = 3;
constexpr int kMostUnluckyRounds = 10;  // in a row, each of that many probes
constexpr Duration kPauseInInquiry = 15ms;
constexpr Duration kPauseIfCutOff = 250ms;
constexpr Duration kPauseIfIdle = 1500ms;
constexpr Duration kPauseIfNobodyAnswers = 10s;
// Small rounds beyond those of an idle pair are at most this share of its packets. It saves up for two, so that it
// still has one to send when a cut has stopped the traffic.
constexpr uint64_t kPacketsPerProbe = 4;

bool HasAddressOf(Side side, const sctp::Config& config, const sctp::Tcb& tcb) {
  return std::ranges::any_of(tcb.local_addresses, [&](const IpAddress& ours) { return SideOf(config, ours) == side; });
}

int CountTestedPaths(const sctp::Tcb& tcb) {
  int tested = 0;
  for (const sctp::PeerAddress& address : tcb.addresses.list)
    tested += (address.confirmed ? 1 : 0) + std::popcount(address.reached_from);
  return tested;
}

}  // namespace

void PeerProbes::Step(const sctp::Store& store, State state) {
  const pair::Watch& watch = context_.watch;
  const State former = std::exchange(state_, state);
  if (former == State::kUnpaired && state != former) {
    first_pass_ = ++pass_;
    next_place_ = 0;
    stepped_at_ = kLongAgoAwake;
    mates_count_ = context_.mate.node_status().samples.count;
    table_.own_addresses = context_.config.sctp.addresses[Index(self())];
    table_.OnPaired();
  }
  is_hurried_ |= state != former;
  if (!can_send()) silenced_at_ = watch.awake();
  if (state != State::kProbing) excused_until_ = watch.now();
  const pair::NodeStatus& mate = context_.mate.node_status();
  const bool has_mates = context_.steering.Holds(Other(self()));
  if (!context_.steering.shadows() && (!has_mates || mate.holds_own_address)) {
    lacked_an_address_at_ = watch.awake();
    if (has_mates || mate.holds_mate_address || !mate.speaks) unpassed_until_ = watch.now() + kAddressLingers;
  }
  if (mate.holds_mate_address && !context_.steering.shadows()) mate_had_ours_at_ = watch.awake();

  if (watch.AwakeSince(stepped_at_) >= kBetweenSteps) {
    stepped_at_ = watch.awake();
    Discover(store);
    WalkOn(store);
    const sctp::Counters& engine = context_.counters;
    counts_.retransmissions =
        static_cast<uint8_t>(engine.retransmission_timeouts + engine.duplicate_chunks + engine.fast_retransmits);
    table_.loss.Note(self(), told_.loss = counts_);
    table_.Step(/*knows_all_peers=*/pass_ > first_pass_);
  }
  const bool is_blamed =
      context_.verdict.Fails(self(), pair::Check::kLoss) || context_.verdict.Fails(self(), pair::Check::kLightLoss);
  if (Peer* const peer = can_send() && table_.loss.PollProbe(is_blamed) ? NextInTurn(store, last_probed_) : nullptr)
    Probe(store, *peer);
  AskAnybody(store);

  const Duration between_reports = untold_.size() > pair::Samples::kMost ? kBetweenReports / 4 : kBetweenReports;
  if (untold_.empty() || watch.AwakeSince(told_at_) < between_reports) return;
  told_at_ = watch.awake();
  // A standby's heartbeat has no verdict, and so has room for more.
  const size_t most = context_.membership.primary() ? pair::Samples::kMost : 2 * pair::Samples::kMost;
  const size_t added = std::min(most, untold_.size());
  told_.count += added;
  told_.latest.insert(told_.latest.end(), untold_.begin(), untold_.begin() + added);
  untold_.erase(untold_.begin(), untold_.begin() + added);
  told_.latest.erase(told_.latest.begin(),
                     told_.latest.end() - std::min(told_.latest.size(), std::max(added, pair::Samples::kMost)));
}

void PeerProbes::FillIn(pair::NodeStatus& status) const {
  status.samples = told_;
  status.fitness.inquiring = is_inquiring_;
  status.fitness.answers = answers_;
}

void PeerProbes::OnShutWindows(sctp::ShutWindows::Peers peers) {
  told_.shut_windows |= shut_since_ |= peers;
  if (context_.watch.AwakeSince(windows_noted_at_) < kRoundIsSettledIn + 2 * round_trip_) return;
  windows_noted_at_ = context_.watch.awake();
  told_.shut_windows = std::exchange(shut_since_, 0);
}

void PeerProbes::OnMatesSamples() {
  const pair::NodeStatus& mate = context_.mate.node_status();
  const size_t news = std::min<size_t>(mate.samples.count - std::exchange(mates_count_, mate.samples.count),
                                       mate.samples.latest.size());
  if (state_ == State::kUnpaired || mate.role < pair::Role::kStandby) return;
  for (const pair::Sample& sample : std::span(mate.samples.latest).last(news)) table_.Note(Other(self()), sample);
  table_.loss.Note(Other(self()), mate.samples.loss);
}

void PeerProbes::Discover(const sctp::Store& store) {
  const sctp::TcbTable& associations = store.table();
  uint64_t coins = context_.random.Next();
  const size_t at_once = pass_ > first_pass_ ? kAssociationsPerStep : kAssociationsPerStepAtFirst;
  for (const size_t end = std::min(associations.size(), next_place_ + at_once); next_place_ < end; coins >>= 1)
    Meet(store, associations.At(next_place_++), (coins & 1) != 0);
  if (next_place_ < associations.size()) return;
  next_place_ = 0;
  // A mate of 3.0.0 counts a backend's answer like any other.
  table_.has_others_than_backends =
      std::exchange(has_met_others_than_backends_, false) && context_.mate.format() != FormatLevel::k3_0;
  ++pass_;
}

// A peer's probes go to one association after another, because one of them may be dead at the peer. Behind a wall only
// those will do that were dialled to this machine.
void PeerProbes::Meet(const sctp::Store& store, const sctp::Tcb& tcb, bool coin) {
  if (sctp::IsOurs(context_.config.sctp, sctp::NameOfPeer(tcb))) return;  // It joins two of our applications.
  has_had_association_ |= tcb.is_up();
  const sctp::Service service = context_.ServiceOf(tcb);
  const uint32_t key = PeerTable::KeyOf(sctp::NameOfPeer(tcb), service);
  auto found = table_.peers.find(key);
  if (found == table_.peers.end()) {
    if (!sctp::TakesHeartbeats(tcb) && table_.peers.size() >= kWitnessesKept) return;
    auto caller = table_.peers.extract(PeerTable::KeyOf(sctp::NameOfPeer(tcb)));
    found = table_.peers.try_emplace(key, caller ? std::move(caller.mapped()) : Peer{}).first;
    FollowRoutes(found->second, tcb);
  }
  Peer& peer = found->second;
  if (!sctp::TakesHeartbeats(tcb)) return;
  for (const sctp::PeerAddress& address : tcb.addresses.list) {  // It may have come back under another name.
    const auto former = peer.seen_in_pass == 0 ? table_.peers.find(PeerTable::KeyOf(address.ip, service)) : found;
    if (former == found || former == table_.peers.end()) continue;
    if (FindEstablished(store, former->second.association, address.ip) == nullptr)
      peer = std::exchange(former->second, {});
  }
  const std::array heard = sctp::SidesThatHaveWorked(context_.config.sctp, tcb);
  const bool is_first = heard[Index(self())] ? peer.heard_in_pass[Index(self())] != pass_ : peer.seen_in_pass != pass_;
  const auto lacks = [&](Side side) { return !HasAddressOf(side, context_.config.sctp, tcb); };
  const auto has_better = [&](Side side) {
    return !heard[Index(side)] && peer.heard_in_pass[Index(side)] + 1 >= pass_;
  };
  const bool will_do = !has_better(self()) && !(lacks(Other(self())) && has_better(Other(self())));
  if (will_do && (is_first || coin)) peer.association = tcb.id;
  const bool is_leg = tcb.connect_context != 0 && context_.config.sctp.pools.contains(tcb.application);
  peer.is_backend = is_leg && (peer.is_backend || peer.seen_in_pass != pass_);
  has_met_others_than_backends_ |= !is_leg;
  peer.relies_on_adoption |= !IsSteeredWithoutAdoption(tcb.steering.offered, tcb.group.peer_failover);
  peer.name = sctp::NameOfPeer(tcb);
  if (peer.seen_in_pass == 0) peer.met_at = context_.watch.awake();
  peer.seen_in_pass = pass_;
  for (const sctp::PeerAddress& address : tcb.addresses.list) {
    if (Way* const way = address.confirmed ? peer.WayTo(address.ip) : nullptr) way->confirmed_in_pass = pass_;
  }
  peer.seen_at = context_.watch.awake();
  peer.is_required |= pass_ <= first_pass_;
  const std::optional<Side> was_unheard = std::exchange(peer.unheard, std::nullopt);
  for (const Side side : {Other(self()), self()}) {
    if (heard[Index(side)]) peer.heard_in_pass[Index(side)] = pass_;
    if (heard[Index(side)]) peer.heard_on[Index(side)] = tcb.id;
    if (peer.heard_in_pass[Index(side)] + 1 < pass_ && !context_.steering.is_plain()) peer.unheard = side;
  }
  if (peer.unheard != was_unheard || peer.wall != Wall::kUnknown) peer.from_mates_address = {};
  if (heard[0] && heard[1]) peer.wall = Wall::kUnknown;
  // An association with a single floating address needs no test to show that.
  if (peer.unheard && lacks(*peer.unheard)) table_.NoteWall(peer);
  const PeerTable::Row& row = peer.any.rows[0];
  if (peer.Shuns(self()) && row.failures(Side::kA) + row.failures(Side::kB) > 0 && can_send()) Reassure(peer, tcb);
}

// The mate may be dropping this peer's packets, and its address then takes longer to move than short timers bear.
void PeerProbes::Reassure(Peer& peer, const sctp::Tcb& tcb) {
  constexpr Duration kRepeatAfter = 250ms;
  const pair::Watch& watch = context_.watch;
  const sctp::Config& config = context_.config.sctp;
  // The handshake's own COOKIE ACK may still be waiting for its commit, unless the peer has had DATA from behind it.
  const bool may_be_unrevealed =
      tcb.outbound.position().last_confirmed == RequestNumber{} &&
      (config.clock_origin + watch.now().time_since_epoch() < tcb.opened_at + kPromisedStall ||
       context_.verdict.of(self())[pair::Check::kDisk].is_flaw());
  if (may_be_unrevealed || watch.AwakeSince(peer.answered_at) > kPromisedStall) return;
  if (watch.AwakeSince(peer.reassured_at) >= kRepeatAfter) {
    peer.reassured_at = watch.awake();
    peer.reassured_in_pass = pass_;
  }
  // The pass may have begun before the failure, so the next one counts too.
  if (pass_ > peer.reassured_in_pass + 1) return;
  for (const sctp::Route& route : sctp::RoutesToProbe(config, Other(self()), tcb)) prober_.Reassure(tcb, route);
}

// A new association lists an address before it has tested it, and never finds a broken way to work.
void PeerProbes::FollowRoutes(Peer& peer, const sctp::Tcb& tcb) const {
  const AwakeTime now = context_.watch.awake();
  const Side from = peer.Shuns(self()) ? Other(self()) : self();
  const auto expected = sctp::RoutesThatShouldWork(context_.config.sctp, from, tcb);
  const auto routes = expected.empty() ? sctp::RoutesToProbe(context_.config.sctp, from, tcb) : expected;
  for (Way& way : peer.ways) {
    way.is_in_use = std::ranges::count(routes, way.remote, &sctp::Route::remote) > 0;
    if (way.is_in_use) way.routes.clear();
    if (tcb.addresses.IndexOf(way.remote)) way.listed_at = now;
  }
  std::erase_if(peer.ways, [&](const Way& way) {
    return now >= way.listed_at + pair::kEvidenceLasts * table_.slowdown() || (!way.should_work && !way.routes.empty());
  });
  for (const sctp::Route& route : routes) {
    Way* way = peer.WayTo(route.remote);
    if (way == nullptr && peer.ways.size() == kMostWays) continue;
    if (way == nullptr) way = &peer.ways.emplace_back(Way{.remote = route.remote, .listed_at = now});
    way->routes.push_back(route);
    way->should_work |= !expected.empty();
  }
  static_cast<sctp::Prober::Target&>(peer) = sctp::Prober::Target::Of(tcb);
  peer.service = context_.ServiceOf(tcb);
  peer.preferred = tcb.steering.peer_primary;
  peer.voter = Crc32c(tcb.peer.name.empty() ? peer.name.bytes() : AsBytes(tcb.peer.name));
}

void PeerProbes::NoteCaller(const sctp::Datagram& datagram) {
  const IpAddress& name = datagram.route.remote;
  if (has_had_association_ || table_.peers.size() >= kWitnessesKept || !sctp::IsUnicast(name)) return;
  if (sctp::IsOurs(context_.config.sctp, name)) return;
  const auto packet = wire::Packet::Parse(datagram.packet);
  if (!packet || !packet->chunks.Find(wire::ChunkType::kInit) || !wire::HasValidChecksum(datagram.packet)) return;
  Peer caller{{name, packet->header.source_port, packet->header.destination_port}};
  caller.ways.push_back({name, {datagram.route}});
  table_.peers.try_emplace(PeerTable::KeyOf(name), std::move(caller));
}

// It goes on from where it stopped, so that every peer has its turn.
void PeerProbes::WalkOn(const sctp::Store& store) {
  auto next = table_.peers.upper_bound(last_walked_);
  const size_t most = std::min(table_.peers.size(), PeerTable::kPeersPerStep);
  // Where there are too many peers to probe each once a second, those that have left make room.
  const Duration remembered = table_.slowdown() > 1 ? 0s : pair::kEvidenceLasts;
  const sctp::ShutWindows::Peers shut = told_.shut_windows | context_.mate.node_status().samples.shut_windows;
  const bool is_awaited = context_.verdict.of(self())[pair::Check::kSomePeers].is_flaw();
  const size_t most_rounds = is_awaited ? kRoundsPerStepToProve : kRoundsPerStep;
  for (size_t walked = 0, rounds = 0; walked < most && rounds < most_rounds; ++walked) {
    if (next == table_.peers.end()) next = table_.peers.begin();
    auto& [key, peer] = *next;
    last_walked_ = key;
    peer.may_hold_answers = sctp::ShutWindows::Has(shut, peer.name);
    if (peer.seen_in_pass + 1 < pass_) peer.is_required = false;
    if (peer.seen_in_pass + 1 < pass_ && context_.watch.AwakeSince(peer.seen_at) >= remembered) {
      next = table_.peers.size() > kWitnessesKept ? table_.peers.erase(next) : std::next(next);
      continue;
    }
    for (Way& way : peer.ways) {
      if (way.confirmed_in_pass + 1 < pass_) way.unconfirmed_at = context_.watch.awake();
      Settle(peer, way);
    }
    Settle(peer, peer.any);
    SettleWall(peer);
    if (can_send() && IsDue(store, key, peer) && ++rounds > 0) Probe(store, peer);
    ++next;
  }
}

// Each peer has its own moment in the second. If all had theirs together, a cut just after that would go unseen for a
// second, however many peers it took.
bool PeerProbes::IsDue(const sctp::Store& store, uint32_t key, const Peer& peer) const {
  const Duration since = context_.watch.AwakeSince(peer.probed_at), period = 1s * table_.slowdown();
  const auto period_of = [&](AwakeTime time) { return (time.time_since_epoch() + key * 1us) / period; };
  if (since < kLeastPause) return false;
  if (MustWaitForMissedPeers(peer)) return false;
  if (period_of(context_.watch.awake()) != period_of(peer.probed_at) || table_.OwesRound(peer)) return true;
  if (peer.pause && since + kBetweenSteps / 2 >= *peer.pause) return true;
  if (context_.steering.loan().draws() && peer.Shuns(self()) &&
      std::min(table_.CameInAt(peer), peer.answered_at) < table_.came_in_since)
    return true;
  // The test for a wall begins at once, however long the peer has ignored this machine on earlier associations.
  if (SeeksWall(peer) && peer.probed_on != AssociationId{} && !peer.from_mates_address.has_answered() &&
      peer.from_mates_address.failures() <= 2)
    return true;
  // A peer that has come back has yet to show that its large packets pass, and may not stay for the next round.
  const sctp::Tcb* const last = FindEstablished(store, peer.probed_on, peer.name);
  if (last == nullptr) return FindEstablished(store, peer.association, peer.name) != nullptr;
  return CountTestedPaths(*last) > peer.tested_paths ||
         (peer.any.rows[0].tally.was_excused() && state_ == State::kProbing);
}

// A standby that misses some peers has its address only for a short trial, and must not spend that on the others. It
// goes by what has failed, since the primary may blame it for more than its own table does.
bool PeerProbes::MustWaitForMissedPeers(const Peer& peer) const {
  if (table_.peers.size() <= kPeersPerTrial || context_.watch.AwakeSince(silenced_at_) >= kMissedPeersGoFirstFor)
    return false;
  const PeerTable::Survey::OfMachine& machine = table_.found().machines[Index(self())];
  if (context_.verdict.ReachesAllPeers(self()) || (machine.silent.empty() && !machine.misses_peers)) return false;
  const auto has_failed = [&](const Way& way) { return way.rows[0].failures(self()) > 0; };
  return !has_failed(peer.any) && std::ranges::none_of(peer.ways, has_failed);
}

bool PeerProbes::SeeksWall(const Peer& peer) const {
  return table_.SuspectsWall(peer) && context_.membership.role() == pair::Role::kPrimary;
}

// Of those with an association. One that is known not to answer us directly is taken only for want of a better.
PeerTable::Peer* PeerProbes::NextInTurn(const sctp::Store& store, uint32_t& last) {
  Peer* found = nullptr;
  auto next = table_.peers.upper_bound(last);
  for (size_t tries = 0; tries < std::min(table_.peers.size(), kAssociationsPerStep); ++tries, ++next) {
    if (next == table_.peers.end()) next = table_.peers.begin();
    Peer& peer = next->second;
    if (found == nullptr) last = next->first;
    if (FindEstablished(store, peer.association, peer.name) == nullptr) continue;
    if (&last == &last_asked_ && !table_.SpeaksForAll(peer)) continue;
    if (found == nullptr) found = &peer;
    if (peer.any.rows[0].failures(self()) > PeerTable::kRoundsOfInquiry) continue;
    if (peer.Shuns(self()) && !table_.MayBeWalledOff(self())) continue;
    last = next->first;
    return &peer;
  }
  return &last == &last_asked_ ? found : nullptr;
}

// A cut can be silent, and can be in one direction only, so nothing counts but the answer to a probe.
void PeerProbes::AskAnybody(const sctp::Store& store) {
  const pair::Watch& watch = context_.watch;
  const bool is_passed =
      watch.now() > unpassed_until_ || !table_.MayBeWalledOff(self()) || table_.proven_at == kLongAgo;
  const bool counts = (state_ == State::kProbing && is_passed) || state_ == State::kBarred;
  if (!counts) unanswered_.reset();
  if (!unanswered_) silent_rounds_ = 0;
  const bool is_overdue = unanswered_for() >= kPauseInInquiry + 2 * round_trip_ + context_.mate.extra_timeout();
  const bool is_cut_off = table_.anybody.Blames(self(), watch.awake());
  const bool mate_is_answered = watch.AwakeSince(table_.answered_at[Index(Other(self()))]) < kPauseIfCutOff;
  is_inquiring_ = is_overdue && (silent_rounds_ < PeerTable::kRoundsOfInquiry || (mate_is_answered && !is_cut_off));
  const bool is_brisk = is_inquiring_ || (context_.mate.alive() && context_.mate.node_status().fitness.inquiring);

  const uint64_t packets = context_.counters.packets_sent;
  packets_spent_ = std::max(packets_spent_, packets - std::min(packets, 2 * kPacketsPerProbe));
  Duration routine = packets >= packets_spent_ + kPacketsPerProbe ? 2 * kPauseInInquiry : kPauseIfIdle;
  if (is_overdue) routine = is_cut_off ? kPauseIfCutOff : kPauseIfNobodyAnswers;
  const bool is_due = watch.AwakeSince(asked_at_) >= (is_brisk ? kPauseInInquiry : routine);
  // Where silence would not count against this machine, an answer still speaks for it in a race with its mate.
  const bool calls_witnesses = context_.membership.witnesses().in_doubt();
  if (counts ? !is_due && !is_hurried_ : !(calls_witnesses && is_hurried_ && can_send())) return;
  // Rounds out of turn must not put off the verdict, however many there are.
  if (is_due || !unanswered_) asked_at_ = watch.awake();
  if (is_due && is_overdue) {
    // A machine that still gets packets may be mute, but is more likely to have been unlucky.
    const bool receives = table_.received_at > unanswered_->second + kPauseInInquiry + 2 * round_trip_;
    if (++silent_rounds_ % 3 == 1 || !receives || silent_rounds_ > kMostUnluckyRounds)
      Report({.outcome = Outcome::kSilent});
  }
  if (!unanswered_) unanswered_ = {watch.now(), watch.awake()};
  packets_spent_ = std::min(packets, packets_spent_ + kPacketsPerProbe);

  // A lone peer is asked several times, or a few lost packets in a row would pass for a cut.
  bool has_asked = false, is_sure = false;
  for (size_t left = std::exchange(is_hurried_, false) || is_brisk ? kPeersInInquiry : 1; left > 0; --left) {
    Peer* const peer = NextInTurn(store, last_asked_);
    if (peer == nullptr) break;
    const sctp::Tcb* const tcb = store.table().Find(peer->association);
    FollowRoutes(*peer, *tcb);
    for (const Way& way : peer->ways) {
      has_asked |= Send(store, tcb, *peer, way, /*full_size=*/false);
      if (peer->MayHoldAnswersTo(self(), peer->any)) Send(store, nullptr, *peer, way, /*full_size=*/false);
      if (calls_witnesses && !HasAddressOf(self(), context_.config.sctp, *tcb)) AskFromOwnAddress(*peer, way);
    }
    is_sure |= !sctp::HasCarriedNothing(*tcb);
  }
  size_t left = is_sure || !(calls_witnesses || is_brisk) ? 0 : kWitnessesKept;
  for (auto next = table_.peers.begin(); next != table_.peers.end() && left > 0; ++next, --left) {
    const Peer& peer = next->second;
    if (!calls_witnesses && !(has_asked && peer.is_required && peer.any.rows[0].IsSilentToBoth())) continue;
    for (const Way& way : peer.ways) has_asked |= Send(store, nullptr, peer, way, /*full_size=*/false);
  }
  if (!has_asked) unanswered_.reset();
}

// The answers to a floating address come through the mate, which is no witness against itself.
void PeerProbes::AskFromOwnAddress(const Peer& peer, const Way& way) {
  if (way.routes.empty() || !can_send()) return;
  sctp::Route route = way.routes.front();
  for (const IpAddress& own : context_.config.sctp.addresses[Index(self())]) {
    route.local = own;
    if (own.family() == way.remote.family()) prober_.Ask(peer, route, context_.watch.now(), /*full_size=*/false);
  }
}

void PeerProbes::Probe(const sctp::Store& store, Peer& peer) {
  const pair::Watch& watch = context_.watch;
  if (std::exchange(peer.probed_at, watch.awake()) == watch.awake()) return;  // An answer names its round by that.
  const sctp::Config& config = context_.config.sctp;
  const sctp::Tcb* const tcb = FindEstablished(store, peer.association, peer.name);
  if (FindEstablished(store, peer.probed_on, peer.name) == nullptr) {
    for (Way& way : peer.ways) way.rows[0].tally.OnAssociationChanged(watch);
    if (peer.wall == Wall::kAbsent) peer.wall = Wall::kUnknown;
    peer.from_mates_address = {};  // The peer may not know this association yet.
  }
  peer.probed_on = tcb != nullptr ? tcb->id : AssociationId{};
  if (tcb != nullptr) {
    FollowRoutes(peer, *tcb);
    peer.tested_paths = CountTestedPaths(*tcb);
    const bool is_required =
        !peer.ways.empty() && (peer.Shuns(Other(self())) || !sctp::RoutesToProbe(config, Other(self()), *tcb).empty());
    for (const Side side : kSides) {  // One that is coming back must show that it reaches each peer, however new.
      if (!peer.is_required && context_.verdict.ReachesAllPeers(side)) peer.any.rows[0].GiveTime(side, watch.awake());
    }
    peer.is_required = is_required;
  }

  // A peer that lacks our COOKIE ACK ignores heartbeats, and so does one that has forgotten the association. It must
  // not pass for dead, or it would hide a machine that has lost the way to it. But if it may have a wall, its stateless
  // answers to one machine would count against a sound mate, so those are asked for only with a reason.
  const bool is_either_blamed =
      !context_.verdict.ReachesAllPeers(Side::kA) || !context_.verdict.ReachesAllPeers(Side::kB);
  const bool may_compare = !peer.unheard || is_either_blamed || (tcb != nullptr && sctp::HasCarriedNothing(*tcb));
  const bool is_stateless =
      tcb == nullptr || peer.may_hold_answers || (may_compare && peer.any.rows[0].IsSilentToBoth());
  const auto send_round = [&](const sctp::Tcb* on, const Way& way, ProbeTally& tally) {
    if (!Send(store, on, peer, way, /*full_size=*/true)) return false;
    const bool any_size_will_do =
        &tally == &peer.from_mates_address || (peer.Shuns(self()) && context_.steering.loan().draws());
    // Without a small probe, the first rounds on a narrow path could only do worse than the mate's.
    const bool is_narrow =
        !tally.has_answered() &&
        std::max(way.rows[0].latest(Other(self())), peer.any.rows[0].latest(Other(self()))) == Outcome::kOnlySmall;
    if (tally.failures() > 0 || any_size_will_do || is_narrow) Send(store, on, peer, way, /*full_size=*/false);
    tally.OnSent(watch, context_.mate.extra_timeout());
    return true;
  };
  for (Way& way : peer.ways) {
    const bool is_listed = tcb != nullptr && send_round(tcb, way, way.rows[0].tally);
    if (is_listed) peer.any.rows[0].tally.OnSent(watch, context_.mate.extra_timeout());
    // The answer to a stateless probe could not be passed on.
    if (peer.wall == Wall::kPresent || (is_listed && !is_stateless)) continue;
    send_round(nullptr, way, way.rows[1].tally);
    if (is_stateless) peer.any.rows[1].tally.OnSent(watch, context_.mate.extra_timeout());
  }
  if (tcb == nullptr || !SeeksWall(peer)) return;
  const auto routes = sctp::RoutesToProbe(config, Other(self()), *tcb);
  send_round(tcb, {.routes = {routes.begin(), routes.end()}}, peer.from_mates_address);
}

// On the association, or without one statelessly. Returns false if the association has no such way.
bool PeerProbes::Send(const sctp::Store& store, const sctp::Tcb* tcb, const Peer& peer, const Way& way,
                      bool full_size) {
  bool has_way = false;
  for (const sctp::Route& known : way.routes) {
    const std::optional<sctp::Route> route = tcb != nullptr ? sctp::RouteLike(*tcb, known) : known;
    has_way |= route.has_value();
    if (!route || !can_send()) continue;
    const Instant now = context_.watch.now();
    tcb != nullptr ? prober_.Ask(store, *tcb, *route, now, full_size) : prober_.Ask(peer, *route, now, full_size);
  }
  return has_way;
}

void PeerProbes::OnAnswer(const sctp::Prober::Answer& answer) {
  const pair::Watch& watch = context_.watch;
  const auto found = table_.peers.find(context_.KeyOf(answer));
  if (found == table_.peers.end() || answer.asked_at > watch.now()) return;
  Peer& peer = found->second;
  pair::LossCounts news, uncounted;
  if (answer.from_mates_address && !peer.Shuns(self())) {
    const bool is_news = peer.from_mates_address.OnAnswer(watch, answer.asked_at, /*full_size=*/true, uncounted);
    // This machine is not cut off, so the silence to its own address until now may have been a wall's.
    if (is_news && peer.unheard == self() && peer.wall == Wall::kUnknown) table_.anybody.Clear(self());
    return;
  }

  if (answer.asked_at > table_.proven_at && table_.SpeaksForAll(peer)) {  // A peer may repeat an answer for ever.
    table_.proven_at = answer.asked_at;
    round_trip_ = std::min<Duration>(watch.now() - answer.asked_at, 2 * round_trip_ + kPauseInInquiry);
    ++answers_;
    if (unanswered_ && answer.asked_at >= unanswered_->first) unanswered_.reset();
    if (!answer.full_size) Report({.outcome = Outcome::kAnswered});
  }
  const size_t row = answer.stateless ? 1 : 0;
  Way* const way = peer.WayTo(answer.remote);
  const bool is_walled = peer.wall == Wall::kPresent;
  if (way != nullptr && way->rows[row].tally.OnAnswer(watch, answer.asked_at, answer.full_size, news, is_walled)) {
    way->should_work = true;
    Report(peer, *way, answer.stateless, Outcome::kAnswered);
  }
  if (answer.stateless == peer.IsMeasuredStatelessly()) Count(news, peer);
  if (peer.any.rows[row].tally.OnAnswer(watch, answer.asked_at, answer.full_size, uncounted))
    Report(peer, peer.any, answer.stateless, Outcome::kAnswered);
}

void PeerProbes::OnDirectAnswer(const sctp::Prober::Answer& answer) {
  const auto found = answer.from_mates_address ? table_.peers.find(context_.KeyOf(answer)) : table_.peers.end();
  Way* const way = found != table_.peers.end() ? found->second.WayTo(answer.remote) : nullptr;
  if (way == nullptr) return;
  const AwakeTime now = context_.watch.awake();
  if (answer.full_size) way->came_in_at = now;
  if (std::exchange(way->any_came_in_at, now) < table_.came_in_since) table_.came_in_at = now;
}

void PeerProbes::Settle(Peer& peer, Way& way) {
  const Instant excused_until = std::max(excused_until_, peer.Shuns(self()) ? unpassed_until_ : kLongAgo);
  for (const bool stateless : {true, false}) {
    const ProbeTally& direct = way.rows[1].tally;
    const bool is_held =
        !stateless && peer.MayHoldAnswersTo(self(), way) && direct.has_answered() && direct.failures() == 0;
    ProbeTally& tally = way.rows[stateless ? 1 : 0].tally;
    pair::LossCounts news;
    while (const std::optional<Outcome> outcome = tally.PollFailure(context_.watch, excused_until, news)) {
      if (is_held) continue;
      if (way.should_work) Report(peer, way, stateless, *outcome);
      is_hurried_ |= &tally == &peer.any.rows[0].tally && tally.failures() == 2;  // It may have lost them all.
    }
    if (stateless == peer.IsMeasuredStatelessly() && way.should_work && &way != &peer.any) Count(news, peer);
  }
}

// The primary has had both addresses for so long that the peer's answers to either would have reached it.
void PeerProbes::SettleWall(Peer& peer) {
  constexpr uint32_t kRoundsToShowWall = 6;
  ProbeTally& borrowed = peer.from_mates_address;
  if (!table_.SuspectsWall(peer)) return;
  for (pair::LossCounts uncounted; borrowed.PollFailure(context_.watch, excused_until_, uncounted);) continue;
  const bool is_answered = borrowed.has_answered() && borrowed.failures() == 0, is_ours = peer.unheard == self();
  const Duration held_for = context_.watch.AwakeSince(lacked_an_address_at_);
  if (is_ours ? borrowed.has_answered() && borrowed.failures() > 2 : is_answered) {
    peer.wall = Wall::kAbsent;
  } else if (is_answered == is_ours && held_for >= context_.config.pair.address_move + 150ms + 2 * round_trip_ &&
             (is_ours ? peer.any.rows[0].tally : borrowed).failures() >= kRoundsToShowWall) {
    Report({.peer = PeerTable::KeyOf(peer), .outcome = Outcome::kAnswered, .is_walled = true});
  }
}

void PeerProbes::Report(const Peer& peer, const Way& way, bool stateless, Outcome outcome) {
  const bool is_walled = peer.wall == Wall::kPresent && context_.membership.role() == pair::Role::kPrimary;
  Report({PeerTable::KeyOf(peer), PeerTable::KeyOf(way), stateless, outcome, is_walled});
}

void PeerProbes::Report(const pair::Sample& sample) {
  table_.Note(self(), sample);
  if (untold_.size() < kMostUntold) untold_.push_back(sample);
}

void PeerProbes::Count(const pair::LossCounts& news, const Peer& peer) {
  // Its answers pass the mate's port too, whose losses would hide among ours.
  if (peer.Shuns(self()) && table_.found().machines[Index(self())].may_be_walled_off == false) return;
  const bool passes_mate = peer.Shuns(self()) && context_.watch.AwakeSince(lacked_an_address_at_) < kRoundIsSettledIn;
  if (passes_mate && table_.loss.of(Other(self())) == Loss::kHeavy) return;
  // While both machines have an address, some peers answer to the wrong one. A trial of a known fault has no other
  // time. Nor has a holder whose losses make its mate borrow the address again and again. Its rounds are excused then.
  const bool was_lent = context_.watch.now() < context_.steering.loan().lent_until() + 2 * kRoundIsSettledIn;
  const bool is_contested =
      context_.watch.AwakeSince(mate_had_ours_at_) < kRoundIsSettledIn && !(was_lent && peer.Shuns(Other(self())));
  if (is_contested && context_.verdict.ReachesAllPeers(self())) return;
  // Its answers count around a loan, though its failures are excused. That must not make the mate look worse.
  if (passes_mate || context_.load.WasLateSince(context_.watch.now() - kRoundIsSettledIn))
    counts_.missed_while_late += news.missed_while_late;
  counts_.answered += news.answered;
  counts_.scattered += news.scattered;
  if (news.answered > 0 && std::exchange(last_voter_to_answer_, peer.voter) != peer.voter && counts_.answered > 1)
    several_answered_at_ = context_.watch.awake();
  if (news.scattered == 0) return;
  const bool is_only_peer = context_.watch.AwakeSince(several_answered_at_) >= kOnlyPeerAfter;
  if (std::exchange(last_voter_to_lose_, peer.voter) != peer.voter || is_only_peer)
    counts_.widespread += news.scattered;
}

}  // namespace hitless::health
