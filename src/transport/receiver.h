#pragma once

#include <deque>

#include "transport/datagram.h"

namespace hitless::transport {

// Puts segments in order, and knows when the sender must hear of them. It needs no window of its own: its owner takes
// what is in order at once, and leaves datagrams in the socket for as long as it cannot.
class Receiver {
 public:
  void OnSegment(Instant arrived_at, uint64_t segment, ByteView bytes, Bytes& in_order);
  // Of the segments from expected() on. It is valid until the next call.
  ByteView Bitmap();
  void OnAcknowledgementSent();

  uint64_t expected() const { return expected_; }
  bool has_gaps() const { return !ahead_.empty(); }
  Instant acknowledge_at() const { return acknowledge_at_; }

 private:
  uint64_t expected_ = kFirstNumber;
  std::deque<Bytes> ahead_;  // from `expected_` on; empty where a segment is missing
  size_t unacknowledged_ = 0;
  Instant acknowledge_at_ = kNever;
  Bytes bitmap_;
};

}  // namespace hitless::transport
