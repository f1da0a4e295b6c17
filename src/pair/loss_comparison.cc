#include "pair/loss_comparison.h"

#include <cmath>

#include "pair/comparison.h"

namespace hitless::pair {
namespace {

constexpr Duration kBetweenSamples = 100ms;
// Windows, in samples. Each is twice as long as the one before.
constexpr size_t kShortestWindow = 4;
constexpr size_t kRecentWindow = 32;
constexpr size_t kLongestWindow = 2048;

constexpr double kHeavyRate = 0.25;
constexpr double kLightRate = 0.02;
// Twelve losses to none, for loss that has just begun. Where both lose, chance has many tries, so it takes thirty.
constexpr double kDeviationsAtOnset = 3.4;
constexpr double kDeviations = 5.4;
constexpr Duration kWaryAfterBothLost = 30s;
constexpr uint32_t kLeastSpells = 4;  // An outage loses many probes, but all at once.
constexpr uint32_t kLossesThatCount = 4;
// A machine is cleared when so many losses, at the rate for which it was blamed, have failed to come.
constexpr double kMissingLossesToClear = 12;
constexpr uint32_t kAnswersInTrial = 32;  // at most, for heavy loss: a standby that is held down has no time for more

constexpr Duration kRoutinePause = 100ms;
constexpr Duration kGentlePause = 36ms;
constexpr int kGentleBurst = 5;
constexpr Duration kQuickPause = 4ms;
constexpr Duration kPauseOnceLossy = 24ms;

}  // namespace

void LossComparison::Step(const std::array<LossCounts, 2>& counts) {
  const bool is_first = samples_.empty();
  if (is_first) samples_.resize(2);
  if (watch_.AwakeSince(sampled_at_) >= kBetweenSamples) {
    sampled_at_ = watch_.awake();
    samples_.push_back(samples_.back());
    if (samples_.size() > kLongestWindow + 1) samples_.pop_front();
  }
  for (const Side side : kSides) {
    const LossCounts& now = counts[Index(side)];
    Totals& totals = samples_.back()[Index(side)];
    if (std::exchange(retransmissions_[Index(side)], now.retransmissions) != now.retransmissions)
      retransmitted_at_ = watch_.awake();
    if (now.answered != totals.answered) answered_at_ = watch_.awake();
    if (now.scattered != totals.lost) blames_[Index(side)].answered_at_last_loss = now.answered;
    const Totals& before = samples_[samples_.size() - 2][Index(side)];
    totals = {now.answered, now.scattered, now.widespread, before.spells + (now.scattered != before.lost)};
  }
  if (is_first) samples_.assign(2, std::array(samples_.back()));
  if (both_lose()) both_lost_at_ = watch_.awake();
  for (const Side side : kSides) Judge(side);
}

// A limit allows a short burst after a quiet time. So the first sign of loss is followed by a few probes at once.
bool LossComparison::PollProbe() {
  const AwakeTime now = watch_.awake();
  if (now < probed_at_ + kQuickPause) return false;
  const Duration pause = PauseBetweenProbes();
  if (now < probed_at_ + pause && (pause == kRoutinePause || now < gentle_at_)) return false;
  probed_at_ = now;
  gentle_at_ = std::clamp(gentle_at_, now - kGentleBurst * kGentlePause, now) + kGentlePause;
  return true;
}

// Quick probes could exceed a rate limit, and so cause the loss that they find. So they begin only when one machine has
// lost several gentle ones within a second, which neither a limit nor a chance loss brings about.
Duration LossComparison::PauseBetweenProbes() const {
  const bool is_wary = watch_.AwakeSince(both_lost_at_) < kWaryAfterBothLost;
  Duration pause = watch_.AwakeSince(retransmitted_at_) < 1s ? kGentlePause : kRoutinePause;
  for (const Side side : kSides) {
    if (of(side) == Loss::kHeavy) return kPauseOnceLossy;
    if (of(side) == Loss::kLight) pause = std::min(pause, kPauseOnceLossy);
    const Totals lately = InLast(1s / kBetweenSamples, side);
    const bool loses =
        lately.lost >= kLossesThatCount && lately.rate() >= kHeavyRate / (of(side) == Loss::kNone ? 4 : 1);
    if (lately.lost > 0) pause = std::min(pause, loses && !is_wary ? kQuickPause : kGentlePause);
  }
  return pause;
}

void LossComparison::Judge(Side side) {
  Blame& blame = blames_[Index(side)];
  const uint32_t answers = samples_.back()[Index(side)].answered - blame.answered_at_last_loss;
  const bool is_shared =
      both_lose() && 2 * InLast(kRecentWindow, Other(side)).rate() > InLast(kRecentWindow, side).rate();
  if (blame.loss != Loss::kNone &&
      (answers >= blame.answers_to_clear || is_shared || watch_.AwakeSince(answered_at_) >= kEvidenceLasts)) {
    blame.loss = Loss::kNone;
    return void(samples_.erase(samples_.begin(), samples_.end() - 2));
  }
  const Totals lately = InLast(2 * kRecentWindow, side);
  if (blame.loss == Loss::kHeavy && lately.probes() > 128 && lately.rate() < kHeavyRate / 2)
    Set(side, Loss::kLight, lately.rate());

  const bool is_wary = watch_.AwakeSince(both_lost_at_) < kWaryAfterBothLost;
  double highest_rate = 0;  // A long window may hold a short fault, which must not take that long to clear.
  for (size_t window = kShortestWindow; window <= kLongestWindow && blame.loss != Loss::kHeavy; window *= 2) {
    const Totals own = InLast(window, side), mates = InLast(window, Other(side));
    if (own.lost >= 2 * kLossesThatCount) highest_rate = std::max(highest_rate, own.rate());
    if (answers * highest_rate >= kMissingLossesToClear) return;
    if (own.spells < kLeastSpells || mates.probes() == 0 || own.rate() < std::max(kLightRate, 2 * mates.rate()))
      continue;
    const double losses = own.lost + mates.lost, share = own.probes() / (own.probes() + mates.probes());
    const double deviations = (own.lost - share * losses) / std::sqrt(losses * share * (1 - share));
    const bool is_heavy = window <= kRecentWindow && own.rate() >= kHeavyRate && 4 * own.widespread >= own.lost;
    if (deviations < (is_heavy && !is_wary ? kDeviationsAtOnset : kDeviations)) continue;
    if (is_heavy || blame.loss == Loss::kNone) Set(side, is_heavy ? Loss::kHeavy : Loss::kLight, highest_rate);
  }
}

void LossComparison::Set(Side side, Loss loss, double rate) {
  blames_[Index(side)].loss = loss;
  const auto answers = static_cast<uint32_t>(kMissingLossesToClear / std::max(rate, kLightRate));
  blames_[Index(side)].answers_to_clear = loss == Loss::kHeavy ? std::min(answers, kAnswersInTrial) : answers;
}

void LossComparison::Forget() {
  samples_.clear();
  blames_ = {};
}

void LossComparison::Inherit(Side side) {
  const Totals lately = InLast(kRecentWindow, side);
  if (lately.spells >= kLeastSpells - 1 && of(side) != Loss::kHeavy) Set(side, Loss::kHeavy, kHeavyRate);
}

LossComparison::Totals LossComparison::InLast(size_t samples, Side side) const {
  if (samples_.empty()) return {};
  const Totals& now = samples_.back()[Index(side)];
  const Totals& then = samples_[samples_.size() - 1 - std::min(samples, samples_.size() - 1)][Index(side)];
  return {now.answered - then.answered, now.lost - then.lost, now.widespread - then.widespread,
          now.spells - then.spells};
}

bool LossComparison::both_lose() const {
  return std::ranges::all_of(kSides, [&](Side side) {
    const Totals lately = InLast(kRecentWindow, side);
    return lately.lost >= kLossesThatCount && lately.rate() >= 2 * kLightRate;
  });
}

bool LossComparison::LosesMuch(Side side) const {
  const Totals lately = InLast(kRecentWindow / 2, side);
  return lately.spells >= kLeastSpells && lately.rate() >= kHeavyRate;
}

}  // namespace hitless::pair
