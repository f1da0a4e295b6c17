#pragma once

#include <algorithm>

#include "judge/evidence/run.h"

namespace hitless::judge {

// Cuts a run into equal slices of time, few enough to plot.
class Bins {
 public:
  explicit Bins(const Run& run)
      : start_(run.load_start),
        width_(kNarrowest * ((run.end - run.load_start) / (kNarrowest * kMost) + 1)),
        count_((run.end - run.load_start) / width_ + 1) {}

  size_t Of(Time time) const { return std::clamp<int64_t>((time - start_) / width_, 0, count_ - 1); }
  size_t count() const { return count_; }
  Duration width() const { return width_; }

 private:
  static constexpr Duration kNarrowest = 50ms;
  static constexpr int64_t kMost = 1500;

  Time start_;
  Duration width_;
  int64_t count_;
};

}  // namespace hitless::judge
