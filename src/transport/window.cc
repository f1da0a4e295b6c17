#include "transport/window.h"

namespace hitless::transport {
namespace {

constexpr double kFewestSegments = 8;
constexpr double kGreatestWindow = 8 * kMiB;
constexpr double kBackOff = 0.7;                                          // RFC 9438, 4.6
constexpr double kCongestedGrowth = 3 * (1 - kBackOff) / (1 + kBackOff);  // segments a round trip; RFC 9438, 4.3
constexpr double kCalmGrowth = 0.25;                                      // of the window, in a round trip
constexpr size_t kRunThatShowsCongestion = 3;  // By chance, at a loss of 2%, once in 125,000 datagrams.
constexpr double kShareThatShowsCongestion = 0.08;
constexpr double kDatagramsRemembered = 256;
constexpr Duration kCalmAfter = 50ms;
// TCP takes seconds to regain what it gives up at a loss, and we must not take that meanwhile.
constexpr Duration kSharedCalmAfter = 4s;
constexpr int kCalmsUntilDoubling = 20;  // as at first

// The loop sends once in a turn, so it may catch up on about that much.
constexpr Duration kPacingCredit = 2ms;
constexpr double kPacingGain = 2;

}  // namespace

Window::Window(size_t segment_size, Sharing sharing)
    : segment_size_(segment_size), calm_after_(sharing == Sharing::kShared ? kSharedCalmAfter : kCalmAfter) {}

bool Window::IsCalm(Instant now, const RoundTrip& round_trip) const {
  return !round_trip.queue_stands() && now - congested_at_ >= calm_after_ + 2 * round_trip.floor();
}

void Window::OnSent(Instant now, size_t size, const RoundTrip& round_trip) {
  const auto takes = std::chrono::duration_cast<Duration>(round_trip.smoothed() * (size / (kPacingGain * bytes_)));
  paced_until_ = std::max(paced_until_, now - kPacingCredit) + takes;
}

void Window::OnArrived(Instant now, size_t size, size_t in_flight, const RoundTrip& round_trip) {
  lost_lately_ -= lost_lately_ / kDatagramsRemembered;
  if (2 * in_flight < bytes()) return;  // A window that is not used has not been tested (RFC 7661).
  const double calm_growth = now - congested_at_ > kCalmsUntilDoubling * calm_after_ ? 1 : kCalmGrowth;
  const double growth = IsCalm(now, round_trip) ? calm_growth : kCongestedGrowth * segment_size_ / bytes_;
  bytes_ = std::min(bytes_ + growth * size, kGreatestWindow);
}

void Window::OnLost(Instant now, Instant sent_at, size_t in_a_row, const RoundTrip& round_trip) {
  lost_lately_ += (1 - lost_lately_) / kDatagramsRemembered;
  const bool congested =
      round_trip.queue_stands() || in_a_row >= kRunThatShowsCongestion || lost_lately_ > kShareThatShowsCongestion;
  if (!congested || sent_at <= congested_at_) return;  // once in a round trip
  bytes_ = std::max(bytes_ * kBackOff, kFewestSegments * segment_size_);
  congested_at_ = now;
}

}  // namespace hitless::transport
