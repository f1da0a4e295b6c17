#include "replication/pacer.h"

#include <algorithm>
#include <utility>

namespace hitless::replication {
namespace {

constexpr size_t kLeastWindow = 32 * kKiB;
constexpr size_t kGreatestWindow = 16 * kMiB;
constexpr size_t kPerTurn = 128 * kKiB;  // a millisecond of a 1 Gbit/s link, so that one batch is not itself a queue
constexpr Duration kTolerableQueue = 4ms;
constexpr Duration kStandingAfter = 50ms;
constexpr Duration kPeriod = 500ms;

}  // namespace

size_t Pacer::allowance() const {
  // The first batch may be the only one that ever meets no queue, so its delay should not be mostly its own length.
  const bool first = in_flight_ == 0 && least_delay_ == Duration::max();
  const size_t window = std::min(window_, limit_);
  const size_t room = std::max<size_t>(window - std::min(window, in_flight_), std::max<int64_t>(earned_, 0));
  return std::min(first ? kLeastWindow : kPerTurn, room);
}

void Pacer::OnSealed(size_t live_bytes, size_t snapshot_bytes) {
  const int64_t change = static_cast<int64_t>(live_bytes / 2) - static_cast<int64_t>(snapshot_bytes);
  earned_ = guaranteed_ ? std::clamp<int64_t>(earned_ + change, -int64_t{kGreatestWindow}, kPerTurn) : 0;
}

void Pacer::OnAcknowledged(size_t bytes, Duration delay, AwakeTime awake) {
  in_flight_ -= bytes;
  NoteDelay(delay, awake);
  // A whole window acknowledged changes it by a quarter.
  const size_t step = std::min(bytes, window_) / 4;
  if (delay <= least_delay_ + kTolerableQueue + tolerated_) {
    prompt_at_ = awake;
    window_ = std::min(window_ + step, kGreatestWindow);
  } else if (prompt_at_ < awake - kStandingAfter) {
    window_ = std::max(window_ - step, kLeastWindow);
  }
}

// A queue drains or grows. Delay that stays the same though the window is at its least is the path's, which has
// changed.
void Pacer::NoteDelay(Duration delay, AwakeTime awake) {
  if (period_began_ < awake - kPeriod) {
    const bool steady = std::chrono::abs(least_in_period_ - least_in_last_period_) < kTolerableQueue / 4;
    if (steady && window_ == kLeastWindow && prompt_at_ < period_began_) {
      least_delay_ = least_in_period_ - kTolerableQueue / 2;  // Some of it may be ours after all.
    }
    least_in_last_period_ = std::exchange(least_in_period_, delay);
    period_began_ = awake;
  }
  least_in_period_ = std::min(least_in_period_, delay);
  least_delay_ = std::min(least_delay_, delay);
}

}  // namespace hitless::replication
