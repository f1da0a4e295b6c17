#include "transport/window.h"

namespace hitless::transport {
namespace {

constexpr double kFewestSegments = 8;
constexpr double kGreatestWindow = 8 * kMiB;
constexpr double kBackOff = 0.7;                                          // RFC 9438, 4.6
constexpr double kCongestedGrowth = 3 * (1 - kBackOff) / (1 + kBackOff);  // segments a round trip; RFC 9438, 4.3
constexpr double kCalmGrowth = 0.25;                                      // of the window, in a round trip
constexpr double kAssuredBytesPerMs = 40'000;                             // twice the rated log
constexpr Duration kCalmAfter = 50ms;
// TCP takes seconds to regain what it gives up at a loss, and we must not take that meanwhile.
constexpr Duration kSharedCalmAfter = 4s;
constexpr int kCalmsUntilDoubling = 20;  // as at first

// The loop sends once in a turn, so it may catch up on about that much.
constexpr Duration kPacingCredit = 2ms;
constexpr double kPacingGain = 2;

}  // namespace

Duration Window::calm_after() const { return sharing_ == Sharing::kShared ? kSharedCalmAfter : kCalmAfter; }

// On a network of our own, delay may be a busy host's or a longer route's, which no window cures. If it is a queue of
// ours, that will overflow, and the losses show it.
double Window::LeastOnDelayAlone(const RoundTrip& round_trip) const {
  return sharing_ == Sharing::kShared ? 0 : std::max(kFirst, kAssuredBytesPerMs * Milliseconds(round_trip.floor()));
}

bool Window::IsCalm(Instant now, const RoundTrip& round_trip) const {
  return !round_trip.queue_stands() && now - congested_at_ >= calm_after() + 2 * round_trip.floor();
}

Window::Sent Window::OnSent(Instant now, size_t size, size_t in_flight, const RoundTrip& round_trip) {
  const auto takes = std::chrono::duration_cast<Duration>(round_trip.smoothed() * (size / (kPacingGain * bytes_)));
  paced_until_ = std::max(paced_until_, now - kPacingCredit) + takes;
  // On a shared network, others may have filled the queue that a gentle datagram is lost to.
  return {.at = now, .gentle = sharing_ == Sharing::kOurs && in_flight <= kFewestSegments * segment_size_};
}

void Window::OnArrived(Instant now, const Sent& sent, size_t size, size_t in_flight, const RoundTrip& round_trip) {
  losses_.Note(/*lost=*/false, sent.gentle);
  if (2 * in_flight < bytes()) return;  // A window that is not used has not been tested (RFC 7661).
  const double calm_growth = now - congested_at_ > kCalmsUntilDoubling * calm_after() ? 1 : kCalmGrowth;
  const double growth = IsCalm(now, round_trip) ? calm_growth : kCongestedGrowth * segment_size_ / bytes_;
  bytes_ = std::min(bytes_ + growth * size, kGreatestWindow);
}

void Window::OnLost(Instant now, const Sent& sent, size_t in_a_row, const RoundTrip& round_trip) {
  losses_.Note(/*lost=*/true, sent.gentle);
  if (sent.at <= overflowed_at_) losses_.Discount();
  if (sent.at <= congested_at_) return;  // once in a round trip
  const bool overflows = losses_.ShowOverflow(in_a_row);
  const double least = std::max(kFewestSegments * segment_size_, overflows ? 0 : LeastOnDelayAlone(round_trip));
  if (!overflows && !round_trip.queue_stands()) return;
  if (overflows) {
    overflowed_at_ = now;
    losses_.Discount();
  }
  bytes_ = std::max(bytes_ * kBackOff, std::min(bytes_, least));
  congested_at_ = now;
}

}  // namespace hitless::transport
