#pragma once

#include "pair/config.h"

namespace hitless::pair {

enum class SteeringMethod : uint8_t { kPlain, kAdoption, kShadowing };

// What a node must know of its mate's file. Settings are changed one machine at a time, so the two may differ.
struct Settings {
  Duration heartbeat_interval{};
  Duration suspect_after{};  // zero until the mate is heard, and from one that is too old
  Duration knock_timeout{};
  SteeringMethod steering = SteeringMethod::kPlain;

  static Settings Of(const Config& config) {
    const SteeringMethod steering = config.shadowing  ? SteeringMethod::kShadowing
                                    : config.adoption ? SteeringMethod::kAdoption
                                                      : SteeringMethod::kPlain;
    return {config.heartbeat_interval, config.suspect_after, config.knock_timeout(), steering};
  }

  bool known() const { return suspect_after > 0s; }
  bool plausible() const {
    return std::min({heartbeat_interval, suspect_after, knock_timeout}) >= 0s &&
           std::max({heartbeat_interval, suspect_after, knock_timeout}) <= 1h && steering <= SteeringMethod::kShadowing;
  }

  // What a pair with these two files can rely on: the longer of each timer, and the lesser steering.
  Settings SharedWith(const Settings& other) const {
    if (!other.known()) return *this;
    return {std::max(heartbeat_interval, other.heartbeat_interval), std::max(suspect_after, other.suspect_after),
            std::max(knock_timeout, other.knock_timeout), std::min(steering, other.steering)};
  }

  friend bool operator==(const Settings&, const Settings&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.heartbeat_interval, self.suspect_after, self.knock_timeout, self.steering);
  }
};

}  // namespace hitless::pair
