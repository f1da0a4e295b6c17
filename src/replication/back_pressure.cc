#include "replication/back_pressure.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace hitless::replication {
namespace {

constexpr Duration kLongestPeriod = 240ms;
// Half of them, which is what requests get, cover a commit that waits for a loss to be mended each way.
constexpr int kRoundTripsInPeriod = 6;
constexpr int kPeriodsUntilRelieved = 4;

constexpr double kLeastLimit = 128 * kKiB;
constexpr double kGreatestLimit = 32 * kMiB;  // a period of 1.5 million messages a second

// Of the link, for requests. The peers are held to the rest, so requests that have had clearly more are the ones to
// wait.
constexpr double kLeastShare = 1.0 / 7;
constexpr double kGreatestShare = 0.65;
// Above the wait that mailbox::RequestWindow allows, or a greater share would widen the window and so sustain itself.
constexpr Duration kShareGrowsFrom = 200ms;
constexpr Duration kShareGrowsOver = 300ms;
// Of the limit. Only a mate that is catching up gets so far behind, and it must then gain on the log.
constexpr double kFarBehind = 2;
constexpr double kClearlyMore = 1.15;

}  // namespace

size_t BackPressure::Limit(double share) const {
  return static_cast<size_t>(
      std::min(share * std::max(acknowledged_per_period_, kLeastLimit), std::max(share, 1.0) * kGreatestLimit));
}

// At a steady rate this comes to that rate times the period. While the link has room, it doubles in each round trip.
void BackPressure::OnAcknowledged(AwakeTime awake, size_t bytes) {
  const Duration passed = awake - std::exchange(acknowledged_at_, awake);
  const double kept = Milliseconds(period_length_) / Milliseconds(period_length_ + passed);
  acknowledged_per_period_ = (acknowledged_per_period_ + bytes) * kept;
  requests_per_period_ *= kept;
}

Duration BackPressure::Note(AwakeTime awake, const Reading& reading) {
  period_length_ = std::min(kShortestPeriod + kRoundTripsInPeriod * reading.round_trip, kLongestPeriod);
  const double urgency = Milliseconds(reading.applications_wait - kShareGrowsFrom) / Milliseconds(kShareGrowsOver);
  share_ = std::lerp(kLeastShare, kGreatestShare, std::clamp(urgency, 0.0, 1.0));
  // One large message fills the backlog on any link. Only a slow one keeps it so.
  period_.pressed |= IsHalfFull(reading.backlog) && reading.delay >= period_length_ / 4;
  period_.full |= HoldsPackets(reading.backlog) && reading.delay >= period_length_ / 2;
  longest_commit_ = std::max(longest_commit_, reading.delay);
  if (awake - judged_at_ < period_length_) return 0s;

  const AwakeTime began_at = std::exchange(judged_at_, awake);
  const Period period = std::exchange(period_, {});
  const Duration relief = kPeriodsUntilRelieved * period_length_;
  full_since_ = period.full ? std::min(full_since_, began_at) : kNeverAwake;
  if (!period.full) longest_commit_ = 0s;
  if (!period.pressed) {
    if (awake - pressed_until_ >= relief) pressed_since_ = kNeverAwake;
    return 0s;
  }
  pressed_since_ = std::min(pressed_since_, began_at);
  pressed_until_ = awake;
  if (pressed_for() > 2 * relief) lasted_until_ = awake;
  return awake - began_at;
}

Duration BackPressure::full_for() const {
  return std::max<Duration>(judged_at_ - std::min(full_since_, judged_at_) - excused(), 0s);
}

bool BackPressure::HoldsRequests(size_t backlog) const {
  if (backlog >= Limit(kFarBehind)) return requests_per_period_ >= Limit(kLeastShare);
  return IsHalfFull(backlog) && requests_per_period_ >= Limit(share_);
}

Duration BackPressure::PeersExcess(size_t backlog) const {
  if (!IsHalfFull(backlog) || requests_per_period_ > Limit(kClearlyMore * share_)) return 0s;
  return std::chrono::duration_cast<Duration>(period_length_ * (static_cast<double>(backlog) / Limit(1) - 0.5));
}

// They queue with the log, and one peer's window can be more than a thin link carries in the time that a commit has.
bool BackPressure::HasRoomForPacket(size_t queued) const {
  return pressed_since_ == kNeverAwake || !IsHalfFull(std::max(queued, period_.packet_bytes));
}

}  // namespace hitless::replication
