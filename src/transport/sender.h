#pragma once

#include <deque>

#include "transport/datagram.h"
#include "transport/quality.h"
#include "transport/window.h"

namespace hitless::transport {

// Keeps each segment until it has arrived, and decides what to send next.
//
// Since every datagram has a new number, an acknowledgement shows exactly what was sent before the latest arrival and
// is still missing. That is sent again at once, however often it has been lost (RFC 9002, 6.1).
class Sender {
 public:
  struct Acknowledgement {
    uint64_t through;  // every segment before this
    uint64_t latest;   // datagram
    Duration held;
    std::optional<ByteView> bitmap;  // if it tells of every gap
  };
  struct Transmission {
    uint64_t segment;
    ByteView bytes;
  };

  Sender(size_t segment_size, Duration round_trip, Sharing sharing)
      : segment_size_(segment_size), round_trip_(round_trip), window_(segment_size, sharing) {}

  // Returns how much it took.
  size_t Write(ByteView bytes);
  // What to send as datagram `number`, if anything.
  std::optional<Transmission> Poll(Instant now, uint64_t number);
  void OnAcknowledgement(Instant arrived_at, const Acknowledgement& acknowledgement);

  // Hands `visit` the number and bytes of each segment that may not have arrived, until it returns false.
  void VisitUnacknowledged(auto&& visit) const {
    for (uint64_t number = oldest_; const Segment& segment : segments_) {
      if (!visit(number++, ByteView(segment.bytes))) return;
    }
  }

  Instant deadline() const;
  uint64_t oldest() const { return oldest_; }
  Quality quality(Instant now) const;

 private:
  enum class State : uint8_t { kUnsent, kInFlight, kLost, kArrived };
  struct Segment {
    Bytes bytes;
    State state = State::kUnsent;
    bool repeated = false;
    bool given_up = false;  // it has been taken for lost, and not merely sent again as a probe
    uint64_t datagram = 0;  // its latest
    Window::Sent sent;
  };
  // Sums that fade, so that each tells of the last few seconds.
  struct Tally {
    static constexpr Duration kMemory = 2s;
    void Fade(Instant now);

    Instant faded_at = kLongAgo;
    double bytes = 0;
    double segments = 0;
    double losses = 0;
  };

  bool may_send() const;
  Instant ProbeAt() const;
  size_t Find(State state, size_t from = 0) const;
  Transmission Transmit(Instant now, size_t index, uint64_t number);
  void ReadBitmap(Instant now, const Acknowledgement& acknowledgement);
  void OnArrived(Instant now, Segment& segment, const Acknowledgement& acknowledgement);
  // Whether bytes wait for the link, as a segment arrives.
  bool IsLimit() const;
  void OnLost(Instant now, size_t index, size_t in_a_row);

  const size_t segment_size_;
  RoundTrip round_trip_;
  Window window_;

  std::deque<Segment> segments_;
  std::vector<Bytes> spares_;
  uint64_t oldest_ = kFirstNumber;  // the first of `segments_`
  size_t sent_ = 0;                 // how many of them
  size_t lost_ = 0;
  uint64_t none_lost_before_ = kFirstNumber;
  size_t in_flight_ = 0;  // bytes

  std::optional<uint64_t> to_double_;  // a segment that has just been repeated

  Instant sent_at_ = kLongAgo;
  int probes_ = 1;         // The first datagram may come before the other end has its socket, so it is repeated early.
  Duration reordering_{};  // how late a datagram may be, beyond a round trip; zero until one has been
  Instant reordered_at_ = kLongAgo;
  Tally tally_;
  uint64_t carried_at_limit_ = 0;
};

}  // namespace hitless::transport
