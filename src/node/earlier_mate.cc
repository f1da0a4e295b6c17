#include "node/earlier_mate.h"

namespace hitless::node {
namespace {

using pair::Check;
using pair::NodeStatus;
using pair::Outcome;

// The low half of a hash names two bits of the filter for any failure, and the high half two for silence.
std::array<uint8_t, 2> BitsOf(const PeerTable::Peer& peer, const PeerTable::Way& way, Outcome outcome) {
  const uint32_t hash = &way == &peer.any ? Crc32c(peer.name.bytes(), 0) : Crc32c(way.remote.bytes(), 1);
  const uint32_t half = hash >> (outcome == Outcome::kSilent ? 16 : 0);
  return {static_cast<uint8_t>(half), static_cast<uint8_t>(half >> 8)};
}

}  // namespace

pair::Findings FindingsOfEarlierMate(const NodeStatus& mate) {
  pair::Findings findings;
  findings.Note(Check::kDisk, !mate.fitness.lacks_disk && !mate.earlier.wal_keeps_failing);
  findings.Note(Check::kFence, !mate.earlier.lacks_fence);
  findings.Note(Check::kAddress, !mate.earlier.lacks_address);
  findings.Note(Check::kBfd, !mate.earlier.lacks_bfd);
  findings.Note(Check::kRoute, !mate.earlier.lacks_route);
  findings.Note(Check::kUnsavedSpool, !mate.earlier.has_unsaved_spool);
  return findings;
}

pair::PeerReach ReachOfEarlierMate(const NodeStatus& mate) {
  const pair::EarlierFlags& flags = mate.earlier;
  return {flags.reach, flags.misses_peers, flags.half_works, flags.loses_some, flags.lost, 0s, flags.lacks_proof};
}

void NoteEarlierMate(const NodeStatus& mate, bool was_answered, PeerTable& table) {
  const bool is_silent = mate.earlier.reach != pair::Reach::kAnswered;
  if (was_answered || is_silent)
    table.Note(mate.member.side, {.outcome = is_silent ? Outcome::kSilent : Outcome::kAnswered});
  table.loss.Note(mate.member.side, {mate.earlier.answered, mate.earlier.lost});
}

// It lists only what fails, and may not know a peer that has left. So this says nothing of stateless probes.
std::optional<Outcome> OutcomeOfEarlierMate(const NodeStatus& mate, const PeerTable::Peer& peer,
                                            const PeerTable::Way& way) {
  if (!mate.earlier.testing) return std::nullopt;
  const auto may_have = [&](Outcome outcome) {
    return std::ranges::all_of(BitsOf(peer, way, outcome),
                               [&](uint8_t bit) { return (mate.earlier.failing[bit / 8] >> bit % 8 & 1) != 0; });
  };
  if (!may_have(Outcome::kOnlySmall)) return Outcome::kAnswered;
  return may_have(Outcome::kSilent) ? Outcome::kSilent : Outcome::kOnlySmall;
}

void TellEarlierMate(const pair::Verdict& verdict, const PeerTable& table, NodeStatus& status) {
  const Side self = status.member.side;
  const auto has_flaw = [&](Check check) { return verdict.of(self)[check].is_flaw(); };
  const bool is_paired = verdict.of(self)[Check::kLoss].result() != pair::Result::kNotNeeded;
  const pair::PeerReach reach = is_paired ? table.of(self) : pair::PeerReach{};
  status.earlier = {.reach = reach.reach,
                    .misses_application = !is_paired || has_flaw(Check::kApplication),
                    .misses_peers = reach.misses_peers,
                    .half_works = reach.half_works,
                    .loses_some = reach.loses_some,
                    .testing = is_paired && status.holds_own_address,
                    .on_trial = table.loss.LosesMuch(self),
                    .answered = status.samples.loss.answered,
                    .lost = status.samples.loss.scattered,
                    .lacks_fence = has_flaw(Check::kFence),
                    .lacks_address = has_flaw(Check::kAddress),
                    .lacks_proof = has_flaw(Check::kSomePeers),
                    .lacks_bfd = has_flaw(Check::kBfd),
                    .lacks_route = has_flaw(Check::kRoute),
                    .has_unsaved_spool = has_flaw(Check::kUnsavedSpool),
                    .wal_keeps_failing = status.verdict && has_flaw(Check::kDisk)};
  const auto tell = [&](const PeerTable::Peer& peer, const PeerTable::Way& way) {
    const Outcome latest = way.rows[0].latest(self).value_or(Outcome::kAnswered);
    if (!peer.is_required || latest == Outcome::kAnswered) return;
    for (const Outcome outcome : {Outcome::kOnlySmall, latest}) {
      for (const uint8_t bit : BitsOf(peer, way, outcome)) status.earlier.failing[bit / 8] |= 1 << bit % 8;
    }
  };
  size_t left = status.earlier.testing ? PeerTable::kPeersPerStep : 0;
  for (auto next = table.peers.begin(); next != table.peers.end() && left > 0; ++next, --left) {
    tell(next->second, next->second.any);
    for (const PeerTable::Way& way : next->second.ways) tell(next->second, way);
  }
  // It would say "protected" despite a flaw that it has no name for.
  status.doubts_standby |= status.verdict && verdict.in_sync() && !verdict.is_protected();
}

}  // namespace hitless::node
