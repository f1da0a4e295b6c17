#pragma once

#include <optional>

#include "pair/coverage.h"
#include "pair/watch.h"

namespace hitless::pair {

// Finds the loss that is too light for one trial to prove, by keeping a score for as long as it lasts (a CUSUM test).
//
// Each of our losses adds one, and each of the mate's takes away three. If the two machines lose alike, the odds of
// reaching a verdict are under one in 10^8 for each loss, whatever the rate.
class LossTally {
 public:
  explicit LossTally(const Watch& watch) : watch_(watch) {}

  void Count(bool lost, const Coverage& mate);
  // A verdict goes if there has been nobody to ask for a long time.
  void Expire();

  bool in_doubt() const;
  bool convicts() const { return convicts_; }

 private:
  struct Counts {
    uint32_t probes = 0;
    uint32_t lost = 0;
  };

  double MatesRate(const Coverage& mate);
  void Acquit();

  const Watch& watch_;
  double score_ = 0;
  bool convicts_ = false;
  Counts batch_;
  Counts since_zero_;  // of the score
  uint32_t answers_in_a_row_ = 0;
  AwakeTime counted_at_ = kLongAgoAwake;
  Counts mates_;  // as they stood after the last batch
  double mates_rate_ = 0;
  AwakeTime mate_counted_at_ = kLongAgoAwake;
};

}  // namespace hitless::pair
