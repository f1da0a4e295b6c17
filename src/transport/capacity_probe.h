#pragma once

#include <array>

#include "base/time.h"
#include "transport/datagram.h"

namespace hitless::transport {

// Measures what the link could carry, which a log that uses a tenth of it never shows.
//
// Now and then it sends padding as fast as it can, and the other end times the second half: a shaper lets the first
// through at once. The bursts begin small, and grow until one takes a few milliseconds, so none holds up the log for
// longer than that.
class CapacityProbe {
 public:
  CapacityProbe(size_t datagram_size, Instant now);

  // The next to send: padding, or a report of the other end's.
  std::optional<Datagram> Poll(Instant now);
  // A shaper passes a GSO batch as one. So a burst takes several, and shares none with what follows it.
  static bool EndsBatch(const Datagram& datagram);
  void Receive(Instant arrived_at, const Datagram& datagram);

  Instant deadline() const { return std::min(left_ > 0 ? kLongAgo : next_burst_at_, timing_.report_at); }
  // In bytes a second; zero until a burst has been timed.
  double capacity() const;

 private:
  // Of the other end's burst.
  struct Timing {
    uint32_t burst = 0;
    Instant began_at = kNever;
    Instant ended_at = kNever;
    uint32_t to_come = 0;
    uint32_t bytes = 0;  // that arrived after `began_at`
    Instant report_at = kNever;
  };

  void OnPadding(Instant arrived_at, const Datagram& padding);
  void OnReport(Instant now, const Header& report);

  const Bytes padding_;
  size_t burst_size_;  // bytes
  uint32_t burst_ = 0;
  uint32_t count_ = 0;  // of its datagrams
  uint32_t left_ = 0;
  Instant next_burst_at_;
  std::array<double, 3> rates_{};  // the latest first
  Timing timing_;
};

}  // namespace hitless::transport
