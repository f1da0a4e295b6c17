#include "pair/loss_tally.h"

#include <algorithm>
#include <utility>

#include "pair/reachability_probe.h"

namespace hitless::pair {
namespace {

constexpr uint32_t kProbesInBatch = 16;
constexpr double kWeightOfMatesLoss = 3;
constexpr double kBearableRate = 1.0 / 24;
constexpr double kMostScoreForBatch = 6;  // so that no single burst convicts
constexpr double kScoreForDoubt = 1;
constexpr double kScoreToConvict = 32;
// A mate that cannot probe, because its address is held down, is taken to lose as it last did, and at least this.
constexpr double kLeastRateOfIdleMate = 1.0 / 16;
constexpr Duration kMatesRateStands = 1min;
// A verdict ends when so many losses, at the rate that led to it, have failed to come.
constexpr uint64_t kMissingLossesToAcquit = 12;

}  // namespace

void LossTally::Count(bool lost, const Coverage& mate) {
  counted_at_ = watch_.awake();
  answers_in_a_row_ = lost ? 0 : answers_in_a_row_ + 1;
  batch_.lost += lost;
  if (++batch_.probes < kProbesInBatch) return;

  const Counts batch = std::exchange(batch_, {});
  const double excused = batch.probes * (kBearableRate + kWeightOfMatesLoss * MatesRate(mate));
  score_ = std::min(score_ + std::min(batch.lost - excused, kMostScoreForBatch), kScoreToConvict);
  if (!convicts_) since_zero_ = {since_zero_.probes + batch.probes, since_zero_.lost + batch.lost};
  convicts_ |= score_ >= kScoreToConvict;
  const bool has_stopped =
      uint64_t{answers_in_a_row_} * since_zero_.lost >= kMissingLossesToAcquit * since_zero_.probes;
  if (score_ <= 0 || has_stopped) Acquit();
}

double LossTally::MatesRate(const Coverage& mate) {
  const Counts before = std::exchange(mates_, {mate.answered + mate.lost, mate.lost});
  const Counts since{mates_.probes - before.probes, mates_.lost - before.lost};
  // The counts of another process do not continue those that we have.
  const bool is_credible = since.probes >= kProbesInBatch / 4 && since.probes <= 8 * kProbesInBatch;
  if (is_credible && since.lost <= since.probes) {
    mate_counted_at_ = watch_.awake();
    const double rate = static_cast<double>(since.lost) / since.probes;
    mates_rate_ += (rate - mates_rate_) / 2;
    return rate;
  }
  return std::max(watch_.AwakeSince(mate_counted_at_) < kMatesRateStands ? mates_rate_ : 0, kLeastRateOfIdleMate);
}

void LossTally::Expire() {
  if (watch_.AwakeSince(counted_at_) >= kVerdictOutlastsPeer) Acquit();
}

void LossTally::Acquit() {
  score_ = 0;
  convicts_ = false;
  since_zero_ = {};
}

bool LossTally::in_doubt() const { return score_ >= kScoreForDoubt; }

}  // namespace hitless::pair
