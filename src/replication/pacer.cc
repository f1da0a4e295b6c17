#include "replication/pacer.h"

#include <algorithm>

namespace hitless::replication {
namespace {

constexpr size_t kLeastWindow = 32 * kKiB;
constexpr size_t kGreatestWindow = 16 * kMiB;
constexpr size_t kPerTurn = 128 * kKiB;  // a millisecond of a 1 Gbit/s link, so that one batch is not itself a queue
constexpr Duration kTolerableQueue = 4ms;
constexpr Duration kStandingAfter = 50ms;

}  // namespace

size_t Pacer::allowance() const {
  // The first batch may be the only one that ever meets no queue, so its delay should not be mostly its own length.
  const bool first = in_flight_ == 0 && least_delay_ == Duration::max();
  return std::min(first ? kLeastWindow : kPerTurn, window_ - std::min(window_, in_flight_));
}

void Pacer::OnAcknowledged(size_t bytes, Duration delay, Instant now) {
  in_flight_ -= bytes;
  least_delay_ = std::min(least_delay_, delay);
  // A whole window acknowledged changes it by a quarter.
  const size_t step = std::min(bytes, window_) / 4;
  if (delay <= least_delay_ + kTolerableQueue) {
    prompt_at_ = now;
    window_ = std::min(window_ + step, kGreatestWindow);
  } else if (prompt_at_ < now - kStandingAfter) {
    window_ = std::max(window_ - step, kLeastWindow);
  }
}

}  // namespace hitless::replication
