#include "health/self_test.h"

#include "sctp/types/addresses.h"
#include "wire/packet.h"

namespace hitless::health {
namespace {

constexpr Duration kFewRounds = 100ms;  // of small probes that are overdue

}  // namespace

bool SelfTest::Takes(const sctp::Store& store, const sctp::Datagram& datagram) {
  using enum sctp::Prober::Answer::Kind;
  probes_.NoteCaller(datagram);
  const std::optional<sctp::Prober::Answer> answer = prober_.Answered(store, datagram);
  // A machine that has both addresses gets its own packets to the mate.
  if (answer && answer->came_from_mate && sctp::SideOf(context_.config.sctp, datagram.route.remote) == self())
    return true;
  if (answer && answer->kind == kOurs) probes_.OnAnswer(*answer);
  if (answer && answer->kind == kOurs) adoption_.OnAnswer(*answer, /*is_direct=*/!answer->came_from_mate);
  if (answer && answer->kind == kOurs) own_route_.OnDirectAnswer(datagram.route.local);
  if (answer && answer->kind == kPortProbe) port_.OnProbe(datagram, answer->full_size);
  if (answer && answer->came_from_mate) return true;
  if (answer && answer->kind == kOurs) probes_.OnDirectAnswer(*answer);
  if (answer && answer->kind == kOurs) holder_.OnDirectAnswer(*answer);
  if (answer && answer->kind == kMates && !context_.steering.Holds(Other(self()))) {
    prober_.PassToMate(datagram, context_.config.digests.udp_port);
    relay_(datagram);
  }
  return DrivesAway(store, datagram);
}

// An answer that comes over the link has not passed our port. So it counts only while other peers test that, or trials
// of the way in where the mate cannot, or if it is a router with a sound way to us that has chosen the mate.
void SelfTest::OnRelayed(const sctp::Store& store, const sctp::Datagram& datagram) {
  if (wire::SeemsToBeginWith(wire::ChunkType::kAbort, datagram.packet)) ++relayed_aborts_;
  const auto answer = prober_.Answered(store, datagram);
  if (!answer || answer->kind != sctp::Prober::Answer::Kind::kOurs) return;
  adoption_.OnAnswer(*answer, /*is_direct=*/false);
  const bool is_tried = MayBorrowAddress(context_) && !port_.was_ever_reached();
  const bool is_port_tested = is_tried || context_.peers.found().machines[Index(self())].is_answered;
  if ((answer->from_mates_address && is_port_tested) || has_sound_routers()) probes_.OnAnswer(*answer);
  if (!answer->from_mates_address) own_route_.OnRelayedAnswer(datagram.route.local);
}

bool SelfTest::may_drive_away() const {
  const Verdict& verdict = context_.verdict;
  return context_.steering.is_plain() && !verdict.ReachesAllPeers(self()) && verdict.ReachesAllPeers(Other(self()));
}

// A peer stays on a way that drops its large packets for as long as small DATA gets through, and returns to it when a
// heartbeat does. So the way plays dead. To DATA it does so only until a peer with short timers has left: one with RFC
// 9260's would take a minute, and may send nothing large at all.
bool SelfTest::DrivesAway(const sctp::Store& store, const sctp::Datagram& datagram) const {
  constexpr Duration kDeadToData = 1300ms;  // three timeouts of 400 ms
  if (!may_drive_away()) return false;
  const sctp::Tcb* const tcb = sctp::AddresseeOf(store, datagram);
  if (!tcb || !tcb->steering.HasReached(Other(context_.config.pair.side))) return false;
  std::optional<AwakeTime> since;
  for (const PeerTable::Way& way : context_.PeerOf(*tcb).ways) {
    const bool is_probed = std::ranges::count(way.routes, datagram.route.local, &sctp::Route::local) > 0;
    if (way.remote == datagram.route.remote && is_probed) since = way.narrow_since;
  }
  const auto packet = since ? wire::Packet::Parse(datagram.packet) : std::nullopt;
  if (!packet) return false;
  if (packet->chunks.Find(wire::ChunkType::kData)) return context_.watch.AwakeSince(*since) < kDeadToData;
  const wire::ChunkType first = packet->chunks.front().type();
  return packet->chunks.has_just_one() &&
         (first == wire::ChunkType::kHeartbeat || first == wire::ChunkType::kHeartbeatAck);
}

void SelfTest::Step(const sctp::Store& store, const mailbox::Store& mailboxes, bool reads_packets,
                    bool reads_requests) {
  reads_packets_ = reads_packets;
  reads_requests_ = reads_packets && reads_requests;
  FollowRecord();
  const pair::NodeStatus& mate = context_.mate.node_status();
  const Instant called_at = context_.membership.witnesses().called_at();
  if (std::exchange(witnesses_called_at_, called_at) != called_at) {
    probes_.AskNow();
    server_.AskAll(context_.watch.now());
  }
  // With adoption, the primary must find out which of the two has lost the segment.
  if (std::exchange(mate_heard_segment_, mate.hears_segment) && !mate.hears_segment) probes_.AskNow();
  // A primary does not probe the segment, and may have lost it by the time that it has given way.
  if (mate.hears_segment || mate.role == pair::Role::kPrimary) mate_heard_segment_at_ = context_.watch.awake();
  const PeerProbes::State state = StateOfProbes();
  probes_.Step(store, state);
  const bool is_testing = state == PeerProbes::State::kProbing && !host_.steers_late;
  way_in_.Step(is_testing && context_.verdict.ReachesAllPeers(self()), probes_.round_trip());
  holder_.Step(store, is_testing && context_.verdict.ReachesAllPeers(self()), probes_.round_trip());
  if (holder_.blames_mate()) context_.peers.loss.BlameHolder(Other(self()));
  if (paired_as_ && mate_fitness().blames_holder) context_.peers.loss.BlameHolder(self());
  adoption_.Step(store, is_testing && !host_.diverts && MayTryRoute(), probes_.round_trip());
  if (!context_.peers.MayBeWalledOff(self())) unwalled_at_ = context_.watch.awake();
  if (probed().borrows) borrowed_at_ = context_.watch.awake();
  const bool mate_can_probe = mate.speaks && mate.holds_own_address;
  port_.Step(store, prober_,
             state == PeerProbes::State::kProbing && mate_can_probe && !mate.holds_mate_address && !host_.diverts &&
                 !context_.steering.Holds(Other(self())));
  applications_.Step(mailboxes, tests_applications());
  giving_way_.NoteRepairs(context_.verdict, applications_.heard_by_standby_alone(), PrimaryDoesBetter());
  needs_.Step(store.table());
  const auto is_missed_by_all = [&](Side side) {
    return context_.verdict.of(side)[Check::kPeers].is_flaw() || context_.verdict.Fails(side, Check::kLoss);
  };
  confirmations_.Step(store, !IsPaired() || !context_.mate.alive() || std::ranges::any_of(kSides, is_missed_by_all));

  fitness_.applications = applications_.heard();
  fitness_.digests = context_.config.digests;
  fitness_.unknown_addresses = needs_.unknown_addresses();
  fitness_.awaits_confirmations = confirmations_.are_awaited();
  fitness_.blames_holder = holder_.blames_mate();
  fitness_.diverts = host_.diverts;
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
  if (role == pair::Role::kStandby) giving_way_.OnGaveWay();
  probes_.AskNow();
  if (former || !role) return;
  applications_.Distrust(role == pair::Role::kStandby ? self() : Other(self()));
}

bool SelfTest::PrimaryDoesBetter() const {
  const PeerTable& table = context_.peers;
  if (context_.membership.primary()) return table.found().does_better;
  return std::ranges::any_of(table.found().broken_ways,
                             [&](const auto& way) { return !table.IsSilent(Other(self()), way.second); });
}

bool SelfTest::CanProbe() const {
  return context_.steering.Holds(context_.config.pair.side) && context_.membership.fence() > context_.watch.now();
}

PeerProbes::State SelfTest::StateOfProbes() const {
  using enum PeerProbes::State;
  if (!paired_as_) return kUnpaired;
  // While the mate tries its route, the answers to our probes go there. If BFD is down, the fault is ours after all.
  const bool is_excused = !tests_peers() || (mate_fitness().diverts && !host_.bfd) || way_in_.MateDiverts();
  if (CanProbe()) return is_excused ? kExcused : kProbing;
  // A primary whose lease has lapsed is waiting for its standby, and a former primary keeps quiet for a moment.
  return is_excused || paired_as_ == pair::Role::kPrimary || context_.membership.keeps_quiet() ? kWaiting : kBarred;
}

pair::Testimony SelfTest::testimony() const {
  const bool holds_address = context_.steering.Holds(self()), knows_a_peer = !context_.peers.peers.empty();
  return {.peers_answer_in = tests_peers() && holds_address && knows_a_peer ? probes_.round_trip() : Duration::max(),
          .peers_proven_at = context_.peers.proven_at,
          .knows_no_peer = !knows_a_peer && context_.mate.node_status().fitness.answers > 0,
          .holds_address = holds_address,
          .can_probe = CanProbe(),
          .reads_applications = tests_applications(),
          .application_proven_at = server_.proven_at()};
}

void SelfTest::FillIn(pair::NodeStatus& status, bool is_primary) {
  status.fitness = fitness_;
  probes_.FillIn(status);
  if (is_primary) {
    status.verdict = context_.verdict.judgement();
    status.exposed_associations = context_.verdict.exposed_associations();
  } else {
    status.findings = findings_;
  }
  status.gives_way = GivesWay();
}

pair::PeerReach SelfTest::ReachOf(Side side) const {
  const pair::NodeStatus& mate = context_.mate.node_status();
  // The mate may not have heard of its admission.
  if (!paired_as_ || (side != self() && mate.role < pair::Role::kStandby)) return {};
  // Silence is no proof against a machine whose address we have just borrowed, or that every peer may have a wall
  // against. A primary that was not handed its role has only a moment to show that, since the other is answered.
  const pair::Reason reason = context_.membership.term().reason;
  const bool may_be_shut_out = (side == self()) != (paired_as_ == pair::Role::kPrimary) ||
                               reason == pair::Reason::kSwitchover || reason == pair::Reason::kGaveWay ||
                               context_.peers.found().suspects_wall ||
                               context_.peers.anybody.failures(side) < PeerTable::kRoundsOfInquiry;
  const bool is_excused = (may_be_shut_out && context_.peers.MayBeWalledOff(side)) || HasLentAddress(side);
  pair::PeerReach found = context_.peers.of(side);
  found.failed_paths = context_.counters.path_failures + relayed_aborts_;  // The path may have failed long ago.
  // Behind such walls the standby has no answers to compare ours with. But it no longer finds us on the segment.
  if (side == self() && paired_as_ == pair::Role::kPrimary && context_.peers.MayBeWalledOff(Other(side)) &&
      !mate.hears_segment && context_.steering.adopting() &&
      probes_.unanswered_for() >= kFewRounds + 2 * probes_.round_trip())
    found.reach = pair::Reach::kCutOff;
  if (found.reach == pair::Reach::kCutOff && is_excused) found.reach = pair::Reach::kUntested;
  return found;
}

pair::Steering::Probed SelfTest::probed() const {
  const PeerTable& table = context_.peers;
  const pair::PeerReach ours = ReachOf(self());
  // Loss can be compared only once the mate has its address.
  const bool has_flaw = ours.misses_peers || ours.half_works || ours.loses_some ||
                        context_.verdict.Fails(self(), Check::kApplication) || table.loss.LosesMuch(self());
  // A primary that does not probe has no reason to doubt itself. Nor has one whose answers must all come through a mate
  // that gets none. Those peers have been heard at the mate's address, so only its silence since then counts. If they
  // came there after the mate had lost us from the segment, that loss is ours.
  const bool relies_on_mate = unwalled_at_ <= mate_heard_segment_at_ &&
                              context_.watch.AwakeSince(unwalled_at_) >= kFewRounds + 2 * probes_.round_trip();
  const bool is_sure = !tests_peers() || (relies_on_mate && table.anybody.failures(Other(self())) > 4);
  return {.hears_peers = is_sure || context_.watch.AwakeSince(table.answered_at[Index(self())]) < 30ms,
          .unanswered = is_sure ? 0s : probes_.unanswered_for(),
          .has_flaw = has_flaw,
          .does_better = table.found().does_better,
          .borrows = table.found().suspects_wall && !has_flaw && tests_peers(),
          .mate_listens_elsewhere = MateListensElsewhere(),
          .mate = ReachOf(Other(self())),
          .wants_loan = way_in_.wants_loan() || adoption_.wants_loan() || holder_.wants_loan(),
          .host_is_late = host_.steers_late,
          .awaits_hook = host_.awaits_hook};
}

bool SelfTest::MateListensElsewhere() const {
  const pair::Fitness& mates = context_.mate.node_status().fitness;
  const bool has_other_port = mates.digests.udp_port != 0 && mates.digests.udp_port != context_.config.digests.udp_port;
  return has_other_port || (mates.unknown_addresses & ~needs_.unknown_addresses()) != 0;
}

pair::Fitness SelfTest::mate_fitness() const {
  return context_.mate.alive() ? context_.mate.node_status().fitness : pair::Fitness{};
}

// A trial draws the mate's traffic, so both machines must reach the peers.
bool SelfTest::MayTryRoute() const {
  const Verdict& verdict = context_.verdict;
  return verdict.in_sync() && std::ranges::all_of(kSides, [&](Side side) {
           return verdict.ReachesAllPeers(side) && !verdict.Fails(side, Check::kBfd);
         });
}

// A router says nothing when its filters change.
bool SelfTest::WantsRouteTrial() const {
  const Instant due_if_before = std::max(context_.watch.now() - host_.between_route_trials, route_doubted_at_);
  return host_.between_route_trials > 0s && !host_.route && host_.route_proven_at < due_if_before && MayTryRoute();
}

bool SelfTest::HasLentAddress(Side side) const {
  return side != self() &&
         context_.watch.AwakeSince(borrowed_at_) < context_.config.pair.address_move + pair::kAddressMove;
}

}  // namespace hitless::health
