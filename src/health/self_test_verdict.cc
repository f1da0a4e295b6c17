// How the primary makes the pair's verdict of both machines' findings.

#include <fmt/core.h>

#include "health/self_test.h"
#include "sctp/types/addresses.h"

namespace hitless::health {

// A standby repeats its primary's verdict. The last word of a mate that is silent, or not in the record, shows nothing
// of the present.
void SelfTest::Conclude(NodeSamples samples, ExposureCount::Describe describe) {
  findings_ = std::move(samples.findings);
  if (!context_.config.pair.single) Measure(findings_);
  const pair::NodeStatus& mate = context_.mate.node_status();
  const bool hears_mate = IsPaired() && context_.mate.alive();
  if (samples.is_primary) {
    std::array<Findings, 2> findings;
    findings[Index(self())] = findings_;
    if (hears_mate) findings[Index(Other(self()))] = mate.findings;
    if (hears_mate) Compare(findings);
    context_.verdict = Verdict({self(), std::move(samples.why_out_of_sync), std::move(findings)});
  } else if (context_.membership.role() == pair::Role::kStandby && hears_mate && mate.verdict) {
    context_.verdict = Verdict(*mate.verdict);
    if (samples.why_out_of_sync) context_.verdict.Doubt(*std::move(samples.why_out_of_sync));
  } else if (context_.membership.role() == pair::Role::kStandby && hears_mate && mate.role == pair::Role::kStandby) {
    context_.verdict.Doubt("the roles are changing");  // The next primary must know what the last one has found.
  } else {
    context_.verdict = Verdict({Other(self()), samples.why_out_of_sync.value_or("the roles are changing"), {}});
  }
  if (samples.is_primary && IsPaired()) {
    exposure_.Step(describe);
  } else {
    exposure_.Assume(samples.is_primary ? samples.associations : mate.exposed_associations);
  }
  context_.verdict.SetExposedAssociations(exposure_.count());
  LogVerdict();
}

// A new standby has flaws until its first tests are done, and those are not worth a line in the log.
void SelfTest::LogVerdict() {
  constexpr Duration kLookEvery = 100ms;
  if (context_.watch.AwakeSince(verdict_seen_at_) < kLookEvery) return;
  verdict_seen_at_ = context_.watch.awake();
  if (!context_.verdict.in_sync()) return;
  const std::string flaws = context_.verdict.DescribeFlaws();
  if (std::exchange(flaws_seen_, flaws) != flaws || std::exchange(flaws_logged_, flaws) == flaws) return;
  flaws.empty() ? context_.log.Write(Severity::kInfo, "fit", "Both machines have shown that they could serve.")
                : context_.log.Write(Severity::kAlarm, "unfit", fmt::format("The standby is in sync, but {}.", flaws));
}

void SelfTest::Measure(pair::Findings& findings) const {
  constexpr Duration kBetweenLooksAtRules = 1s;
  findings.Note(Check::kArbiter, !context_.arbiter.lost(), context_.arbiter.silence(),
                context_.arbiter.longest_unseen_loss());
  findings.Note(Check::kFence, !host_.fence, 0s, kBetweenLooksAtRules);
  findings.Note(Check::kAddress, !needs_.unknown_address() && !(needs_.bare_ip() && host_.socket));
  findings.Set(Check::kPort, port_.finding());
  findings.Set(Check::kWayIn, way_in_.finding());
  findings.Set(Check::kAdoption, adoption_.finding());
  findings.Note(Check::kBfd, !host_.bfd);
  if (context_.config.pair.moves_by_hook) findings.Set(Check::kHook, FindingOfHook());
  if (has_sound_routers() && paired_as_ == pair::Role::kPrimary) findings.Set(Check::kOwnRoute, own_route_.finding());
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

pair::Finding SelfTest::FindingOfHook() const {
  using enum pair::Result;
  constexpr Duration kLongestHookCheck = 10s;  // and the one before it
  const Duration age = context_.watch.now() - host_.hook_checked_at,
                 lasts = host_.between_hook_checks + kLongestHookCheck;
  if (host_.hook) return {kFailed, age, lasts};
  if (host_.between_hook_checks == 0s) return {kNothingToTest, age, 0s};
  return {age <= lasts && host_.hook_checked_at >= route_doubted_at_ ? kPassed : kUntested, age, lasts};
}

// A mate cannot probe while we borrow its address. That is no news against it, so a proof that it had just before
// stands.
bool SelfTest::OutlastsBorrowing(Side side) const {
  return HasLentAddress(side) && context_.verdict.is_redundant() &&
         context_.watch.AwakeSince(context_.peers.answered_at[Index(side)]) < pair::kPeerIsDeadAfter;
}

void SelfTest::Compare(std::array<pair::Findings, 2>& findings) const {
  // If neither has ever reached the other's port, they may not be meant to. The peers are the better test.
  const bool are_apart = std::ranges::all_of(findings, [](const pair::Findings& machine) {
    return machine[Check::kPort].result() <= pair::Result::kNothingToTest;
  });
  for (const Side side : kSides) {
    pair::PeerReach reach = ReachOf(side);
    if (OutlastsBorrowing(side)) {
      if (reach.reach == pair::Reach::kUntested) reach.reach = pair::Reach::kAnswered;
      reach.is_in_doubt = false;
    }
    const bool is_known = context_.peers.found().machines[Index(side)].is_answered || reach.misses_peers ||
                          reach.half_works || reach.reach == pair::Reach::kCutOff;
    if (are_apart || is_known) findings[Index(side)].Set(Check::kPort, {});
    // A mate that is denied its address for its settings cannot probe, and those are its flaw.
    if (side == self() || !MateListensElsewhere() || context_.mate.node_status().holds_own_address)
      context_.peers.NoteFindings(side, reach, findings[Index(side)]);
    if (context_.steering.shadows()) findings[Index(side)].Set(Check::kNetwork, {});  // No peer would send again.
    findings[Index(side)].Set(Check::kApplication, applications_.FindingOf(side));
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
void SelfTest::Amend(const sctp::Store& store, std::span<sctp::AssociationStatus> associations) const {
  if (!IsPaired()) return;
  constexpr int kRoundsToFail = 4;
  for (sctp::AssociationStatus& association : associations) {
    const PeerTable::Peer& peer = context_.PeerOf(*store.table().Find(association.id));
    const PeerTable::Row& row = peer.any.rows[0];
    association.is_internal = sctp::IsOurs(context_.config.sctp, association.peer.origin);
    // With thousands of peers, an association's own timeouts show that seconds before the probes do.
    const bool has_failed = std::ranges::all_of(association.paths, [](const sctp::PathStatus& path) {
      return path.state == sctp::PathState::kPotentiallyFailed || path.state == sctp::PathState::kInactive;
    });
    const bool is_silent =
        row.IsSilentToBoth() && std::min(row.failures(Side::kA), row.failures(Side::kB)) >= kRoundsToFail;
    association.is_peer_away = (has_failed || is_silent) && !peer.may_hold_answers;
    for (const Side side : kSides) {  // A floating address has been tried with the peer's other associations.
      const bool floats = std::ranges::count(association.paths, side, &sctp::PathStatus::side) == 0;
      if (floats && !peer.unheard && context_.verdict.of(side)[Check::kAdoption].result() == pair::Result::kPassed)
        association.reaches[Index(side)] = association.reaches[Index(Other(side))];
    }
    // Behind a wall, a machine needs no path of its own: it is probed from, and would adopt, its mate's address.
    if (!peer.unheard || !peer.Shuns(*peer.unheard) || association.may_not_use_private_addresses) continue;
    if (!row.latest(*peer.unheard) || row.failures(*peer.unheard) >= kRoundsToFail) continue;
    association.reaches[Index(*peer.unheard)] |= association.reaches[Index(Other(*peer.unheard))];
  }
  for (const Side side : kSides) {
    // One whose address is held down for the sake of some peers is cut off from the others only for that.
    const pair::PeerReach reach = ReachOf(side);
    const bool misses_all = reach.reach == pair::Reach::kCutOff && !reach.misses_peers;
    const bool is_ours_to_test = side == self() || !context_.steering.Holds(side) || context_.steering.shadows();
    for (sctp::AssociationStatus& association : associations) {
      const PeerTable::Peer& peer = context_.PeerOf(*store.table().Find(association.id));
      if (misses_all || peer.any.rows[0].Blames(side, context_.watch.awake())) association.reaches[Index(side)] = false;
      // One machine finds a peer to be away a round before the other does.
      if (peer.any.rows[0].IsSilentToBoth() && !association.is_peer_away) continue;
      for (sctp::PathStatus& path : association.paths) {
        const auto way = std::ranges::find(peer.ways, path.address, &PeerTable::Way::remote);
        const bool is_silent = way != peer.ways.end() && way->rows[0].latest(side) == pair::Outcome::kSilent &&
                               way->rows[0].failures(side) >= kRoundsToFail;
        if (is_silent && is_ours_to_test && path.side == side && path.state == sctp::PathState::kActive)
          path.state = sctp::PathState::kPotentiallyFailed;
      }
    }
  }
}

bool SelfTest::GivesWay() {
  const bool is_due = paired_as_ == pair::Role::kPrimary && context_.mate.alive() &&
                      giving_way_.IsDue(context_.verdict, context_.steering.both_adopt(), fitness_.applications.filter,
                                        applications_.missed_by(self()), context_.peers.MissesNetwork());
  if (!std::exchange(gave_way_, is_due) && is_due) {
    context_.log.Write(Severity::kAlarm, "giving_way",
                       fmt::format("Asking the standby to swap roles: {}.", context_.verdict.DescribeFlaws()));
  }
  return is_due;
}

}  // namespace hitless::health
