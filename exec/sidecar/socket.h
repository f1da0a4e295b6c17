#pragma once

#include <map>

#include "sidecar/pipe.h"

namespace hitless::exec {

// What a socket passes on to those that are accepted on it, or peeled off it, beside SocketSlot::events.
struct Options {
  // Linux's defaults (RFC 6458, 5.3.1). A timer or limit that is zero is the peer group's.
  client::Tuning tuning{.outbound_streams = 10, .inbound_streams = UINT16_MAX};
  sctp_sndrcvinfo defaults{};
  uint32_t context = 0;
  linger lingering{};
  Duration autoclose{};
  bool maps_ipv4 = true;
  bool ipv6_only = false;
  bool reuses_address = false;
  bool wants_rcvinfo = false;
  bool wants_nxtinfo = false;
  bool unfragmented = false;
  std::map<std::pair<int, int>, Bytes> remembered;  // by level and name: those that are only given back
};

// One of the program's SCTP sockets.
struct Socket {
  enum class Style { kOneToOne, kOneToMany, kPeeledOff };
  enum class State {
    kFresh,  // a one-to-many socket stays so, unless it listens
    kListening,
    kConnecting,
    kConnected,
    kEnded,
  };

  bool CanReach(const IpAddress& peer) const {
    return peer.family() == Family::kIpv4 ? !options.ipv6_only : family == AF_INET6;
  }
  SocketAddress Name(const IpAddress& ip, uint16_t at) const {
    return ToSocketAddress(ip, at, family == AF_INET6 && options.maps_ipv4);
  }
  SocketAddress OwnName() const;
  SocketAddress PeersName() const { return Name(IpOf(*last_peer), last_peer->port); }
  Association* only() const { return associations.empty() ? nullptr : associations.begin()->second.get(); }
  // Tells the library what it must know of the options and the state.
  void Publish();

  uint32_t index;
  SocketSlot& slot;
  Pipe pipe;
  int family;
  Style style;
  Options options;

  State state = State::kFresh;
  std::vector<IpAddress> bound;
  uint16_t port = 0;
  uint16_t port_in_use = 0;     // that of its association, which the gateway or a predecessor may have drawn
  bool port_is_chosen = false;  // by the program
  std::map<sctp_assoc_t, AssociationRef> associations;
  std::deque<AssociationRef> arrivals;
  Instant asked_at = kLongAgo;  // the program's last listen or connect
  std::optional<Endpoint> last_peer;
  std::pair<sctp_assoc_t, int> last_failure;  // of a connect, with its errno

  uint64_t begun_before_writes = 0;  // SocketSlot::last_begun, when the writes were last collected

  bool plugged = false;  // the pipe is not being read
  bool awaits_room = false;
  bool awaits_feeding = false;
  bool has_no_more = false;  // the end of file is on its way
  bool discards = false;     // shut down for reading
  // Set once its last descriptor is gone. Unless the program has said why, it may be dying.
  Instant dropped_at = kNever;
  bool was_dying = false;  // the program, at the last look. It has the whole of its grace after that.
  pid_t last_caller = 0;
  pid_t user = 0;                 // the last caller that has a descriptor of it, as far as we know
  bool is_close_put_off = false;  // see Closes
  bool was_closed_empty = false;  // so what has come since that call is no reason to abort
  bool went_with_all = false;     // the program had no socket left then
};

// Notifications, as RFC 6458, 6.1 lays them out. Each is a silent record unless the socket has subscribed to it.
Record AssociationChange(const Socket& socket, Association& association, sctp_sac_state state);
Record AssociationLost(const Socket& socket, Association& association, const client::Down& down);
Record ShutdownEvent(const Socket& socket, Association& association);
Record AddressChange(const Socket& socket, Association& association, const IpAddress& address, sctp_spc_state state);
// There are two forms, to which a socket may subscribe separately.
Record SendFailure(const Socket& socket, Association& association, sctp_sn_type form, const client::SendFailed& send);
Record MessageRecord(const Socket& socket, Association& association, Letter letter, bool unordered);

}  // namespace hitless::exec
