#include "health/peer_table.h"

#include "sctp/types/addresses.h"

namespace hitless::health {
namespace {

using pair::Outcome;

constexpr int kRoundsIfCutOff = 5;  // in which no peer at all answers one machine, and some answers the other
// The machines notice one peer's failure, and its return, at different times. So blame for that takes many rounds.
constexpr int kRoundsToBlame = 10;
// After an outage, each machine looks up the next hop again, and Linux asks only once a second.
constexpr int kRoundsOfOutage = 5;
constexpr Duration kTimeToFindNeighbour = 1200ms;
constexpr int kQuickRetries = 3;
constexpr Duration kPauseInDispute = 50ms;
constexpr Duration kLongestDispute = 2s;  // without a new pair of rounds
constexpr Duration kPauseOnceBlamed = 250ms;
// A peer's heartbeats to a dead address back off, up to RTO.Max. So it may trust only this machine for as long again as
// the mate missed it, and its first repeat comes after RTO.Min, 1 s. Our own loss of it must be known by then.
constexpr Duration kPauseIfReliedOn = 150ms;
constexpr Duration kLongestReliance = 60s;
// A peer that takes one address has no other path to try, and with a carrier's timers gives up after 0.7 s.
constexpr Duration kPauseBehindWall = 250ms;

// Each peer has a round a second, and a dispute is over in 0.6 s. A proof outlasts one round that is lost on its way.
constexpr Duration kDoubtCountsAfter = 1500ms;
constexpr Duration kProofLasts = 2500ms;

bool MayBlame(const PeerTable::Peer& peer, Side side) { return peer.unheard != side || peer.wall == Wall::kAbsent; }

// None while a silence may be only a few lost packets.
std::optional<Outcome> SettledOutcome(const PeerTable::Peer& peer, const PeerTable::Way& way, Side side) {
  const PeerTable::Row& row = (way.rows[0].latest(side) ? way : peer.any).rows[0];
  return row.latest(side) == Outcome::kSilent && row.failures(side) <= kQuickRetries ? std::nullopt : row.latest(side);
}

// Where both machines lose many packets, a short run of failures is chance. So is one whose rounds fail in different
// ways.
bool HolderFailsOn(const PeerTable::Peer& peer, const LossComparison& loss) {
  const int failures = peer.any.rows[0].failures(Other(*peer.unheard));
  return peer.holder_had_failed > 0 &&
         failures >= peer.holder_had_failed + (loss.is_wary() ? PeerTable::kRoundsOfInquiry : kQuickRetries);
}

// If the holder of the dialled address drops that peer's packets, or the large ones, the other machine is answered only
// during a loan. Once may be the peer's return from an outage. Twice, with more of the holder's failures between, is
// not.
void JudgeHolder(PeerTable::Peer& peer, Side sampled, const LossComparison& loss, AwakeTime now) {
  PeerTable::Row& row = peer.any.rows[0];
  const Side holder = Other(*peer.unheard);
  const int failures = row.failures(holder);
  if (failures <= kQuickRetries) return void(peer.holder_had_failed = 0);
  if (sampled == holder || row.latest(sampled) != Outcome::kAnswered) return;
  if (peer.holder_had_failed == 0) peer.holder_had_failed = failures;
  if (HolderFailsOn(peer, loss)) row.BlameAfter(0, holder, now);
}

}  // namespace

PeerTable::Way* PeerTable::Peer::WayTo(const IpAddress& remote) {
  const auto found = std::ranges::find(ways, remote, &Way::remote);
  return found == ways.end() ? nullptr : &*found;
}

uint32_t PeerTable::KeyOf(const IpAddress& name, const sctp::Service& service) {
  const uint32_t floating = service.floats_on ? 1 + Index(*service.floats_on) : 0;
  const uint32_t number = uint32_t{service.port} << 8 | floating << 1 | (service.transport == sctp::Transport::kIp);
  constexpr uint32_t kSpread = 0x9e3779b1;
  return std::max(Crc32c(name.bytes()) + (number + service.dialled_from * kSpread) * kSpread, 1U);
}

void PeerTable::Note(Side side, const pair::Sample& sample) {
  const AwakeTime now = watch_.awake();
  const Outcome outcome = std::min(sample.outcome, Outcome::kSilent);
  const auto found = peers.find(sample.peer);
  const bool shows_reach = outcome == Outcome::kAnswered && (found == peers.end() || SpeaksForAll(found->second));
  if (shows_reach) answered_at[Index(side)] = now;
  if (shows_reach || sample.peer == 0) anybody.Note(side, outcome, now);
  for (const Side each : kSides) {
    anybody.BlameAfter(kRoundsIfCutOff, each, now);
    if (anybody.Blames(each, now)) loss.NoteCut(each);
  }
  if (found == peers.end()) return;
  Peer& peer = found->second;
  // The sample that tells of a wall is no round's outcome.
  if (sample.is_walled && peer.unheard && peer.wall != Wall::kPresent) return NoteWall(peer);
  const auto way = std::ranges::find(peer.ways, sample.way, [](const Way& each) { return KeyOf(each); });
  if (sample.way != 0 && way == peer.ways.end()) return;
  auto& rows = sample.way == 0 ? peer.any.rows : way->rows;
  Row &row = rows[sample.stateless ? 1 : 0], &twin = rows[sample.stateless ? 0 : 1];
  if (row.latest(side) != outcome || side != self_) peer.disputed_until = now + kLongestDispute;
  if (outcome == Outcome::kAnswered) peer.answered_at = peer.answered_side_at[Index(side)] = now;
  // An answer on an association shows all that a stateless one could. A stateless one is small, and may pass a filter.
  // So it shows only that a fault is over which stateless probes had found too.
  if (outcome == Outcome::kAnswered && (!sample.stateless || row.Doubts(side, now))) twin.Clear(side);
  // Or that a peer which may be holding its answers back is there. That proves nothing, but leaves nothing to blame.
  if (outcome == Outcome::kAnswered && peer.MayHoldAnswersTo(side, sample.way == 0 ? peer.any : *way) &&
      (!twin.Doubts(side, now) || twin.failures(side) <= row.failures(side)))
    twin.Clear(side);
  const bool was_away = std::min(row.failures(Side::kA), row.failures(Side::kB)) >= kRoundsOfOutage;
  if (was_away && now >= peer.blamed_at + kLongestReliance) row.returned_at = now;
  if (outcome == Outcome::kAnswered && row.Blames(side, now) && !row.IsSilentToBoth()) mended_at_[Index(side)] = now;
  if (side != peer.unheard && &row == &peer.any.rows[0] && row.latest(side) != outcome) peer.holder_had_failed = 0;
  row.Note(side, outcome, now);
  // A peer that has forgotten the association ignores both addresses, whether or not it has a wall.
  if (peer.wall == Wall::kAbsent && peer.any.rows[0].IsSilentToBoth()) peer.wall = Wall::kUnknown;
  if (&row == &peer.any.rows[0] && peer.wall == Wall::kPresent && peer.unheard) JudgeHolder(peer, side, loss, now);
  if (row.DoesWorse(side) && MayBlame(peer, side)) {
    rounds_missed_[Index(side)] += sample.way == 0 ? 1 : 0;
    loss.NoteMiss(side);
  }
  if (sample.way == 0 && outcome == Outcome::kAnswered && WasMissed(peer, side)) loss.NoteAnswerOfMissedPeer(side);
  for (const Side each : kSides) {
    if (MayBlame(peer, each) && now >= row.returned_at + kTimeToFindNeighbour)
      row.BlameAfter(kRoundsToBlame, each, now);
  }
  if (side == self_ && row.Blames(Other(self_), now) && row.DoesWorse(Other(self_))) {
    const Duration earned = 3 * kPauseIfReliedOn / 2;  // Mostly two rows of a peer earn that.
    peer.relied_on_until = std::min(std::max(peer.relied_on_until, now + 2s) + earned, now + kLongestReliance);
  }
}

// A standby that misses one peer loses its address, and is then cut off from all. The others must not clear it.
bool PeerTable::WasMissed(const Peer& peer, Side side) const {
  const auto is_recent = [&](AwakeTime time) { return watch_.AwakeSince(time) < pair::kEvidenceLasts; };
  return is_recent(is_recent(peer_blamed_at_) ? peer.blamed_at : cut_off_at_[Index(side)]);
}

void PeerTable::NoteWall(Peer& peer) {
  if (std::exchange(peer.wall, Wall::kPresent) == Wall::kPresent) return;
  const Row former = std::exchange(peer.any.rows, {})[0];
  for (const Side each : kSides) peer.any.rows[0].GiveTime(each, former.proven_at(each));
  peer.ways.clear();
  peer.probed_at = kLongAgoAwake;
}

void PeerTable::OnPaired() {
  paired_at_ = watch_.awake();
  anybody.ForgetProofs();
  for (auto& [key, peer] : peers) {
    std::ranges::for_each(peer.any.rows, &Row::ForgetProofs);
    for (Way& way : peer.ways) std::ranges::for_each(way.rows, &Row::ForgetProofs);
    peer.probed_at = kLongAgoAwake;
  }
  loss.Forget();
  survey_ = {};
  found_.is_whole = false;
}

void PeerTable::Inherit(const pair::Findings& of_mate) {
  anybody.Clear(self_);  // It gives the role back only on new evidence.
  const auto has_failed = [&](pair::Check check) { return of_mate[check].result() == pair::Result::kFailed; };
  if (has_failed(pair::Check::kPeers)) anybody.BlameAfter(0, Other(self_), watch_.awake());
  if (has_failed(pair::Check::kSomePeers)) {
    for (Survey* survey : {&found_, &survey_}) survey->machines[Index(Other(self_))].is_in_doubt = true;
  }
  if (has_failed(pair::Check::kLoss) && loss.LosesMuch(Other(self_))) loss.Inherit(Other(self_));
}

void PeerTable::Step(bool knows_all_peers) {
  for (const Side side : kSides) {
    const bool is_cut_off = anybody.Blames(side, watch_.awake());
    if (is_cut_off) cut_off_at_[Index(side)] = watch_.awake();
    const pair::PeerReach& machine = found_.machines[Index(side)];
    if (is_cut_off || machine.misses_peers) loss.NoteCut(side, machine.half_works);
  }
  loss.Step();
  if (survey_.last == 0) survey_.is_whole = knows_all_peers;
  auto next = peers.upper_bound(survey_.last);
  for (size_t judged = 0; judged < kPeersPerStep && next != peers.end(); ++judged, ++next) {
    survey_.last = next->first;
    Judge(next->second);
  }
  if (next != peers.end()) return;
  // The last peer's wall explains a silence for as long as its answers to the other machine count.
  for (const Side side : kSides) {
    std::optional<bool>& may_be_walled_off = survey_.machines[Index(side)].may_be_walled_off;
    if (!may_be_walled_off && WasAnsweredLately()) may_be_walled_off = found_.machines[Index(side)].may_be_walled_off;
  }
  found_ = std::exchange(survey_, {});
  // It takes most of the peers to show that the port is at fault, so that no one of them can move the role.
  for (Survey::OfMachine& machine : found_.machines) {
    const auto votes = std::ranges::count_if(machine.takes_only_small, [](const auto& vote) { return vote.second; });
    machine.half_works = machine.fails_by_size && 2 * static_cast<size_t>(votes) > machine.takes_only_small.size();
  }
}

// No call depends on a peer that has no association and answers nobody. What it has shown counts again if it returns.
void PeerTable::Judge(Peer& peer) {
  peer.pause.reset();
  peer.has_failed_way_in &=
      peer.is_required ? CameInAt(peer) < came_in_since : watch_.AwakeSince(peer.seen_at) < pair::kEvidenceLasts;
  survey_.has_failed_way_in |= peer.has_failed_way_in;
  if (!peer.is_required && watch_.AwakeSince(peer.answered_at) >= pair::kPeerIsDeadAfter * slowdown()) return;
  Judge(peer, peer.any.rows[0], peer.is_required);
  Judge(peer, peer.any.rows[1], /*is_required=*/false);
  for (Way& way : peer.ways) {
    for (Row& row : way.rows) Judge(peer, row, /*is_required=*/false);
    FollowBlame(peer, way);
    JudgeNetwork(peer, way);
  }
  if (peer.is_required && peer.wall == Wall::kPresent && !peer.pause) peer.pause = kPauseBehindWall * slowdown();
  survey_.came_in_at = std::min(survey_.came_in_at, CameInAt(peer));
  const bool shuns_us = peer.is_required && peer.Shuns(self_);
  survey_.is_shunned |= shuns_us;
  survey_.lags_behind_holder |= shuns_us && peer.any.rows[0].Doubts(self_, watch_.awake());
  // Each search for a lost peer moves the address, and where both machines lose much, a few failures are chance.
  if (shuns_us && peer.any.rows[0].failures(Other(self_)) > (loss.is_wary() ? 3 : 1) * kQuickRetries) {
    // Its handshake counts as an answer, for that may have passed only because the address was on loan.
    survey_.lost_peer_answered_at = std::max({survey_.lost_peer_answered_at, peer.answered_at, peer.met_at});
    survey_.awaits_second_trial |= HolderFailsOn(peer, loss) && !peer.any.rows[0].Blames(Other(self_), watch_.awake());
  }
  const auto is_known = [&](const Way& way) { return SettledOutcome(peer, way, Other(self_)).has_value(); };
  survey_.awaits_mate |= CameInAt(peer) == kLongAgoAwake && !std::ranges::all_of(peer.ways, is_known);
  // Another moment, or another association, will bring an answer that is not held back.
  const Duration unproven_for = watch_.AwakeSince(peer.any.rows[0].proven_at(self_)) / slowdown();
  if (peer.is_required && peer.may_hold_answers && !peer.pause && unproven_for > 1s)
    peer.pause = unproven_for < kProofLasts ? kPauseInDispute : kPauseOnceBlamed;
  if (!SuspectsWall(peer)) return;
  // If the primary's own address is in doubt, it first shows that its probes get out at all.
  const bool may_borrow = peer.unheard != self_ || (peer.from_mates_address.has_answered() &&
                                                    peer.from_mates_address.failures() <= kQuickRetries);
  survey_.suspects_wall |= may_borrow;
  if (may_borrow || peer.any.rows[0].failures(self_) < kRoundsOfInquiry) peer.pause = kPauseInDispute;
}

void PeerTable::Judge(Peer& peer, Row& row, bool is_required) {
  const AwakeTime now = watch_.awake();
  const auto hurry = [&](Duration pause) { peer.pause = std::min(pause, peer.pause.value_or(pause)); };
  const bool is_settled = row.Blames(Side::kA, now) || row.Blames(Side::kB, now);
  const bool has_left = peer.any.rows[0].IsSilentToBoth() && peer.any.rows[1].IsSilentToBoth();
  for (const Side side : kSides) {
    Survey::OfMachine& machine = survey_.machines[Index(side)];
    // Other peers have shown, since this one left, that the fault is over.
    if (row.IsSilentToBoth() && row.Doubts(side, now) && peer.answered_at < mended_at_[Index(side)])
      row.Acquit(side, now);
    const std::optional<Outcome> latest = row.latest(side);
    const bool is_blamed = row.Blames(side, now);
    // A machine that is coming back is not sound until every doubt is settled, or its verdict would go back and forth.
    const pair::PeerReach& before = found_.machines[Index(side)];
    const bool had_flaw = before.is_in_doubt || before.misses_peers || anybody.Blames(side, now);
    const bool stands = had_flaw || row.latest(Other(side)) == Outcome::kAnswered || !MayBlame(peer, side);
    const bool is_doubted = is_blamed || (row.Doubts(side, now) && stands);
    const bool takes_only_small = is_doubted && latest == Outcome::kOnlySmall;
    machine.misses_peers |= is_blamed;
    machine.missed += is_blamed ? 1 : 0;
    machine.fails_by_size |= is_blamed && takes_only_small;
    machine.is_answered |= is_required && latest == Outcome::kAnswered && !peer.Shuns(side);
    machine.may_be_walled_off = machine.may_be_walled_off.value_or(true) && !MayBlame(peer, side);
    // A new association gives no more time to a machine that the peer had already stopped answering without one.
    const Row& stateless = peer.any.rows[1];
    const bool failed_before = stateless.failures(side) > 1 && stateless.failures(Other(side)) == 0;
    const AwakeTime proven_at = std::min(row.proven_at(side), failed_before ? stateless.proven_at(side) : kNeverAwake);
    machine.is_in_doubt |= is_doubted && (had_flaw || now >= proven_at + kDoubtCountsAfter * slowdown());
    // One that was cut off may have lost only those peers that were there just then, and any other answer ends that.
    const bool is_owed = had_flaw && !has_left && peer.answered_side_at[Index(side)] < cut_off_at_[Index(side)] &&
                         now < peer.answered_side_at[Index(Other(side))] + pair::kPeerIsDeadAfter * slowdown();
    machine.is_in_doubt |= is_owed;
    if (is_owed && peer.any.rows[0].IsSilentToBoth()) hurry(kPauseInDispute);  // Stateless rounds will settle that.
    if (is_required) machine.proven_at = std::min(machine.proven_at, row.proven_at(side));
    const bool votes = takes_only_small || (is_required && latest != Outcome::kSilent);
    if (votes && found_.machines[Index(side)].misses_peers) machine.takes_only_small[peer.voter] |= takes_only_small;
    survey_.does_better |= side != self_ && is_blamed && row.DoesWorse(side);
    // The machine that does better keeps pace, because only pairs of rounds count.
    const bool retries = side == self_ && row.failures(side) > 0 && row.failures(side) <= kQuickRetries;
    const bool is_open = !is_settled && (MayBlame(peer, side) || !row.Doubts(side, now));
    if (now < peer.disputed_until && (retries || (row.DoesWorse(side) && is_open))) hurry(kPauseInDispute);
  }
  const auto is_mending = [&](Side side) { return loss.IsMending(side) && !found_.machines[Index(side)].misses_peers; };
  if (now < peer.blamed_at + pair::kEvidenceLasts && std::ranges::any_of(kSides, is_mending)) hurry(kPauseInDispute);
  if (now < peer.relied_on_until) hurry(kPauseIfReliedOn);
  if (is_settled) hurry(kPauseOnceBlamed);
  if (is_settled) peer_blamed_at_ = peer.blamed_at = now;
}

void PeerTable::FollowBlame(const Peer& peer, Way& way) {
  const AwakeTime now = watch_.awake();
  const Row& row = (way.should_work ? way : peer.any).rows[0];
  for (const Side side : kSides) {
    if (way.rows[0].latest(side) == Outcome::kSilent || peer.any.rows[0].latest(side) == Outcome::kSilent)
      survey_.machines[Index(side)].silent.insert(way.remote);
  }
  const bool is_blamed = row.Blames(self_, now) || peer.any.rows[0].Blames(self_, now);
  if (found_.machines[Index(self_)].misses_peers && row.latest(Other(self_)) == Outcome::kAnswered) {
    for (const sctp::Route& route : way.routes) survey_.is_missed[route.local][peer.voter] |= is_blamed;
  }
  if (!is_blamed) {
    way.narrow_since.reset();
  } else if (row.latest(self_) == Outcome::kOnlySmall) {
    way.narrow_since = way.narrow_since.value_or(now);
  } else if (row.latest(self_) == Outcome::kSilent) {
    for (const sctp::Route& route : way.routes) {
      survey_.broken_ways.emplace(route.local, route.remote);
      if (peer.Shuns(Other(self_))) survey_.broken_only_ways.emplace(route.local, route.remote);
    }
  }
}

void PeerTable::JudgeNetwork(const Peer& peer, const Way& way) {
  const bool is_listed = watch_.AwakeSince(way.listed_at) < kProofLasts * slowdown();
  if (!is_listed || !way.should_work || !peer.is_required) return;
  const Row &row = way.rows[0], &any = peer.any.rows[0];
  // The ways of a peer that has been away return one by one.
  const bool lives = std::min(any.failures(Side::kA), any.failures(Side::kB)) < kQuickRetries &&
                     watch_.AwakeSince(any.returned_at) >= kTimeToFindNeighbour;
  const bool is_dead = row.IsSilentToBoth() && std::min(row.failures(Side::kA), row.failures(Side::kB)) > kQuickRetries;
  // No association would try a way that only an earlier one has confirmed.
  if (is_dead && (!lives || watch_.AwakeSince(way.unconfirmed_at) < kTimeToFindNeighbour)) return;
  for (const sctp::Route& route : way.routes)
    survey_.network_is_down.try_emplace(OwnAddressBeside(route.local), true).first->second &= is_dead;
}

// A peer with a wall is probed from the mate's address, but is on the same network as the others.
IpAddress PeerTable::OwnAddressBeside(const IpAddress& local) const {
  const auto nearness = [&](const IpAddress& own) {
    return own.family() == local.family() ? sctp::CommonPrefixLength(own, local) : -1;
  };
  return own_addresses.empty() ? local : std::ranges::max(own_addresses, {}, nearness);
}

bool PeerTable::HasLostNetwork() const {
  return std::ranges::any_of(found_.network_is_down, [](const auto& network) { return network.second; });
}

bool PeerTable::MissesNetwork() const {
  return std::ranges::any_of(found_.is_missed, [](const auto& network) {
    const auto& votes = network.second;
    return votes.size() > 1 && std::ranges::all_of(votes, [](const auto& vote) { return vote.second; });
  });
}

bool PeerTable::SuspectsWall(const Peer& peer) const {
  const Row& row = peer.any.rows[0];
  return peer.is_required && peer.unheard && peer.wall == Wall::kUnknown && row.failures(*peer.unheard) > 1 &&
         row.latest(Other(*peer.unheard)).value_or(Outcome::kSilent) != Outcome::kSilent;  // Its path may be narrow.
}

AwakeTime PeerTable::CameInAt(const Peer& peer) const {
  AwakeTime oldest = kNeverAwake;
  if (!peer.is_required || !peer.Shuns(self_)) return oldest;
  for (const Way& way : peer.ways) {
    const std::optional<Outcome> mates = SettledOutcome(peer, way, Other(self_));
    if (!way.should_work || !way.is_in_use || mates == Outcome::kSilent) continue;
    oldest = std::min(oldest, mates == Outcome::kOnlySmall ? way.any_came_in_at : way.came_in_at);
  }
  return oldest;
}

void PeerTable::OnWayInFailed() {
  for (auto& [key, peer] : peers) peer.has_failed_way_in |= CameInAt(peer) < came_in_since;
  found_.has_failed_way_in = true;
}

pair::PeerReach PeerTable::of(Side side) const {
  const Survey::OfMachine& machine = found_.machines[Index(side)];
  pair::PeerReach found = static_cast<const pair::PeerReach&>(machine);
  const bool has_peers = !found_.is_whole || machine.proven_at != kNeverAwake;
  const bool some_live = has_peers || WasAnsweredLately();
  if (anybody.failures(side) >= kRoundsOfInquiry || (found_.is_whole && machine.proven_at >= paired_at_))
    found.reach = pair::Reach::kNobodyAnswers;
  if (anybody.failures(side) < kRoundsOfInquiry && answered_at[Index(side)] > paired_at_)
    found.reach = pair::Reach::kAnswered;
  if (some_live && anybody.Blames(side, watch_.awake())) found.reach = pair::Reach::kCutOff;
  found.half_works |= some_live && loss.of(side) == Loss::kHeavy;
  found.may_be_ignored = MayBeWalledOff(side);
  found.is_in_doubt |= some_live && loss.IsMending(side);
  found.loses_some = some_live && loss.of(side) == Loss::kLight;
  found.lost = loss.counts(side).scattered + rounds_missed_[Index(side)];
  found.unproven_for = watch_.AwakeSince(found_.is_whole ? std::min(machine.proven_at, watch_.awake()) : kLongAgoAwake);
  return found;
}

// Heavy loss now and then looks like a cut, and a cut of all peers is one of some. So only the first failure is noted.
void PeerTable::NoteFindings(Side side, const pair::PeerReach& reach, pair::Findings& findings) const {
  using enum pair::Check;
  using enum pair::Result;
  const Duration lasts = kProofLasts * slowdown(), silence = watch_.AwakeSince(answered_at[Index(side)]);
  const auto fails = [&](pair::Check check, bool has_failed, Duration age) {
    const pair::Result otherwise = age > lasts ? kNothingToTest : kPassed;
    findings.Set(check, {has_failed ? kFailed : otherwise, age, lasts});
    return has_failed;
  };
  if (found_.network_is_down.size() > 1) findings.Note(kNetwork, !HasLostNetwork(), 0s, lasts);
  if (fails(kLoss, reach.half_works, silence) || fails(kPeers, reach.reach == pair::Reach::kCutOff, silence)) return;
  if (reach.reach == pair::Reach::kUntested) return findings.Set(kPeers, {kUntested, silence, lasts});
  if (fails(kSomePeers, reach.misses_peers, std::max(reach.unproven_for, silence))) return;
  if (fails(kLightLoss, reach.loses_some, silence)) return;
  if (reach.is_in_doubt || reach.unproven_for > lasts) {
    findings.Set(kSomePeers, {kUntested, reach.unproven_for, lasts});
  } else if (found_.machines[Index(side)].proven_at == kNeverAwake) {
    findings.Set(kSomePeers, {kNothingToTest, silence, lasts});
  }
}

const PeerTable::Peer& PeerTable::Find(uint32_t key) const {
  static const Peer kNone;
  const auto found = peers.find(key);
  return found == peers.end() ? kNone : found->second;
}

}  // namespace hitless::health
