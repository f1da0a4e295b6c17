#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "host/streams/byte_queue.h"

namespace hitless::host {

// A byte stream over packets that may be lost, repeated or reordered. It has no socket, clock or cipher.
//
// As in QUIC (RFC 9002), every packet has a new number, even one that repeats a segment. So an acknowledgement shows
// exactly what was sent before the latest arrival and is still missing, and that is sent again at once.
class ReliableChannel {
 public:
  struct Header {
    uint64_t acknowledged = 0;  // every segment before this has arrived
    uint64_t latest = 0;        // the highest packet number seen; zero unless this packet tells of every gap
    uint64_t segment = 0;       // zero if the body is not data, but a bitmap of arrivals from `acknowledged` on
  };
  struct Packet {
    uint64_t number = 0;
    Header header;
    ByteView body;
  };

  static constexpr size_t kMaxWindow = 1024;  // segments

  explicit ReliableChannel(size_t segment_size) : segment_size_(segment_size) {}

  void Send(ByteView bytes) { unsent_.Push(bytes); }
  std::optional<Packet> Poll(Instant now);  // valid until the next call
  void Receive(Instant now, const Packet& packet, Bytes& in_order);

  size_t backlog() const { return unsent_.size(); }
  Instant deadline() const;  // of the next Poll that would return something

 private:
  struct Segment {
    Bytes bytes;
    uint64_t packet = 0;  // its latest
    Instant sent_at;
    enum { kInFlight, kLost, kArrived } state = kInFlight;
  };

  bool MaySend() const {
    return in_flight_ < window_ && (lost_ > 0 || (!unsent_.empty() && sent_.size() < kMaxWindow));
  }
  Instant ProbeAt() const;
  Packet Transmit(Instant now, size_t index);
  Packet Acknowledge();
  void OnAcknowledgement(Instant now, const Header& header, ByteView bitmap);
  void OnArrived(Instant now, Segment& segment, uint64_t latest);
  void OnLost(Segment& segment);
  void OnData(Instant now, uint64_t segment, ByteView bytes, Bytes& in_order);

  const size_t segment_size_;
  uint64_t last_packet_ = 0;

  ByteQueue unsent_;
  std::deque<Segment> sent_;
  uint64_t first_sent_ = 1;
  size_t in_flight_ = 0;
  size_t lost_ = 0;
  double window_ = 64;
  uint64_t reduced_at_packet_ = 0;  // zero during slow start
  Duration round_trip_ = 1ms;
  Duration variation_ = 0ms;
  Instant last_transmission_;
  int probes_ = 0;

  uint64_t expected_ = 1;
  std::deque<Bytes> ahead_;  // from `expected_` on; empty where a segment is missing
  uint64_t latest_ = 0;
  size_t unacknowledged_ = 0;
  Instant acknowledge_at_ = kNever;
  Bytes bitmap_;
};

}  // namespace hitless::host
