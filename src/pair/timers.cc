#include "pair/timers.h"

namespace hitless::pair {
namespace {

constexpr Duration kYear = 365 * 24h;
// An idle lone primary renews its lease with each heartbeat, and may be one late.
constexpr Duration kLongestHeartbeatInterval = kLoneLease / 2;
// Beyond this not even a new lease of a lone primary's has the reserve, so it could never send.
constexpr Duration kLongestSuspectAfter = kLeasePerReserve * kLoneLease;

// A lease runs from the heartbeat that the mate has echoed, so it is two intervals old when the next one comes. It must
// then still have the margin that the host needs to send, and must outlast one lost datagram.
Duration LeastSuspectAfter(const Config& config) {
  return 2 * config.heartbeat_interval + std::max(kLeaseMargin, config.heartbeat_interval);
}

// A late log is borne for the longer of the two.
Duration LeastSlowStandby(const Config& config) {
  return config.max_timeout >= kOrdinaryLateness ? 0s : kOrdinaryLateness;
}

// A node must have been able to read the record twice before it believes that nobody writes it. And it must not give up
// a mate that still counts as alive, or that is taking over.
Duration LeastColdStartAfter(const Config& config) {
  return std::max(2 * config.arbiter_poll, 2 * config.longest_silence()) + config.arbiter_timeout;
}

// A tenure must span a poll of the arbiter, and any silence that a takeover waits for.
Duration LeastVacantAfter(const Config& config) {
  return 2 * std::max(config.arbiter_poll + config.arbiter_timeout, config.longest_silence());
}

constexpr Timer kTimers[] = {
    {"arbiter", "poll_ms", &Config::arbiter_poll, 10ms, 1min},
    {"arbiter", "timeout_ms", &Config::arbiter_timeout, 10ms, kLongestArbiterRequest},
    {"failover", "heartbeat_interval_ms", &Config::heartbeat_interval, 500us, kLongestHeartbeatInterval},
    {"failover", "suspect_after_ms", &Config::suspect_after, kLeaseMargin, kLongestSuspectAfter, LeastSuspectAfter,
     " with this heartbeat_interval_ms, or the lease runs out between heartbeats"},
    {"failover", "max_timeout_ms", &Config::max_timeout, 0ms, 1min},
    {"failover", "slow_standby_ms", &Config::slow_standby, 2ms, 1min, LeastSlowStandby,
     " unless max_timeout_ms is, or ordinary load would cost the standby"},
    {"failover", "cold_start_after_ms", &Config::cold_start_after, 100ms, kYear, LeastColdStartAfter,
     ": the arbiter's timeout, and twice the longest of its poll, suspect_after_ms and max_timeout_ms"},
    {"wal", "slow_ms", &Config::slow_wal, 10ms, 1h},
    {"spares", "vacant_after_ms", &Config::vacant_after, 100ms, kYear, LeastVacantAfter,
     ", given the arbiter's poll and the failover timers"},
};

}  // namespace

std::span<const Timer> Timers() { return kTimers; }

const Timer& TimerOf(Duration Config::*value) { return *std::ranges::find(kTimers, value, &Timer::value); }

}  // namespace hitless::pair
