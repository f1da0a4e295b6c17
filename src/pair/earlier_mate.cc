#include "pair/earlier_mate.h"

namespace hitless::pair {
namespace {

// The low half of a subject's hash names two bits of the filter for any failure, and the high half two for silence.
std::array<uint8_t, 2> BitsOf(Subject subject, Outcome outcome) {
  const uint32_t half = subject.hash >> (outcome == Outcome::kSilent ? 16 : 0);
  return {static_cast<uint8_t>(half), static_cast<uint8_t>(half >> 8)};
}

}  // namespace

Findings FindingsOfEarlierMate(const NodeStatus& mate) {
  Findings findings;
  findings.Note(Check::kDisk, !mate.fitness.lacks_disk && !mate.earlier.wal_keeps_failing);
  findings.Note(Check::kFence, !mate.earlier.lacks_fence);
  findings.Note(Check::kAddress, !mate.earlier.lacks_address);
  findings.Note(Check::kBfd, !mate.earlier.lacks_bfd);
  findings.Note(Check::kRoute, !mate.earlier.lacks_route);
  findings.Note(Check::kUnsavedSpool, !mate.earlier.has_unsaved_spool);
  return findings;
}

PeerReach ReachOfEarlierMate(const NodeStatus& mate) {
  const EarlierFlags& flags = mate.earlier;
  return {mate.fitness.reach, flags.misses_peers, flags.half_works, flags.loses_some, flags.lost, 0s,
          flags.lacks_proof};
}

ProbeCounts CountsOfEarlierMate(const NodeStatus& mate) {
  return {.loss = {mate.earlier.answered, mate.earlier.lost, mate.earlier.lost}};
}

// It lists only what fails, and may not know a peer that has left. So a stateless probe shows nothing against us.
std::optional<Outcome> OutcomeOfEarlierMate(const NodeStatus& mate, Subject subject) {
  if (!mate.earlier.testing || subject.stateless) return std::nullopt;
  const auto may_have = [&](Outcome outcome) {
    return std::ranges::all_of(BitsOf(subject, outcome),
                               [&](uint8_t bit) { return (mate.earlier.failing[bit / 8] >> bit % 8 & 1) != 0; });
  };
  if (!may_have(Outcome::kOnlySmall)) return Outcome::kAnswered;
  return may_have(Outcome::kSilent) ? Outcome::kSilent : Outcome::kOnlySmall;
}

void TellEarlierMate(const Verdict& verdict, const PeerChecks& checks, NodeStatus& status) {
  const Side self = status.member.side;
  const auto has_flaw = [&](Check check) { return verdict.of(self)[check].is_flaw(); };
  const bool is_paired = verdict.of(self)[Check::kLoss].result() != Result::kNotNeeded;
  const PeerReach reach = is_paired ? checks.of(self) : PeerReach{status.fitness.reach};
  status.fitness.reach = reach.reach;
  status.earlier = {.misses_application = !is_paired || has_flaw(Check::kApplication),
                    .misses_peers = reach.misses_peers,
                    .half_works = reach.half_works,
                    .loses_some = reach.loses_some,
                    .testing = is_paired && status.holds_own_address,
                    .on_trial = checks.loss().LosesMuch(self),
                    .answered = status.probes.loss.answered,
                    .lost = status.probes.loss.scattered,
                    .lacks_fence = has_flaw(Check::kFence),
                    .lacks_address = has_flaw(Check::kAddress),
                    .lacks_proof = has_flaw(Check::kSomePeers),
                    .lacks_bfd = has_flaw(Check::kBfd),
                    .lacks_route = has_flaw(Check::kRoute),
                    .has_unsaved_spool = has_flaw(Check::kUnsavedSpool),
                    .wal_keeps_failing = status.verdict && has_flaw(Check::kDisk)};
  for (const Round& round : checks.failing()) {
    for (const Outcome outcome : {Outcome::kOnlySmall, round.outcome}) {
      for (const uint8_t bit : BitsOf(round.subject, outcome)) status.earlier.failing[bit / 8] |= 1 << bit % 8;
    }
  }
  // It would say "protected" despite a flaw that it has no name for.
  status.doubts_standby |= status.verdict && verdict.in_sync() && !verdict.is_protected();
}

}  // namespace hitless::pair
