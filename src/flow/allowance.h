#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::flow {

// How many bytes all peers together may send. The shards only read it.
struct Allowance {
  uint64_t granted = 0;   // so far
  double most_saved = 0;  // of that, by those who do not use their part; zero while there is no limit
  double habit = 0;       // of all associations together
  double even = 0;        // the part that is divided evenly, and not by habit
  Duration wait{};        // of the peers' packets
  Duration linger{};      // of our answers

  bool limits() const { return most_saved > 0; }
  // Whether a peer's timer may fire before its SACK comes.
  bool outlasts_timers() const { return wait + linger > 60ms; }
};

// A *habit* is the bytes that were sent lately. Those of so long ago count for a third.
inline constexpr Duration kHabitLasts = 4s;

// What is left of a sum that forgets over `memory`, after `passed`.
inline double Kept(Duration passed, Duration memory) {
  return static_cast<double>(memory.count()) / static_cast<double>((memory + passed).count());
}

// One association's part of the allowance; see journal/one-policy.md.
//
// Messages wait equally long if every association is short by the same fraction of its traffic. A narrow window hides
// that traffic, so the parts follow the habits. Then an association that begins to flood also bears its flood alone.
// At least a fifth is divided evenly among the peers, and among each one's associations. So a quiet association can
// become a busy one, and in a lasting overload all peers come to have the same.
//
// The part is a rate, and the window is what the association has earned by it and not yet used. So it does not depend
// on the round trip.
class Meter {
 public:
  // For each SACK, with the bytes of new DATA that it covers. Returns the most that it may offer.
  size_t Offer(Instant now, const Allowance& allowance, size_t bytes, auto&& count_sharers) {
    habit_ = static_cast<float>(habit_ * Kept(SinceLastOffer(now), kHabitLasts) + static_cast<double>(bytes));
    offered_at_ms_ = MillisecondsOf(now);
    const auto granted_kib = static_cast<uint32_t>(allowance.granted / kKiB);
    const double granted = double{kKiB} * (granted_kib - std::exchange(granted_kib_, granted_kib));
    if (!allowance.limits()) {
      earned_ = kUnlimited;
      return SIZE_MAX;
    }
    const double part = std::lerp(std::min(habit_ / (allowance.habit + 1), 1.0), 1.0 / count_sharers(), allowance.even);
    const double most = part * allowance.most_saved;
    const double earned = earned_ == kUnlimited ? most / 4 + kOnePacket : earned_ + part * granted - bytes;
    earned_ = static_cast<float>(std::clamp(earned, 0.0, most + kOnePacket));
    return std::max(static_cast<size_t>(earned_), kNarrowestWindow);
  }

  // Raises what it has earned towards `wanted`, out of `fund`. Returns what it then has.
  size_t TopUp(size_t wanted, size_t& fund) {
    const size_t more = std::min(wanted - std::min(wanted, static_cast<size_t>(earned_)), fund);
    fund -= more;
    return static_cast<size_t>(earned_ += static_cast<float>(more));
  }

  Duration SinceLastOffer(Instant now) const { return 1ms * (MillisecondsOf(now) - offered_at_ms_); }

 private:
  static constexpr double kOnePacket = 1500;
  // It lets a peer have the one chunk in flight that it may always have (RFC 9260, 6.1), without a closed window.
  static constexpr size_t kNarrowestWindow = 256;
  static constexpr float kUnlimited = -1;

  static uint32_t MillisecondsOf(Instant time) { return static_cast<uint32_t>(time.time_since_epoch() / 1ms); }

  uint32_t offered_at_ms_ = 0;  // These two wrap.
  uint32_t granted_kib_ = 0;    // by then
  float habit_ = 0;
  float earned_ = kUnlimited;
};

}  // namespace hitless::flow
