#include "pair/peer_checks.h"

namespace hitless::pair {
namespace {

constexpr Duration kBetweenSurveys = 12ms;

// No peer at all answers a machine: so many silent rounds in a row, of which so many were answered to the mate. One
// that still gets packets may be mute, but is more likely to have been unlucky.
constexpr int kSilentRoundsIfCutOff = 5;
constexpr int kSilentRoundsIfReceiving = 13;
constexpr int kRoundsAgainstIfCutOff = 4;

// One subject. The machines notice its failure, and its return, at different times, so blame takes many rounds.
constexpr int kRoundsToDoubt = 3;
constexpr int kRoundsToBlame = 10;
constexpr int kQuickRetries = 3;
constexpr Duration kPauseInDispute = 50ms;
constexpr Duration kLongestDispute = 2s;  // without a new pair of rounds
constexpr Duration kPauseOnceBlamed = 250ms;
// A peer's heartbeats to a dead address back off, up to RTO.Max. So it may trust only this machine for as long again as
// the mate missed it, and its first repeat comes after RTO.Min, 1 s. Our own loss of it must be known by then.
constexpr Duration kPauseIfReliedOn = 150ms;
constexpr Duration kLongestReliance = 60s;

// Each peer has a round a second, and a dispute is over in 0.6 s. A proof outlasts one round that is lost on its way.
constexpr Duration kDoubtCountsAfter = 1500ms;
constexpr Duration kProofLasts = 2500ms;

}  // namespace

void PeerChecks::OnRound(Subject subject, Outcome outcome, const ProbedPeer& peer) {
  Entry& entry = entries_[subject];
  entry.peer = peer;
  ++entry.number;
  if (!std::exchange(entry.is_queued, true)) queued_.push_back(subject);
  Note(self_, subject, entry, outcome);
}

void PeerChecks::OnMatesRound(Subject subject, Outcome outcome) {
  Note(Other(self_), subject, entries_[subject], std::min(outcome, Outcome::kSilent));
}

void PeerChecks::Note(Side side, Subject subject, Entry& entry, Outcome outcome) {
  const AwakeTime now = watch_.awake();
  Comparison& comparison = entry.comparison;
  if (comparison.latest(side) != outcome || side != self_) entry.disputed_until = now + kLongestDispute;
  const bool did_worse = comparison.RoundsAgainst(side, now) >= kRoundsToDoubt;
  comparison.Note(side, outcome, now);
  for (const Side each : kSides) {
    const int against = comparison.RoundsAgainst(each, now);
    if (against >= kRoundsToBlame && entry.peer.is_comparable) comparison.Blame(each, now);
    const bool fails_mate = comparison.latest(Other(each)) > Outcome::kAnswered;
    if (fails_mate && against < kRoundsToDoubt) entry.proven_at[Index(each)] = now;
    if (comparison.Blames(each, now)) entry.blamed_at = now;
  }
  if (comparison.Blames(Other(self_), now) && comparison.DoesWorse(Other(self_))) {
    const Duration earned = 3 * std::min<Duration>(now - entry.noted_at, kPauseOnceBlamed);
    entry.relied_on_until = std::min(std::max(entry.relied_on_until, now + 2s) + earned, now + kLongestReliance);
  }
  entry.noted_at = now;
  if (outcome != Outcome::kAnswered) return;
  entry.proven_at[Index(side)] = entry.answered_at[Index(side)] = heard_[Index(side)].answered_at = now;
  // An answer on an association shows all that a stateless one could. A stateless one is small, and may pass a filter.
  // So it shows only that a fault is over which stateless probes had found too.
  const auto twin = entries_.find({subject.hash, !subject.stateless});
  if (twin != entries_.end() && (!subject.stateless || did_worse)) twin->second.comparison.Clear(side);
  // A peer that has come back under another name is not going to answer under the former.
  for (const Subject name : entry.peer.other_names) {
    for (const bool stateless : {false, true}) {
      const auto former = entries_.find({name.hash, stateless});
      if (!subject.stateless && former != entries_.end() && !former->second.is_required)
        former->second.comparison.Clear(side);
    }
  }
}

void PeerChecks::Require(const IpAddress& peer, bool is_required, bool is_new) {
  Entry& entry = entries_[Subject::OfPeer(peer)];
  const bool begins = !std::exchange(entry.is_required, is_required) && is_required;
  for (const Side side : kSides) {
    if (begins && is_new && entry.comparison.RoundsAgainst(side, watch_.awake()) < kRoundsToDoubt)
      entry.proven_at[Index(side)] = watch_.awake();
  }
  if (is_required) entry.noted_at = watch_.awake();
}

void PeerChecks::Read(Side side, const Fitness& fitness, const ProbeCounts& counts) {
  const AwakeTime now = watch_.awake();
  Heard& heard = heard_[Index(side)];
  if (fitness.answers != heard.answers && fitness.reach == Reach::kAnswered) {
    anybody_.Note(side, Outcome::kAnswered, heard.answered_at = now);
  }
  if (counts.silent_rounds != heard.silent_rounds && fitness.inquiring) anybody_.Note(side, Outcome::kSilent, now);
  heard = {fitness.reach, fitness.answers, counts.silent_rounds, counts.receives, heard.answered_at};
  for (const Side each : kSides) {
    const int enough = heard_[Index(each)].receives ? kSilentRoundsIfReceiving : kSilentRoundsIfCutOff;
    if (anybody_.failures(each) >= enough && anybody_.RoundsAgainst(each, now) >= kRoundsAgainstIfCutOff)
      anybody_.Blame(each, now);
  }
  if (side == self_) return;
  loss_counts_[Index(side)] = counts.loss;
  has_mates_counts_ = true;
  for (const Round& round : counts.rounds) {
    if (std::exchange(entries_[round.subject].mates_number, round.number) != round.number)
      OnMatesRound(round.subject, round.outcome);
  }
}

bool PeerChecks::Step(const LossCounts& ours, bool knows_all_peers) {
  if (watch_.AwakeSince(stepped_at_) < kBetweenSurveys) return false;
  stepped_at_ = watch_.awake();
  loss_counts_[Index(self_)] = ours;
  if (has_mates_counts_) loss_.Step(loss_counts_);
  TellMate();
  WalkOn(knows_all_peers);
  return true;
}

void PeerChecks::TellMate() {
  for (size_t told = 0; told < ProbeCounts::kMostRounds && !queued_.empty(); ++told, queued_.pop_front()) {
    const Subject subject = queued_.front();
    Entry& entry = entries_[subject];
    entry.is_queued = false;
    const std::optional<Outcome> outcome = entry.comparison.latest(self_);
    const auto earlier = std::ranges::find(latest_rounds_, subject, &Round::subject);
    if (earlier != latest_rounds_.end()) latest_rounds_.erase(earlier);
    if (latest_rounds_.size() == ProbeCounts::kMostRounds) latest_rounds_.erase(latest_rounds_.begin());
    if (outcome) latest_rounds_.push_back({subject, entry.number, *outcome});
  }
}

void PeerChecks::OnPaired() {
  paired_at_ = watch_.awake();
  for (const Side side : kSides) anybody_.ForgetLatest(side);
  for (auto& [subject, entry] : entries_) {
    for (const Side side : kSides) entry.comparison.ForgetLatest(side);
    entry.proven_at = {kLongAgoAwake, kLongAgoAwake};
    entry.mates_number.reset();
    entry.is_required = false;
  }
  latest_rounds_.clear();
  loss_.Forget();
  has_mates_counts_ = false;
  heard_[Index(Other(self_))].reach = Reach::kUntested;
  survey_ = {};
  found_.is_whole = false;
}

void PeerChecks::Inherit(const Findings& of_mate) {
  anybody_.Clear(self_);  // It gives the role back only on new evidence.
  if (of_mate[Check::kPeers].result() == Result::kFailed) anybody_.Blame(Other(self_), watch_.awake());
  if (of_mate[Check::kLoss].result() == Result::kFailed) loss_.Inherit(Other(self_));
}

void PeerChecks::WalkOn(bool knows_all_peers) {
  if (!survey_.last) survey_.is_whole = knows_all_peers;
  auto next = survey_.last ? entries_.upper_bound(*survey_.last) : entries_.begin();
  for (size_t visited = 0; visited < kSubjectsPerStep && next != entries_.end(); ++visited) {
    survey_.last = next->first;
    const bool is_kept = watch_.AwakeSince(next->second.noted_at) < kEvidenceLasts * slowdown();
    if (is_kept || next->second.is_required) Visit(next->first, next->second);
    next = is_kept || next->second.is_required ? std::next(next) : entries_.erase(next);
  }
  if (next != entries_.end()) return;
  found_ = std::exchange(survey_, {});
  std::ranges::stable_sort(found_.urgent, {}, &Urgent::pause);
  // It takes most of the peers to show that the port is at fault, so that no one of them can move the role.
  for (const Side side : kSides) {
    const auto& votes = found_.machines[Index(side)].takes_only_small;
    const auto for_it = std::ranges::count_if(votes, [](const auto& vote) { return vote.second; });
    most_take_only_small_[Index(side)] = 2 * static_cast<size_t>(for_it) > votes.size();
  }
}

void PeerChecks::Visit(Subject subject, const Entry& entry) {
  const AwakeTime now = watch_.awake();
  const Comparison& comparison = entry.comparison;
  for (const Side side : kSides) {
    Survey::OfMachine& machine = survey_.machines[Index(side)];
    const std::optional<Outcome> latest = comparison.latest(side);
    const bool is_blamed = entry.peer.is_comparable && comparison.Blames(side, now);
    const bool is_doubted =
        is_blamed || (entry.peer.is_comparable && comparison.RoundsAgainst(side, now) >= kRoundsToDoubt &&
                      comparison.latest(Other(side)) == Outcome::kAnswered);
    const bool takes_only_small = is_doubted && latest == Outcome::kOnlySmall;
    machine.misses_peers |= is_blamed;
    machine.fails_by_size |= is_blamed && takes_only_small;
    machine.has_silent |= latest == Outcome::kSilent;
    machine.is_in_doubt |= is_doubted && now >= entry.proven_at[Index(side)] + kDoubtCountsAfter * slowdown();
    if (entry.is_required) machine.proven_at = std::min(machine.proven_at, entry.proven_at[Index(side)]);
    const bool votes = takes_only_small || (entry.is_required && latest != Outcome::kSilent);
    if (votes && found_.machines[Index(side)].misses_peers)
      machine.takes_only_small[entry.peer.voter] |= takes_only_small;
  }
  survey_.has_comparable |= entry.is_required && entry.peer.is_comparable;
  survey_.has_incomparable |= !entry.peer.is_comparable;
  survey_.does_better |= comparison.Blames(Other(self_), now) && comparison.DoesWorse(Other(self_));
  if (const std::optional<Duration> pause = PauseFor(entry)) survey_.urgent.push_back({entry.peer.name, *pause});
  if (comparison.latest(self_) > Outcome::kAnswered)
    survey_.failing.push_back({.subject = subject, .outcome = *comparison.latest(self_)});
}

// The machine that does better keeps pace, because only pairs of rounds count.
std::optional<Duration> PeerChecks::PauseFor(const Entry& entry) const {
  const AwakeTime now = watch_.awake();
  const Comparison& comparison = entry.comparison;
  const bool differ = comparison.DoesWorse(Side::kA) || comparison.DoesWorse(Side::kB);
  const bool is_blamed = comparison.Blames(Side::kA, now) || comparison.Blames(Side::kB, now);
  const bool retries = comparison.failures(self_) > 0 && comparison.failures(self_) <= kQuickRetries;
  if (now < entry.disputed_until && (retries || (differ && !is_blamed && entry.peer.is_comparable)))
    return kPauseInDispute;
  if (now < entry.relied_on_until) return kPauseIfReliedOn;
  return is_blamed ? std::optional(kPauseOnceBlamed) : std::nullopt;
}

PeerReach PeerChecks::of(Side side) const {
  const Survey::OfMachine& machine = found_.machines[Index(side)];
  const AwakeTime proven_at = found_.is_whole ? std::min(machine.proven_at, watch_.awake()) : kLongAgoAwake;
  // A node that is late sends none of the small probes, but its others may be answered.
  const Heard& heard = heard_[Index(side)];
  const Reach reach =
      heard.reach == Reach::kUntested && heard.answered_at > paired_at_ ? Reach::kAnswered : heard.reach;
  return {.reach = anybody_.Blames(side, watch_.awake()) ? Reach::kCutOff : reach,
          .misses_peers = machine.misses_peers,
          .half_works = loss_.of(side) == Loss::kHeavy || (machine.fails_by_size && most_take_only_small_[Index(side)]),
          .loses_some = loss_.of(side) == Loss::kLight,
          .lost = loss_counts_[Index(side)].unanswered,
          .unproven_for = watch_.AwakeSince(proven_at),
          .is_in_doubt = machine.is_in_doubt};
}

// Heavy loss now and then looks like a cut, and a cut of all peers is one of some. So only the first failure is noted.
void PeerChecks::NoteFindings(Side side, const PeerReach& reach, Findings& findings) const {
  const Duration lasts = kProofLasts * slowdown(), silence = watch_.AwakeSince(heard_[Index(side)].answered_at);
  const auto fails = [&](Check check, bool has_failed, Duration age) {
    const Result otherwise = age > lasts ? Result::kNothingToTest : Result::kPassed;
    findings.Set(check, {has_failed ? Result::kFailed : otherwise, age, lasts});
    return has_failed;
  };
  if (fails(Check::kLoss, reach.half_works, silence)) return;
  if (fails(Check::kPeers, reach.reach == Reach::kCutOff, silence)) return;
  if (reach.reach == Reach::kUntested) return findings.Set(Check::kPeers, {Result::kUntested, silence, lasts});
  if (fails(Check::kSomePeers, reach.misses_peers, std::max(reach.unproven_for, silence))) return;
  if (fails(Check::kLightLoss, reach.loses_some, silence)) return;
  if (reach.is_in_doubt || reach.unproven_for > lasts) {
    findings.Set(Check::kSomePeers, {Result::kUntested, reach.unproven_for, lasts});
  } else if (found_.machines[Index(side)].proven_at == kNeverAwake) {
    findings.Set(Check::kSomePeers, {Result::kNothingToTest, silence, lasts});
  }
}

const Comparison& PeerChecks::Find(Subject subject) const {
  static constexpr Comparison kNone;
  const auto found = entries_.find(subject);
  return found == entries_.end() ? kNone : found->second.comparison;
}

bool PeerChecks::IsSilent(Side side, const IpAddress& address) const {
  return found_.machines[Index(side)].has_silent &&
         (Find(Subject::OfPeer(address)).latest(side) == Outcome::kSilent ||
          Find(Subject::OfAddress(address)).latest(side) == Outcome::kSilent);
}

bool PeerChecks::HasAnsweredBothSince(const IpAddress& peer, AwakeTime since) const {
  const auto found = entries_.find(Subject::OfPeer(peer));
  return found != entries_.end() && std::ranges::min(found->second.answered_at) >= since;
}

bool PeerChecks::WasMissedSince(const IpAddress& peer, AwakeTime since) const {
  return std::ranges::any_of(std::array{false, true}, [&](bool stateless) {
    const auto found = entries_.find(Subject::OfPeer(peer, stateless));
    return found != entries_.end() && found->second.blamed_at >= since;
  });
}

}  // namespace hitless::pair
