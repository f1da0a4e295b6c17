#pragma once

#include <algorithm>
#include <map>
#include <optional>

namespace hitless::host {

// How much of each core's time interrupts have taken of late.
//
// A network card's queues interrupt only some of the cores, and take a fifth of each at the peak. The loop is the one
// thread that all others wait for, so it is better off on another. The scheduler leaves a real-time thread where it is.
class InterruptLoads {
 public:
  // For each interval, with the share of it that they took.
  void Note(int core, double share) { shares_[core] += (share - shares_[core]) / kIntervalsToLearn; }

  // A core that has far fewer than this one, if there is any.
  std::optional<int> QuieterThan(int core) const {
    const auto own = shares_.find(core);
    if (own == shares_.end() || own->second < kWorthMoving) return std::nullopt;
    const auto quietest = std::ranges::min_element(shares_, {}, [](const auto& each) { return each.second; });
    return 2 * quietest->second < own->second ? std::optional(quietest->first) : std::nullopt;
  }

 private:
  static constexpr int kIntervalsToLearn = 8;  // The kernel counts in hundredths of a second.
  static constexpr double kWorthMoving = 0.06;

  std::map<int, double> shares_;
};

}  // namespace hitless::host
