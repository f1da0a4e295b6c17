#pragma once

#include <chrono>

namespace hitless {

using namespace std::chrono_literals;

// The core is handed the time, so its clock has no now(). On Linux an Instant is CLOCK_MONOTONIC.
// Instants of two machines are never compared.
struct Clock {
  using duration = std::chrono::nanoseconds;
};

using Duration = Clock::duration;
using Instant = std::chrono::time_point<Clock>;

inline constexpr Instant kNever = Instant::max();
// Earlier than any timeout reaches, yet safe to subtract from and to add to.
inline constexpr Instant kLongAgo{Duration::min() / 4};

// A second clock, which stands still while the node is not running (pair::Watch). Leases and the peers' timers go by
// Instant. Whatever judges that somebody else is slow or silent goes by AwakeTime. The two cannot be mixed.
struct AwakeClock {
  using duration = Duration;
};

using AwakeTime = std::chrono::time_point<AwakeClock>;

inline constexpr AwakeTime kNeverAwake = AwakeTime::max();
inline constexpr AwakeTime kLongAgoAwake{kLongAgo.time_since_epoch()};

inline double Milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }
inline Duration FromSeconds(double seconds) { return Duration(static_cast<Duration::rep>(seconds * 1e9)); }

}  // namespace hitless
