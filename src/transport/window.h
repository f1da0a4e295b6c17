#pragma once

#include "base/bytes.h"
#include "transport/losses.h"
#include "transport/round_trip.h"

namespace hitless::transport {

// Whether others live on the network too.
enum class Sharing { kOurs, kShared };

// Congestion control that tells a full queue from a bad cable; see journal/link-transport.md.
//
// A loss counts only if a queue was standing, or if it looks like the work of a short queue or a policer: see Losses.
// Where there is such congestion the window behaves as
// TCP's does, so it shares a network fairly. Where there has been none for a while it grows fast, to whatever the log
// needs.
class Window {
 public:
  // What is kept of each datagram in flight.
  struct Sent {
    Instant at;
    bool gentle = false;
  };

  Window(size_t segment_size, Sharing sharing) : segment_size_(segment_size), sharing_(sharing) {}

  bool HasRoom(size_t in_flight) const { return in_flight < bytes(); }
  // There has been no sign of congestion for a while.
  bool IsCalm(Instant now, const RoundTrip& round_trip) const;
  Instant paced_until() const { return paced_until_; }
  size_t bytes() const { return static_cast<size_t>(bytes_); }

  // In both, `in_flight` includes it.
  Sent OnSent(Instant now, size_t size, size_t in_flight, const RoundTrip& round_trip);
  void OnArrived(Instant now, const Sent& sent, size_t size, size_t in_flight, const RoundTrip& round_trip);
  // It is the last of `in_a_row` that were lost.
  void OnLost(Instant now, const Sent& sent, size_t in_a_row, const RoundTrip& round_trip);

 private:
  static constexpr double kFirst = 256 * kKiB;

  Duration calm_after() const;
  double LeastOnDelayAlone(const RoundTrip& round_trip) const;

  const size_t segment_size_;
  const Sharing sharing_;
  double bytes_ = kFirst;
  Losses losses_;
  Instant congested_at_ = kLongAgo;
  Instant overflowed_at_ = kLongAgo;
  Instant paced_until_ = kLongAgo;
};

}  // namespace hitless::transport
