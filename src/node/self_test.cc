#include "node/self_test.h"

#include <fmt/core.h>

#include "pair/earlier_mate.h"
#include "sctp/types/addresses.h"
#include "wire/packet.h"

namespace hitless::node {

using pair::Check;

void SelfTest::OnPacket(const sctp::Store& store, const sctp::Datagram& datagram) {
  prober_.NoteCaller(datagram);
  const std::optional<sctp::Prober::Answer> answer = prober_.Answered(store, datagram);
  if (!answer) return;
  if (!answer->full_size || answer->stateless) {
    context_.reachability.OnAnswer(answer->asked_at);
    counts_.is_stateless = answer->stateless;
  }
  routes_.OnAnswer(*answer);
}

// Each may be the only one that tells of some rounds.
void SelfTest::OnHeartbeat() {
  const pair::NodeStatus& mate = context_.mate.node_status();
  if (!paired_as_ || mate.role < pair::Role::kStandby) return;
  context_.peer_checks.Read(Other(self()), mate.fitness,
                            context_.MateIsCurrent() ? mate.probes : pair::CountsOfEarlierMate(mate));
}

// A peer stays on a way that drops its large packets for as long as small DATA gets through, and returns to it when a
// heartbeat does. So the way plays dead. To DATA it does so only until a peer with short timers has left: one with RFC
// 9260's would take a minute, and may send nothing large at all.
bool SelfTest::DrivesAway(const sctp::Store& store, const sctp::Datagram& datagram) const {
  constexpr Duration kDeadToData = 1300ms;  // three timeouts of 400 ms
  const pair::Verdict& verdict = context_.verdict;
  if (!context_.steering.is_plain() || verdict.ReachesAllPeers(self()) || !verdict.ReachesAllPeers(Other(self())))
    return false;
  const sctp::Tcb* const tcb = sctp::AddresseeOf(store, datagram);
  if (!tcb || !tcb->steering.HasReached(Other(context_.config.pair.side))) return false;
  const std::optional<AwakeTime> since = routes_.NarrowSince(*tcb, datagram.route);
  const auto packet = since ? wire::Packet::Parse(datagram.packet) : std::nullopt;
  if (!packet) return false;
  if (packet->chunks.Find(wire::ChunkType::kData)) return context_.watch.AwakeSince(*since) < kDeadToData;
  const wire::ChunkType first = packet->chunks.front().type();
  return packet->chunks.has_just_one() &&
         (first == wire::ChunkType::kHeartbeat || first == wire::ChunkType::kHeartbeatAck);
}

void SelfTest::Step(const sctp::Store& store, bool reads_packets, bool reads_requests) {
  reads_packets_ = reads_packets;
  reads_requests_ = reads_packets && reads_requests;
  const bool has_established = prober_.Survey(store);
  if (!std::exchange(has_established_, has_established) && has_established) context_.reachability.ProbeNow();
  FollowRecord();
  CallWitnesses();
  const bool diverted = IsDiverted();
  if (std::exchange(was_diverted_, diverted) && !diverted) context_.reachability.ProbeNow();
  if (tests_peers()) TestPeers(store);
  if (!tests_peers() || diverted) context_.reachability.Suspend();
  if (paired_as_) routes_.Step(store, CanProbe(), /*is_excused=*/!tests_peers() || diverted);
  TestApplications();
  needs_.Step(store.table());
  disk_.Step(store.inbound_bytes() + store.outbound_bytes());
  const auto is_missed_by_all = [&](Side side) {
    return context_.verdict.of(side)[Check::kPeers].is_flaw() || context_.verdict.Fails(side, Check::kLoss);
  };
  confirmations_.Step(store, !IsPaired() || !context_.mate.alive() || std::ranges::any_of(kSides, is_missed_by_all));
  Publish();
}

void SelfTest::CallWitnesses() {
  const Instant called_at = context_.membership.witnesses().called_at();
  if (std::exchange(witnesses_called_at_, called_at) == called_at) return;
  context_.reachability.ProbeNow();
  server_.AskAll(context_.watch.now());
}

bool SelfTest::IsPaired() const {
  const std::optional<pair::Record>& record = context_.arbiter.record();
  const pair::Role role = context_.membership.role();
  return record && record->standby && (role == pair::Role::kPrimary || role == pair::Role::kStandby);
}

// A node that has just become standby must prove itself. One that has only swapped roles keeps its good results.
void SelfTest::FollowRecord() {
  const auto role = IsPaired() ? std::optional(context_.membership.role()) : std::nullopt;
  const auto former = std::exchange(paired_as_, role);
  if (role == former) return;
  paired_at_ = context_.watch.now();
  if (role == pair::Role::kStandby) giving_way_.OnGaveWay();
  context_.reachability.Retest();
  if (former || !role) return;
  routes_.OnPaired();
  context_.peer_checks.OnPaired();
  if (role == pair::Role::kStandby) context_.reachability.Forget();
  audiences_[Index(role == pair::Role::kStandby ? self() : Other(self()))].Distrust();
}

bool SelfTest::CanProbe() const {
  return context_.steering.Holds(context_.config.pair.side) && context_.membership.fence() > context_.watch.now();
}

// The answers to our probes go to the mate, so their absence means nothing. If BFD is down, the fault is ours after
// all.
bool SelfTest::IsDiverted() const {
  return context_.mate.alive() && context_.mate.node_status().fitness.diverts && !host_.bfd;
}

void SelfTest::TestPeers(const sctp::Store& store) {
  pair::ReachabilityProbe& reachability = context_.reachability;
  const pair::NodeStatus& mate = context_.mate.node_status();
  const bool can_probe = CanProbe();
  // A primary whose lease has lapsed is waiting for its standby, which says nothing about the peers.
  // Nor does the time for which a former primary keeps quiet.
  const bool keeps_quiet = context_.membership.keeps_quiet() && has_established_;
  if (!can_probe && (paired_as_ == pair::Role::kPrimary || keeps_quiet)) return reachability.Suspend();

  const uint64_t packets_sent = context_.counters.sctp.packets_sent;
  reachability.OnTraffic(packets_sent - std::exchange(packets_sent_, packets_sent));
  if (!std::exchange(could_probe_, can_probe) && can_probe) reachability.ProbeNow();
  // With adoption, the primary must find out which of the two has lost the segment.
  if (std::exchange(mate_heard_segment_, mate.hears_segment) && !mate.hears_segment) reachability.ProbeNow();
  if (context_.steering.shadows()) reachability.CompareShadows(mate.fitness);

  const bool is_explained = context_.verdict.Fails(self(), Check::kLoss) || MayBeShutOut(self());
  const bool is_cut_off = context_.verdict.Fails(self(), Check::kPeers) ||
                          (is_explained && context_.peer_checks.of(self()).reach == pair::Reach::kCutOff);
  const size_t peers = reachability.Poll(mate_fitness(), context_.mate.extra_timeout(), is_cut_off);
  if (peers == 0) return;
  // A filter may pass only stateless probes. The two machines can be compared only if they send the same kind.
  if (reachability.long_overdue() && mate.probes.is_stateless) prober_.ForgetAnswers();
  const bool insist = context_.membership.witnesses().in_doubt() || reachability.long_overdue();
  const std::span<const sctp::Datagram> probes = prober_.Ask(store, peers, context_.watch.now(), insist);
  if (probes.empty()) return reachability.OnNobodyToAsk();
  if (!can_probe) return;  // They count as unanswered.
  // A lone peer is asked several times, or a few lost packets in a row would pass for a cut.
  const size_t packets = std::max(peers, probes.size());
  for (size_t sent = 0; sent < packets; ++sent) context_.environment.SendPacket(probes[sent % probes.size()]);
  context_.counters.probes_sent += packets;
}

// While input lies unread, an application's silence means nothing.
void SelfTest::TestApplications() {
  const pair::ApplicationSet heard =
      server_.HeardSince(context_.watch.now() - context_.config.pair.application_silence());
  fitness_.applications = tests_applications() ? heard : heard | fitness_.applications;
  const auto mates = context_.mate.alive() ? std::optional(mate_fitness().applications) : std::nullopt;
  audiences_[Index(self())].Step(fitness_.applications, mates);
  if (mates) audiences_[Index(Other(self()))].Step(*mates, fitness_.applications);
}

pair::Testimony SelfTest::testimony() const {
  const pair::ReachabilityProbe& reachability = context_.reachability;
  const bool holds_address = context_.steering.Holds(context_.config.pair.side);
  const bool asks_peers = tests_peers() && holds_address && prober_.knows_a_peer();
  return {.peers_answer_in = asks_peers ? reachability.round_trip() : Duration::max(),
          .peers_proven_at = reachability.proven_at(),
          .knows_no_peer = !prober_.knows_a_peer() && context_.mate.node_status().fitness.answers > 0,
          .holds_address = holds_address,
          .can_probe = CanProbe(),
          .reads_applications = tests_applications(),
          .application_proven_at = server_.proven_at()};
}

void SelfTest::Publish() {
  fitness_.digests = context_.config.digests;
  fitness_.lacks_disk = disk_.fails();
  fitness_.unknown_addresses = needs_.unknown_addresses();
  fitness_.awaits_confirmations = confirmations_.are_awaited();
  fitness_.diverts = host_.diverts;
  context_.reachability.FillIn(fitness_, counts_);
  if (!paired_as_) return counts_.rounds.clear();
  context_.peer_checks.Read(self(), fitness_, counts_);
  // Any change costs a heartbeat, so the counts change only as often as the checks step.
  if (!context_.peer_checks.Step(routes_.counts(), routes_.knows_all_peers())) return;
  counts_.rounds = context_.peer_checks.latest_rounds();
  counts_.loss = routes_.counts();
}

void SelfTest::FillIn(pair::NodeStatus& status) const {
  status.fitness = fitness_;
  status.probes = counts_;
}

// By peers that take only the other machine's address: see RouteMonitor::IsComparable. A primary that was not handed
// its role gives way for that all the same, since it may be broken and the other machine is known to be answered.
bool SelfTest::MayBeShutOut(Side side) const {
  const bool is_primary = (side == self()) == (paired_as_ == pair::Role::kPrimary);
  const pair::Reason reason = context_.membership.term().reason;
  return context_.peer_checks.cannot_compare() &&
         (!is_primary || reason == pair::Reason::kSwitchover || reason == pair::Reason::kGaveWay);
}

pair::PeerReach SelfTest::ReachOf(Side side) const {
  const pair::NodeStatus& mate = context_.mate.node_status();
  // The mate may not have heard of its admission.
  if (!paired_as_ || (side != self() && mate.role < pair::Role::kStandby)) return {};
  if (side != self() && !context_.MateIsCurrent()) return pair::ReachOfEarlierMate(mate);
  pair::PeerReach found = context_.peer_checks.of(side);
  if (found.reach == pair::Reach::kCutOff && MayBeShutOut(side)) found.reach = pair::Reach::kUntested;
  return found;
}

pair::Steering::Probed SelfTest::probed() const {
  const pair::Verdict& verdict = context_.verdict;
  const pair::PeerReach ours = ReachOf(self());
  // A primary that does not probe has no reason to doubt itself. Loss can be compared only once the mate has its
  // address.
  return {.hears_peers = !tests_peers() || context_.reachability.just_answered(),
          .unanswered = context_.reachability.unanswered_for(),
          .has_flaw = ours.misses_peers || ours.half_works || ours.loses_some ||
                      verdict.Fails(self(), Check::kApplication) || context_.peer_checks.loss().LosesMuch(self()),
          .does_better = context_.peer_checks.does_better() || !context_.MateIsCurrent(),
          .mate = ReachOf(Other(self()))};
}

pair::Fitness SelfTest::mate_fitness() const {
  return context_.mate.alive() ? context_.mate.node_status().fitness : pair::Fitness{};
}

void SelfTest::Measure(pair::Findings& findings) const {
  constexpr Duration kBetweenLooksAtRules = 1s;
  findings.Note(Check::kFence, !host_.fence, 0s, kBetweenLooksAtRules);
  findings.Note(Check::kAddress, !needs_.unknown_address() && !(needs_.bare_ip() && host_.socket));
  findings.Note(Check::kBfd, !host_.bfd);
  if (host_.route) return findings.Note(Check::kRoute, false, context_.watch.now() - host_.route_proven_at);
  if (host_.between_route_trials == 0s) return;
  constexpr Duration kLongestRouteTrial = 3s;
  const Duration age = context_.watch.now() - host_.route_proven_at,
                 lasts = host_.between_route_trials + kLongestRouteTrial;
  const bool is_fresh = age <= lasts && host_.route_proven_at >= route_doubted_at_;
  // While no trial can be made the pair is unprotected anyway, and this must not forbid stopping the machine at fault.
  const pair::Result otherwise = MayTryRoute() ? pair::Result::kUntested : pair::Result::kNothingToTest;
  findings.Set(Check::kRoute, {is_fresh ? pair::Result::kPassed : otherwise, age, lasts});
}

// A trial draws the mate's traffic, so both machines must reach the peers.
bool SelfTest::MayTryRoute() const {
  const pair::Verdict& verdict = context_.verdict;
  return verdict.in_sync() && std::ranges::all_of(kSides, [&](Side side) {
           return verdict.ReachesAllPeers(side) && !verdict.Fails(side, Check::kBfd);
         });
}

// A router says nothing when its filters change.
bool SelfTest::WantsRouteTrial() const {
  const Instant due_if_before = std::max(context_.watch.now() - host_.between_route_trials, route_doubted_at_);
  return host_.between_route_trials > 0s && !host_.route && host_.route_proven_at < due_if_before && MayTryRoute();
}

void SelfTest::Compare(std::array<pair::Findings, 2>& findings) const {
  for (const Side side : kSides) {
    context_.peer_checks.NoteFindings(side, ReachOf(side), findings[Index(side)]);
    findings[Index(side)].Note(Check::kApplication, !audiences_[Index(side)].misses_application(), 0s,
                               context_.config.pair.application_silence() + pair::Audience::kTimeToConnect);
  }
  const bool is_primary = context_.membership.role() == pair::Role::kPrimary;
  const Side standbys = is_primary ? Other(self()) : self();
  const pair::Fitness& mates = context_.mate.node_status().fitness;
  const pair::Fitness &primary = is_primary ? fitness_ : mates, &standby = is_primary ? mates : fitness_;
  pair::Findings &of_primary = findings[Index(Other(standbys))], &of_standby = findings[Index(standbys)];
  pair::CompareSettings(primary, standby, of_primary, of_standby);
  // Either node may have seen a silence that the other has not. A flaw towards the peers says all that there is to say.
  const auto has_flaw = [](const pair::Findings& machine) {
    return std::ranges::any_of(machine.list(), &pair::Finding::is_flaw);
  };
  if (std::ranges::none_of(findings, has_flaw))
    of_standby.Note(Check::kUnconfirmed, !primary.awaits_confirmations && !standby.awaits_confirmations);
}

// The engine tests an idle path only every `heartbeat_interval`.
void SelfTest::Amend(std::span<sctp::AssociationStatus> associations) const {
  if (!IsPaired()) return;
  constexpr int kRoundsToFail = 4;
  const pair::PeerChecks& checks = context_.peer_checks;
  for (const Side side : kSides) {
    // One whose address is held down for the sake of some peers is cut off from the others only for that.
    const pair::PeerReach reach = ReachOf(side);
    const bool misses_all = reach.reach == pair::Reach::kCutOff && !reach.misses_peers;
    const bool is_ours_to_test = side == self() || !context_.steering.Holds(side) || context_.steering.shadows();
    for (sctp::AssociationStatus& association : associations) {
      if (misses_all ||
          checks.Find(pair::Subject::OfPeer(association.peer.origin)).Blames(side, context_.watch.awake()))
        association.reaches[Index(side)] = false;
      for (sctp::PathStatus& path : association.paths) {
        const pair::Comparison& way = checks.Find(pair::Subject::OfAddress(path.address));
        const bool is_silent = way.latest(side) == pair::Outcome::kSilent && way.failures(side) >= kRoundsToFail;
        if (is_silent && is_ours_to_test && path.side == side && path.state == sctp::PathState::kActive)
          path.state = sctp::PathState::kPotentiallyFailed;
      }
    }
  }
}

bool SelfTest::GivesWay() {
  const bool is_due = paired_as_ == pair::Role::kPrimary && context_.mate.alive() &&
                      giving_way_.IsDue(context_.verdict, context_.steering.both_adopt(), fitness_.applications,
                                        mate_fitness().applications & ~fitness_.applications);
  if (!std::exchange(gave_way_, is_due) && is_due) {
    context_.environment.Write(Severity::kAlarm, "giving_way",
                               fmt::format("Asking the standby to swap roles: {}.", context_.verdict.DescribeFlaws()));
  }
  return is_due;
}

}  // namespace hitless::node
