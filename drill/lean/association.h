#pragma once

#include <deque>
#include <map>
#include <vector>

#include "host.h"

namespace hitless::lean {

// The dialling end of an association, with as much of RFC 9260 as a load needs: congestion control, both kinds of
// retransmission and the choice of path. A message fits one chunk, and no payload is kept, since its entry makes it.
class Association {
 public:
  Association(Host& host, uint32_t index, uint16_t local_port, uint16_t remote_port, std::vector<in_addr_t> remotes);

  bool is_up() const { return state_ == State::kEstablished; }
  size_t queued() const { return waiting_.size(); }
  Nanoseconds next_timer() const;

  void Dial();
  void Offer(const peer::Entry& message);
  void OnPacket(in_addr_t from, Bytes packet);
  void ExpireTimers();
  // Sends what the calls above have made due.
  void Flush();

 private:
  enum class State { kClosed, kCookieWait, kCookieEchoed, kEstablished };

  struct Path {
    in_addr_t address;
    Nanoseconds rto = 0;
    Nanoseconds smoothed = 0;
    Nanoseconds variation = 0;
    Nanoseconds heartbeat_at = 0;
    int errors = 0;
    bool confirmed = false;
    bool probing = false;
  };

  struct Outstanding {
    enum Fate : uint8_t { kInFlight, kLost, kGapAcknowledged };

    peer::Entry message;
    Nanoseconds sent_at;  // zero once it has been sent again (Karn's rule)
    uint16_t sequence;
    uint8_t path = 0;
    uint8_t misses = 0;
    Fate fate = kLost;
  };

  struct Arrival {
    peer::Entry message;
    uint16_t sequence;
  };

  Port::Heading HeadingTo(in_addr_t address) const { return {address, local_port_, remote_port_, peer_tag_}; }
  bool IsUsable(const Path& path) const;
  size_t ChoosePath(size_t first) const;
  void Measure(Path& path, Nanoseconds round_trip) const;
  void OnSilence(Path& path);
  void Fail();

  void SendHandshake();
  void OnInitAck(Bytes chunk);
  void OnCookieAck();
  void Probe(Path& path);
  void OnHeartbeatAck(Bytes chunk);

  void OnData(Bytes chunk);
  void Deliver(Arrival arrival);
  void SendSack();

  bool WouldFillWindow(size_t flight) const;
  void OnSack(Bytes chunk);
  void OnGaps(Bytes gaps);
  void Settle(Outstanding& chunk, Outstanding::Fate fate);
  void OnRetransmissionTimeout();
  void Transmit(size_t offset, size_t path);

  Host& host_;
  const uint32_t index_;
  const uint16_t local_port_;
  const uint16_t remote_port_;
  std::vector<Path> paths_;  // the first is the primary
  State state_ = State::kClosed;
  uint32_t tag_ = 0;
  uint32_t peer_tag_ = 0;
  std::vector<uint8_t> cookie_;
  int errors_ = 0;
  Nanoseconds retransmit_at_ = kNever;  // of the handshake, or T3-rtx

  std::deque<peer::Entry> waiting_;
  std::deque<Outstanding> outstanding_;  // from `first_outstanding_` on
  uint32_t first_outstanding_ = 0;
  std::vector<uint16_t> next_sent_;  // by stream
  size_t lost_ = 0;
  size_t flight_ = 0;
  size_t peer_window_ = 0;
  size_t congestion_window_ = 0;
  size_t threshold_ = 0;
  uint32_t recovery_until_ = 0;

  uint32_t cumulative_ = 0;
  std::map<uint32_t, Arrival, decltype(&IsBefore)> early_{IsBefore};  // delivered in the order of their TSNs
  std::vector<uint16_t> next_received_;                               // by stream
  in_addr_t sack_to_ = 0;
  Nanoseconds sack_at_ = kNever;
};

}  // namespace hitless::lean
