#pragma once

#include <algorithm>

#include "base/time.h"
#include "pair/processor.h"

namespace hitless::host {

// Tells a node that is starved of its cores from one that is overloaded; see journal/starved-or-overloaded.md.
//
// Threads wait for a core in either case. But a node is starved only if other programs have most of the cores' time,
// or have some while a thread hardly runs at all. It then stays so until they leave some, because what it does about it
// keeps its threads from waiting.
class Starvation {
 public:
  // Over one interval, each as a share of its length.
  struct Usage {
    double cores = 1;          // that the process may run on
    double idle = 0;           // of those, in all
    double others = 0;         // the time that other programs had on them
    double thread_waited = 0;  // for a core, the one that waited most of those that carry traffic
    double thread_ran = 0;
  };
  static constexpr Duration kInterval = 100ms;

  void Note(const Usage& usage) {
    const bool hardly_runs = usage.thread_waited > 8 * usage.thread_ran;
    const bool is_crowded = usage.idle < kLeastIdle && usage.others > usage.cores / (starved_ || hardly_runs ? 8 : 2);
    const bool waits = usage.thread_waited > std::max(kLeastWait, 2 * usage.thread_ran);
    hungry_intervals_ = is_crowded && waits ? hungry_intervals_ + 1 : 0;
    uncrowded_intervals_ = is_crowded ? 0 : uncrowded_intervals_ + 1;
    idle_ += (usage.idle - idle_) / kIntervalsToRecover;
    if (hungry_intervals_ >= kIntervalsToStarve) starved_ = true;
    if (uncrowded_intervals_ >= kIntervalsToRecover) starved_ = false;
  }

  pair::Processor processor() const {
    using enum pair::Processor;
    return starved_ ? kStarved : uncrowded_intervals_ >= kIntervalsToRecover && idle_ >= kIdleToServe ? kFree : kBusy;
  }

 private:
  static constexpr double kLeastIdle = 0.15;  // The kernel counts in hundredths of a second.
  static constexpr double kIdleToServe = 0.3;
  static constexpr double kLeastWait = 0.3;
  static constexpr int kIntervalsToStarve = 2;
  static constexpr int kIntervalsToRecover = 10;

  int64_t hungry_intervals_ = 0;  // these two in a row
  int64_t uncrowded_intervals_ = 0;
  double idle_ = 0;  // smoothed
  bool starved_ = false;
};

}  // namespace hitless::host
