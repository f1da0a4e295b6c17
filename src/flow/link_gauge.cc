#include "flow/link_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "flow/allowance.h"

namespace hitless::flow {
namespace {

constexpr Duration kLongestPeriod = 240ms;
// Half of them, which is what requests get, cover a commit that waits for a loss to be mended each way.
constexpr int kRoundTripsInPeriod = 6;
constexpr int kPeriodsUntilRelieved = 4;

constexpr double kLeastLimit = 128 * kKiB;
constexpr double kGreatestLimit = 32 * kMiB;  // a period of 1.5 million messages a second

}  // namespace

double LinkGauge::FillByBytes(size_t backlog) const {
  return static_cast<double>(backlog) / std::clamp(acknowledged_per_period_, kLeastLimit, kGreatestLimit);
}

// At a steady rate this comes to that rate times the period. While the link has room, it doubles in each round trip.
void LinkGauge::OnAcknowledged(AwakeTime awake, size_t bytes) {
  const Duration passed = awake - std::exchange(acknowledged_at_, awake);
  const double kept = Milliseconds(period_length_) / Milliseconds(period_length_ + passed);
  acknowledged_per_period_ = (acknowledged_per_period_ + bytes) * kept;
  period_.acknowledged_bytes += bytes;
}

Duration LinkGauge::Note(AwakeTime awake, const Reading& reading) {
  period_length_ = std::min(kShortestPeriod + kRoundTripsInPeriod * reading.round_trip, kLongestPeriod);
  // One large message fills the backlog on any link. Only a slow one keeps it so.
  period_.pressed |= FillByBytes(reading.backlog) >= 0.5 && reading.delay >= period_length_ / 4;
  period_.full |= FillByBytes(reading.backlog) >= 1 && reading.delay >= period_length_ / 2;
  lag_ = reading.awaits_admission ? std::min(Milliseconds(reading.delay) / Milliseconds(period_length_), 1.0) : 0;
  longest_commit_ = std::max(longest_commit_, reading.delay);
  if (awake - judged_at_ < period_length_) return 0s;

  const AwakeTime began_at = std::exchange(judged_at_, awake);
  const Period period = std::exchange(period_, {});
  const Duration relief = kPeriodsUntilRelieved * period_length_;
  full_since_ = period.full ? std::min(full_since_, began_at) : kNeverAwake;
  if (!period.full) longest_commit_ = 0s;
  NoteRate(awake - began_at, period);
  if (!period.pressed) {
    if (awake - pressed_until_ >= relief) pressed_since_ = kNeverAwake;
    return 0s;
  }
  pressed_since_ = std::min(pressed_since_, began_at);
  pressed_until_ = awake;
  if (pressed_for() > 2 * relief) lasted_until_ = awake;
  return awake - began_at;
}

void LinkGauge::NoteRate(Duration length, const Period& period) {
  constexpr Duration kUsualOver = 2s;
  const auto bytes = static_cast<double>(period.acknowledged_bytes);
  const bool is_pressed = period.pressed || pressed_since_ != kNeverAwake;
  bytes_while_pressed_ = (pressed_since_ != kNeverAwake ? bytes_while_pressed_ : 0) + bytes;
  if (!is_pressed)
    usual_bytes_per_ms_ = std::lerp(bytes / Milliseconds(length), usual_bytes_per_ms_, Kept(length, kUsualOver));
}

bool LinkGauge::carries_usual_load() const {
  constexpr double kRatedBytesPerMs = 20'000;
  constexpr double kClearlyMore = 1.25;
  return bytes_while_pressed_ >=
         kClearlyMore * std::max(usual_bytes_per_ms_, kRatedBytesPerMs) * Milliseconds(pressed_for());
}

Duration LinkGauge::full_for() const {
  return std::max<Duration>(judged_at_ - std::min(full_since_, judged_at_) - excused(), 0s);
}

// They queue with the log, and one peer's window can be more than a thin link carries in the time that a commit has.
bool LinkGauge::HasRoomForPacket(size_t queued) const {
  return pressed_since_ == kNeverAwake || FillByBytes(std::max(queued, period_.packet_bytes)) < 0.5;
}

}  // namespace hitless::flow
