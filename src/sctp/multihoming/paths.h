#pragma once

#include "sctp/association/context.h"
#include "sctp/multihoming/retransmission_timeout.h"
#include "sctp/sending/congestion_window.h"
#include "sctp/status.h"

namespace hitless::sctp {

// What this primary has measured of one of the peer's addresses.
struct Path {
  Path(const Tcb& tcb, const IpAddress& ip) : address(ip), rto(tcb.group), congestion(tcb.max_packet_size()) {}

  IpAddress address;
  RetransmissionTimeout rto;
  CongestionWindow congestion;
  uint32_t errors = 0;

  Instant retransmit_at = kNever;  // T3-rtx
  Instant last_data_at = kLongAgo;

  Instant heartbeat_at = kNever;       // when the next is considered; kNever until it has been planned
  Instant heartbeat_lost_at = kNever;  // while one is unanswered
};

// The state of each path, and the choice between them (RFC 9260, 6.4 and 8.1 to 8.2; RFC 7829).
// A path has the same index as its address has in the TCB.
class Paths {
 public:
  Paths(Context& context, const Tcb& tcb) : context_(context), tcb_(tcb) { FollowAddresses(); }

  // Called when addresses were added to the TCB or deleted from it. Returns whether any index lost its meaning.
  bool FollowAddresses();

  size_t size() const { return paths_.size(); }
  Path& operator[](size_t index) { return paths_[index]; }
  const Path& operator[](size_t index) const { return paths_[index]; }

  PathState StateOf(size_t index) const;
  // Whether we have an address of its family to send from.
  bool IsUsable(size_t index) const;
  // Where DATA goes now.
  size_t Best() const;
  // The path back to `source` if that is confirmed, or else the best.
  size_t Towards(const IpAddress& source) const;
  Route RouteTo(size_t index) const;

  // Something sent on the path has timed out, or been answered.
  void OnTimeout(size_t index);
  void OnAnswer(size_t index);

  // The association's own error counter.
  void OnPeerSilent() { ++errors_; }
  void OnPeerHeard() { errors_ = 0; }
  bool peer_unreachable() const { return errors_ > tcb_.group.association_max_retransmissions; }

  std::vector<PathStatus> Describe() const;

 private:
  Context& context_;
  const Tcb& tcb_;
  absl::InlinedVector<Path, 1> paths_;
  uint32_t errors_ = 0;
};

// From the service address of side `from`. The local address is the wildcard if that side has none of the family.
Route RouteBetween(const Config& config, Side from, const Identity& identity, const PeerAddress& to);

}  // namespace hitless::sctp
