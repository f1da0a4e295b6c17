#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>

#include "base/time.h"

namespace hitless::sim {

// The only source of chance in a run (SplitMix64). The standard distributions differ between libraries, so a seed
// would not replay everywhere with them.
class Dice {
 public:
  explicit Dice(uint64_t seed) : state_(seed) {}

  uint64_t Next() {
    uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }

  bool Percent(unsigned chance) { return chance > 0 && Next() % 100 < chance; }
  size_t Below(size_t limit) { return Next() % limit; }
  size_t Between(size_t low, size_t high) { return low + Below(high - low + 1); }
  Duration Between(Duration low, Duration high) { return low + Duration(Below((high - low).count() + 1)); }

  // Each doubling of the range is as likely as any other, so that both ends get their share.
  size_t Spread(size_t low, size_t high) {
    size_t doublings = 0;
    while ((low << (doublings + 1)) < high) ++doublings;
    const size_t from = low << Below(doublings + 1);
    return Between(from, std::min(2 * from, high));
  }
  Duration Spread(Duration low, Duration high) { return Duration(Spread(size_t(low.count()), size_t(high.count()))); }

  template <typename T>
  T OneOf(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace hitless::sim
