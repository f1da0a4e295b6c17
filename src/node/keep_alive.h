#pragma once

#include <absl/container/flat_hash_set.h>

#include "node/egress.h"

namespace hitless::node {

// Shows the peers that the primary lives while its output or their packets are held up, as by a disk that freezes; see
// journal/signs-of-life.md.
//
// A peer ends an association after so many timeouts in a row. So a HEARTBEAT is answered at once, as a standby would.
// DATA cannot be acknowledged, but is answered with a COOKIE ACK: an established peer discards that (RFC 9260, 5.2.5),
// and usrsctp clears its count of timeouts. Neither reveals a fact, so neither passes the gate. Both need the lease.
class KeepAlive {
 public:
  KeepAlive(Context& context, const sctp::Store& store, Egress& egress)
      : context_(context), store_(store), egress_(egress) {}

  // In every turn, with how long no output has left, and how long the node has kept packets waiting.
  void Note(Duration shut_for, Duration packets_kept_for) {
    is_gate_shut_ = shut_for >= kFirstAnswer;
    is_active_ = std::max(shut_for, packets_kept_for) >= kFirstAnswer && shut_for < kLastAnswer;
  }
  bool is_active() const { return is_active_; }

  enum class Answer { kNone, kHeartbeatAck, kCookieAck };
  // For a packet whose answer will be late, whether or not this is active.
  Answer OnPacket(const sctp::Datagram& datagram);

 private:
  // A peer with carrier timers has then had two timeouts, of the six that it bears.
  static constexpr Duration kFirstAnswer = 250ms;
  // usrsctp gives up after 30 sends of one chunk, whatever it hears. An outage that lasts is not to be hidden.
  static constexpr Duration kLastAnswer = 12s;

  // Under an open gate there may be a flood of packets, and an association needs only one sign for each timeout.
  bool IsDue(const sctp::Datagram& datagram);

  Context& context_;
  const sctp::Store& store_;
  Egress& egress_;
  bool is_active_ = false;
  bool is_gate_shut_ = false;
  absl::flat_hash_set<uint32_t> reassured_;  // by their tags
  Instant reassured_since_ = kLongAgo;
  Bytes buffer_;
};

}  // namespace hitless::node
