#include "replication/pacer.h"

#include <algorithm>

namespace hitless::replication {
namespace {

constexpr size_t kLeastWindow = 32 * kKiB;
constexpr size_t kGreatestWindow = 16 * kMiB;
constexpr size_t kPerTurn = 128 * kKiB;  // a millisecond of a 1 Gbit/s link, so that one batch is not itself a queue
constexpr Duration kTolerableQueue = 4ms;

}  // namespace

size_t Pacer::allowance() const { return std::min(kPerTurn, window_ - std::min(window_, in_flight_)); }

void Pacer::OnAcknowledged(size_t bytes, Duration delay) {
  in_flight_ -= bytes;
  least_delay_ = std::min(least_delay_, delay);
  // A whole window acknowledged changes it by a quarter.
  const size_t step = std::min(bytes, window_) / 4;
  const bool queueing = delay > least_delay_ + kTolerableQueue;
  window_ = std::clamp(queueing ? window_ - step : window_ + step, kLeastWindow, kGreatestWindow);
}

}  // namespace hitless::replication
