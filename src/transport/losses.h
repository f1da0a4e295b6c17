#pragma once

#include <algorithm>
#include <cstddef>

namespace hitless::transport {

// Whether datagrams are being lost to an overflow, as of a short queue or a policer, which no delay shows.
//
// They are if they are lost more often, or in longer runs, than the cable explains. What the cable loses is learnt
// from the datagrams that were sent *gently*, with so few others in flight that no smaller window could have saved
// them.
class Losses {
 public:
  void Note(bool lost, bool gentle) {
    lately_ += (lost - lately_) / kDatagramsRemembered;
    if (gentle) cable_ = std::min(cable_ + (lost - cable_) / kGentleRemembered, kWorstCable);
  }
  // The window has shrunk for these losses. However many they were, only new ones can shrink it again.
  void Discount() { lately_ = std::min(lately_, MostExplained()); }

  bool ShowOverflow(size_t in_a_row) const {
    return (in_a_row >= kRunThatShowsOverflow && cable_ < kBadCable) || lately_ > MostExplained();
  }

 private:
  static constexpr double kDatagramsRemembered = 256;
  static constexpr double kGentleRemembered = 128;
  static constexpr size_t kRunThatShowsOverflow = 3;  // By chance, at a loss of 2%, once in 125,000 datagrams.
  static constexpr double kShareThatShowsOverflow = 0.08;
  static constexpr double kBadCable = 0.05;   // Its losses come in runs too, by chance or in bursts.
  static constexpr double kWorstCable = 0.4;  // A policer may take gentle datagrams too, and must not be flooded.

  // Both shares are noisy, so there is a wide margin between them.
  double MostExplained() const { return std::max(kShareThatShowsOverflow, kShareThatShowsOverflow / 2 + 2 * cable_); }

  double lately_ = 0;  // Both are shares.
  double cable_ = 0;
};

}  // namespace hitless::transport
