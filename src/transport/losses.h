#pragma once

#include <algorithm>
#include <cmath>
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
    return std::pow(cable(), in_a_row) < kTooRareForChance || lately_ > MostExplained();
  }

 private:
  static constexpr double kDatagramsRemembered = 256;
  static constexpr double kGentleRemembered = 128;
  static constexpr double kUsualCable = 0.02;  // at worst
  static constexpr double kWorstCable = 0.5;   // A policer may take gentle datagrams too, and must not be flooded.
  static constexpr double kTooRareForChance = 1e-5;  // Three in a row are, on a usual cable.
  static constexpr double kLeastExcess = 0.055;
  static constexpr double kMargin = 1.25;

  double cable() const { return std::max(cable_, kUsualCable); }
  double MostExplained() const { return kLeastExcess + kMargin * cable(); }

  double lately_ = 0;  // Both are shares.
  double cable_ = 0;
};

}  // namespace hitless::transport
