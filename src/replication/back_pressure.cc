#include "replication/back_pressure.h"

#include <algorithm>
#include <utility>

namespace hitless::replication {
namespace {

constexpr Duration kLongestPeriod = 240ms;
// Half of them, which is what requests get, cover a commit that waits for one loss to be mended.
constexpr int kRoundTripsInPeriod = 4;
constexpr int kPeriodsUntilRelieved = 4;

constexpr double kLeastLimit = 128 * kKiB;
constexpr double kGreatestLimit = 8 * kMiB;
// It holds a few packets, so every SACK renews it, and none is needed to open it.
constexpr size_t kNarrowestWindow = 4 * kKiB;

}  // namespace

size_t BackPressure::Limit(double share) const {
  return static_cast<size_t>(std::min(share * std::max(per_period_, kLeastLimit), kGreatestLimit));
}

// At a steady rate this comes to that rate times the period. While the link has room, it doubles in each round trip.
void BackPressure::OnAcknowledged(Instant now, size_t bytes) {
  const Duration passed = now - std::exchange(acknowledged_at_, now);
  per_period_ = (per_period_ + bytes) * Milliseconds(period_) / Milliseconds(period_ + passed);
}

Duration BackPressure::Note(Instant now, Backlog backlog, Duration round_trip) {
  period_ = std::min(kShortestPeriod + kRoundTripsInPeriod * round_trip, kLongestPeriod);
  // One large message fills the backlog on any link. Only a slow one keeps it so.
  held_requests_ |= HoldsRequests(backlog.bytes) && backlog.delay >= period_ / 4;
  held_packets_ |= HoldsPackets(backlog.bytes) && backlog.delay >= period_ / 2;
  if (now - judged_at_ < period_) return 0s;
  const Instant began_at = std::exchange(judged_at_, now);
  JudgePackets(began_at);
  return JudgeRequests(began_at, now);
}

Duration BackPressure::JudgeRequests(Instant began_at, Instant now) {
  if (!std::exchange(held_requests_, false)) {
    if (now - pressed_at_ >= kPeriodsUntilRelieved * period_) pressed_since_ = kNever;
    return 0s;
  }
  pressed_since_ = std::min(pressed_since_, began_at);
  pressed_at_ = now;
  if (now - pressed_since_ > 2 * kPeriodsUntilRelieved * period_) lasted_until_ = now;
  return now - began_at;
}

void BackPressure::JudgePackets(Instant began_at) {
  if (std::exchange(held_packets_, false)) {
    window_ = window_ ? std::max(*window_ / 2, kNarrowestWindow) : Limit(1);
    closed_since_ = std::min(closed_since_, began_at);
  } else if (window_ && *window_ < Limit(1)) {
    *window_ *= 2;
  } else {
    window_.reset();
    closed_since_ = kNever;
  }
}

Duration BackPressure::HeldBack(Instant now, Duration requests_wait) const {
  const auto since = [&](Instant then) { return now - std::min(then, now); };
  return std::max(std::min(requests_wait, since(pressed_since_)), since(closed_since_));
}

}  // namespace hitless::replication
