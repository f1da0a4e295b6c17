#include "node/self_test.h"

#include <fmt/core.h>

#include "sctp/types/addresses.h"
#include "wire/packet.h"

namespace hitless::node {

using pair::Check;

void SelfTest::OnPacket(const sctp::Store& store, const sctp::Datagram& datagram) {
  prober_.NoteCaller(datagram);
  const std::optional<sctp::Prober::Answer> answer = prober_.Answered(store, datagram);
  if (!answer) return;
  if (!answer->full_size || answer->stateless) context_.reachability.OnAnswer(answer->asked_at);
  routes_.OnAnswer(*answer);
}

// A peer stays on a way that drops its large packets for as long as small DATA gets through, and returns to it when a
// heartbeat does. So the way plays dead. To DATA it does so only until a peer with short timers has left: one with RFC
// 9260's would take a minute, and may send nothing large at all.
bool SelfTest::DrivesAway(const sctp::Store& store, const sctp::Datagram& datagram) const {
  constexpr Duration kDeadToData = 1300ms;  // three timeouts of 400 ms
  if (!context_.coverage.misses_peers || !context_.steering.is_plain() || !IsPaired()) return false;
  if (!context_.mate.alive() || !mate_fitness().reaches_all_peers()) return false;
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
  if (has_established) had_established_at_ = context_.watch.awake();
  FollowRecord();
  CallWitnesses();
  const bool diverted = IsDiverted();
  if (std::exchange(was_diverted_, diverted) && !diverted) context_.reachability.ProbeNow();
  if (tests_peers()) TestPeers(store);
  const bool judges_peers = tests_peers() && !diverted;
  if (!judges_peers) context_.reachability.Suspend();
  judges_peers&& CanProbe() ? routes_.Step(store, mate_fitness().coverage) : routes_.Suspend(mate_fitness().coverage);
  TestApplications();
  needs_.Step(store.table());
  disk_.Step(store.inbound_bytes() + store.outbound_bytes());
  const auto is_missed_by_all = [&](Side side) {
    return context_.verdict.of(side)[Check::kPeers].is_flaw() || context_.verdict.Fails(side, Check::kLoss);
  };
  confirmations_.Step(store, !IsPaired() || !context_.mate.alive() || std::ranges::any_of(kSides, is_missed_by_all));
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
  context_.reachability.Retest(/*stepped_down=*/former && role == pair::Role::kStandby);
  if (!role) routes_.OnParted();
  if (!former) routes_.OnPaired();
  if (former || role != pair::Role::kStandby) return;
  context_.reachability.Forget();
  audience_.Distrust();
  routes_.Distrust();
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

  const size_t peers = reachability.Poll(mate_fitness(), context_.mate.extra_timeout());
  if (peers == 0) return;
  const bool insist = context_.membership.witnesses().in_doubt() || reachability.long_overdue();
  const std::span<const sctp::Datagram> probes = prober_.Ask(store, peers, context_.watch.now(), insist);
  if (probes.empty()) return reachability.OnNobodyToAsk(context_.watch.AwakeSince(had_established_at_));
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
  const auto mates = context_.mate.alive() ? std::optional(mate_fitness().applications) : std::nullopt;
  audience_.Step(tests_applications() ? heard : heard | audience_.heard(), mates);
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

pair::Fitness SelfTest::fitness() const {
  pair::Fitness fitness{.applications = audience_.heard(),
                        .misses_application = audience_.misses_application(),
                        .digests = context_.config.digests,
                        .coverage = context_.coverage,
                        .equipment = {.lacks_disk = disk_.fails(),
                                      .lacks_proof = routes_.lacks_proof(),
                                      .unknown_addresses = needs_.unknown_addresses()}};
  // Neither role's quiet time begins later than that. A peer that stays on probation beyond it holds up only itself.
  fitness.keeps_quiet = needs_.probation() && context_.watch.now() < paired_at_ + sctp::kLongestPacketLife;
  fitness.awaits_confirmations = confirmations_.are_awaited();
  fitness.diverts = host_.diverts;
  context_.reachability.FillIn(fitness);
  return fitness;
}

pair::Fitness SelfTest::mate_fitness() const {
  return context_.mate.alive() ? context_.mate.node_status().fitness : pair::Fitness{};
}

void SelfTest::Measure(pair::Findings& findings) const {
  constexpr Duration kBetweenLooksAtRules = 1s;
  findings.Note(Check::kFence, !host_.fence, 0s, kBetweenLooksAtRules);
  findings.Note(Check::kAddress, !needs_.unknown_address() && !(needs_.bare_ip() && host_.socket));
  findings.Note(Check::kBfd, !host_.bfd);
  findings.Note(Check::kRoute, !host_.route);
}

void SelfTest::Compare(std::array<pair::Findings, 2>& findings) const {
  const pair::NodeStatus& mate = context_.mate.node_status();
  const bool is_primary = context_.membership.role() == pair::Role::kPrimary;
  const Side standbys = is_primary ? Other(context_.config.pair.side) : context_.config.pair.side;
  pair::Fitness primary = fitness(), standby = mate.fitness;
  if (!is_primary) std::swap(primary, standby);
  if (mate.role == pair::Role::kCatchingUp)
    standby.reach = pair::Reach::kUntested;  // It has not heard of its admission.
  pair::Findings &of_primary = findings[Index(Other(standbys))], &of_standby = findings[Index(standbys)];
  pair::NoteReach(primary, /*is_standby=*/false, of_primary);
  pair::NoteReach(standby, /*is_standby=*/true, of_standby);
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
  for (const Side side : kSides) {
    const pair::Fitness found = side == context_.config.pair.side ? fitness() : mate_fitness();
    // One whose address is held down for the sake of some peers is cut off from the others only for that.
    const bool misses_all = found.reach == pair::Reach::kCutOff && !found.coverage.misses_peers;
    for (sctp::AssociationStatus& association : associations) {
      const pair::Comparison peer(pair::Comparison::Subject::kPeer, association.peer.origin);
      if (misses_all || (found.coverage.misses_peers && peer.fails_on(found.coverage)))
        association.reaches[Index(side)] = false;
    }
  }
}

bool SelfTest::GivesWay() {
  const bool is_due =
      paired_as_ == pair::Role::kPrimary && context_.mate.alive() &&
      giving_way_.IsDue(context_.verdict, context_.steering.both_adopt(), audience_.heard(), audience_.missed());
  if (!std::exchange(gave_way_, is_due) && is_due) {
    context_.environment.Write(Severity::kAlarm, "giving_way",
                               fmt::format("Asking the standby to swap roles: {}.", context_.verdict.DescribeFlaws()));
  }
  return is_due;
}

}  // namespace hitless::node
