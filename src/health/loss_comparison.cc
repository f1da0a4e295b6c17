#include "health/loss_comparison.h"

#include <cmath>

#include "health/comparison.h"

namespace hitless::health {
namespace {

constexpr Duration kShortestWindow = 400ms;
constexpr size_t kLastSecond = 1, kLastSeconds = 3, kLastMinutes = 9;  // among the windows

constexpr double kHeavyRate = 0.25;
constexpr double kSharedRate = 0.04;
constexpr double kLightRate = 0.001;
// Twelve losses to none, for loss that has just begun. Where both lose, chance has many tries, so it takes thirty.
constexpr double kDeviationsAtOnset = 3.4;
constexpr double kDeviations = 5.4;
constexpr double kSeveral = 3;  // losses, or spells of them. An outage loses many probes, but all at once.
// A machine is cleared when so many losses, at the rate for which it was blamed, have failed to come.
constexpr double kMissingLossesToClear = 12;
constexpr uint32_t kAnswersInTrial = 32;  // at most, for heavy loss: a standby that is held down has no time for more
// A port that loses three in four passes so many in a row once in 65,000 times.
constexpr uint32_t kAnswersAfterCut = 8;
constexpr Duration kNobodyToProbeAfter = 150ms;  // without an outcome
// A missed peer that has answered since has a round a second, even if this machine alone knows that it was missed.
constexpr Duration kMissedPeerIsGoneAfter = 1200ms;

constexpr Duration kRoutinePause = 100ms;
constexpr Duration kGentlePause = 36ms;
constexpr int kGentleBurst = 5;
constexpr Duration kPauseOnceLossy = 24ms;
// A machine whose light loss seems to be over hurries for the rest of its answers. That may exceed a rate limit, which
// would then keep it blamed. So it does not hurry after a loss that a hurry may have caused.
constexpr double kMissingLossesToHurry = 5;
constexpr Duration kPauseInHurry = 8ms;
constexpr Duration kHurryCausesLossFor = 500ms;
constexpr Duration kQuickPause = 4ms;
constexpr double kManyRetransmissions = kShortestWindow / kQuickPause;  // more than there would be quick probes

}  // namespace

void LossComparison::Note(Side side, const pair::LossCounts& counts) {
  Machine& machine = machines_[Index(side)];
  const pair::LossCounts before = std::exchange(machine.counts, counts).value_or(counts);
  if (counts == before) return;
  const uint32_t answered = counts.answered - before.answered, lost = counts.scattered - before.scattered;
  if (answered > 0) answered_at_ = watch_.awake();
  if (lost > 0 || counts.retransmissions != before.retransmissions) hinted_at_ = watch_.awake();
  retransmissions_ += static_cast<uint8_t>(counts.retransmissions - before.retransmissions);
  if (lost > 0 && Hurries(machine)) machine.lost_in_hurry_at = watch_.awake();
  if (lost > 0) machine.may_hurry = watch_.AwakeSince(machine.lost_in_hurry_at) > kHurryCausesLossFor;
  machine.answers = lost > 0 ? 0 : machine.answers + answered;
  if (lost > 0) NoteMiss(side);
  const bool begins_spell = lost > 0 && watch_.AwakeSince(machine.spell_began_at) >= 100ms;
  if (begins_spell) machine.spell_began_at = watch_.awake();
  for (Window& window : machine.windows) {
    window = {window.probes + answered + lost, window.lost + lost,
              window.widespread + (counts.widespread - before.widespread), window.spells + (begins_spell ? 1 : 0),
              window.excused + (counts.missed_while_late - before.missed_while_late)};
  }
}

// The last probes that a cut takes pass for scattered, so the long windows begin anew with each.
void LossComparison::NoteCut(Side side, bool by_size) {
  for (Machine& machine : machines_) std::ranges::fill(std::span(machine.windows).subspan(kLastSeconds + 1), Window{});
  Machine& machine = machines_[Index(side)];
  machine.cut_at = machine.tested_at = watch_.awake();
  machine.owed_answers = kAnswersAfterCut;
  machine.is_cut_by_size |= by_size;
  if (by_size) machine.answers = 0;
}

void LossComparison::NoteAnswerOfMissedPeer(Side side) {
  Machine& machine = machines_[Index(side)];
  if (!IsMending(machine)) return;
  machine.tested_at = machine.missed_peer_answered_at = watch_.awake();
  --machine.owed_answers;
}

void LossComparison::NoteMiss(Side side) {
  Machine& machine = machines_[Index(side)];
  if (!IsMending(machine)) return;
  machine.tested_at = watch_.awake();
  machine.owed_answers = kAnswersAfterCut;
}

bool LossComparison::IsMending(const Machine& machine) const {
  const bool has_answered = watch_.AwakeSince(machine.missed_peer_answered_at) < pair::kEvidenceLasts;
  const Duration patience = has_answered ? kMissedPeerIsGoneAfter : kNobodyToProbeAfter;
  return machine.owed_answers > 0 && watch_.AwakeSince(machine.tested_at) < patience && !both_lose();
}

void LossComparison::Step() {
  const Duration passed = std::min(watch_.AwakeSince(std::exchange(stepped_at_, watch_.awake())), kShortestWindow);
  retransmissions_ *= 1 - Milliseconds(passed) / Milliseconds(kShortestWindow);
  for (Machine& machine : machines_) {
    machine.is_cut_by_size &= machine.answers < kAnswersAfterCut && IsMending(machine);
    double fading = Milliseconds(passed) / Milliseconds(kShortestWindow);
    for (Window& window : machine.windows) {
      for (double* sum : {&window.probes, &window.lost, &window.widespread, &window.spells, &window.excused})
        *sum *= 1 - fading;
      fading /= 2;
    }
  }
  if (both_lose()) both_lost_at_ = watch_.awake();
  for (const Side side : kSides) Judge(machines_[Index(side)], machines_[Index(Other(side))]);
}

void LossComparison::Judge(Machine& machine, const Machine& mate) {
  const Window lately = machine.windows[kLastSeconds];
  const bool is_shared = both_lose() && 2 * mate.windows[kLastSeconds].AtWorst().rate() > lately.rate();
  const bool is_over = machine.answers * machine.blamed_for >= kMissingLossesToClear ||
                       (machine.loss == Loss::kHeavy && machine.answers >= kAnswersInTrial);
  if (machine.loss != Loss::kNone &&
      (is_over || is_shared || watch_.AwakeSince(answered_at_) >= pair::kEvidenceLasts)) {
    machine.loss = Loss::kNone;
    for (Machine& each : machines_) each.windows = {};
  }
  if (machine.loss == Loss::kHeavy && lately.probes > 64 && lately.rate() < kHeavyRate / 2) {
    machine.loss = Loss::kLight;
    machine.blamed_for = lately.rate();
  }

  double highest_rate = 0;  // A long window may hold a short fault, which must not take that long to clear.
  for (size_t length = 0; length < machine.windows.size() && machine.loss != Loss::kHeavy; ++length) {
    const Window &own = machine.windows[length], mates = mate.windows[length].AtWorst();
    if (own.lost >= 2 * kSeveral) highest_rate = std::max(highest_rate, own.rate());
    if (machine.answers * highest_rate >= kMissingLossesToClear) return;
    if (own.spells < kSeveral || mates.probes < 1 || own.rate() < std::max(kLightRate, 2 * mates.rate())) continue;
    const bool is_heavy = length <= kLastSeconds && own.rate() >= kHeavyRate && 4 * own.widespread >= own.lost;
    const double ours = is_heavy ? own.lost : own.spells, all = ours + (is_heavy ? mates.lost : mates.spells);
    const double share = own.probes / (own.probes + mates.probes);
    const double deviations = (ours - share * all) / std::sqrt(all * share * (1 - share));
    if (deviations < (is_heavy && !is_wary() ? kDeviationsAtOnset : kDeviations)) continue;
    if (is_heavy || machine.loss == Loss::kNone) machine.blamed_for = highest_rate;
    machine.loss = is_heavy ? Loss::kHeavy : Loss::kLight;
  }
}

// A limit allows a short burst after a quiet time. So the first sign of loss is followed by a few probes at once.
bool LossComparison::PollProbe(bool is_blamed) {
  const AwakeTime now = watch_.awake();
  if (now < probed_at_ + kQuickPause) return false;
  const Duration if_blamed = std::ranges::any_of(machines_, Hurries) ? kPauseInHurry : kPauseOnceLossy;
  const Duration pause = std::min(PauseBetweenProbes(), is_blamed ? if_blamed : kRoutinePause);
  if (now < probed_at_ + pause && (pause == kRoutinePause || now < gentle_at_)) return false;
  probed_at_ = now;
  gentle_at_ = std::clamp(gentle_at_, now - kGentleBurst * kGentlePause, now) + kGentlePause;
  return true;
}

// Quick probes could exceed a rate limit, and so cause the loss that they find. So they begin only when one machine has
// lost several gentle ones within a second, which neither a limit nor a chance loss brings about. One is enough if the
// traffic already loses more packets than they would add.
Duration LossComparison::PauseBetweenProbes() const {
  Duration pause = watch_.AwakeSince(hinted_at_) < 1s ? kGentlePause : kRoutinePause;
  for (const Machine& machine : machines_) {
    if (machine.loss == Loss::kHeavy) return kPauseOnceLossy;
    if (machine.loss == Loss::kLight) pause = std::min(pause, kPauseOnceLossy);
    if (IsMending(machine) && machine.cut_at < stepped_at_) pause = std::min(pause, kGentlePause);
    const Window& lately = machine.windows[kLastSecond];
    const double suspect_rate = machine.loss == Loss::kNone ? kHeavyRate / 4 : kHeavyRate;
    const bool is_suspect =
        (lately.lost >= kSeveral && lately.rate() >= suspect_rate) ||
        (retransmissions_ >= kManyRetransmissions && machine.loss == Loss::kNone && lately.rate() >= suspect_rate / 2);
    if (is_suspect && !is_wary()) pause = kQuickPause;
  }
  return pause;
}

bool LossComparison::Hurries(const Machine& machine) {
  return machine.loss == Loss::kLight && machine.answers * machine.blamed_for >= kMissingLossesToHurry &&
         machine.may_hurry;
}

void LossComparison::Inherit(Side side) {
  machines_[Index(side)].loss = Loss::kHeavy;
  machines_[Index(side)].blamed_for = kHeavyRate;
}

void LossComparison::BlameHolder(Side side) {
  Inherit(side);
  machines_[Index(side)].answers = 0;
  machines_[Index(Other(side))].windows = {};
}

bool LossComparison::both_lose() const {
  return std::ranges::all_of(machines_, [](const Machine& machine) {
    const Window lately = machine.windows[kLastSeconds].AtWorst();
    return lately.lost >= kSeveral && lately.rate() >= kSharedRate;
  });
}

double LossComparison::RateOf(Side side) const {
  const Machine& machine = machines_[Index(side)];
  return machine.loss == Loss::kNone ? machine.windows[kLastMinutes].rate() : machine.blamed_for;
}

bool LossComparison::MayLoseMuch(Side side) const {
  const Window& lately = machines_[Index(side)].windows[kLastSecond];
  return lately.lost >= kSeveral && lately.rate() >= kHeavyRate / 2;
}

bool LossComparison::LosesMuch(Side side) const {
  const Window& lately = machines_[Index(side)].windows[kLastSecond];
  return lately.spells >= kSeveral && lately.rate() >= kHeavyRate;
}

}  // namespace hitless::health
