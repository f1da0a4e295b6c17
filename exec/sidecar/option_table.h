#pragma once

#include "sidecar/options.h"

// What setting and getting options have in common.
namespace hitless::exec {

// What the gateway's timers and limits are unless its operator has said otherwise. A program that sets an option to
// what it has just read from it has not chosen anything.
inline constexpr client::Tuning kUsualTuning = {.path_max_retransmissions = 5,
                                                .association_max_retransmissions = 10,
                                                .init_max_retransmissions = 8,
                                                .rto_initial_ms = 500,
                                                .rto_min_ms = 300,
                                                .rto_max_ms = 10'000,
                                                .heartbeat_interval_ms = 30'000};
inline constexpr uint32_t kUsualCookieLifeMs = 60'000;
inline constexpr uint32_t kUsualMtu = 1500;

// An option that changes nothing here. What is set is given back, and at first that is zeros.
struct InertOption {
  int level;
  int name;
  std::string_view title;
  size_t size;
  std::string_view instead;  // empty if nothing is lost
};

inline constexpr InertOption kInertOptions[] = {
    {SOL_SCTP, SCTP_NODELAY, "SCTP_NODELAY", 4, ""},
    {SOL_SCTP, SCTP_FRAGMENT_INTERLEAVE, "SCTP_FRAGMENT_INTERLEAVE", 4, ""},
    {SOL_SCTP, SCTP_PARTIAL_DELIVERY_POINT, "SCTP_PARTIAL_DELIVERY_POINT", 4, "messages arrive whole, up to 1 MiB"},
    {SOL_SCTP, SCTP_MAXSEG, "SCTP_MAXSEG", 8, "the peer group's path_mtu decides"},
    {SOL_SCTP, SCTP_DELAYED_SACK, "SCTP_DELAYED_SACK", 12, "the gateway decides when to acknowledge"},
    {SOL_SCTP, SCTP_MAX_BURST, "SCTP_MAX_BURST", 8, "the gateway decides how much to send at once"},
    {SOL_SCTP, SCTP_AUTO_ASCONF, "SCTP_AUTO_ASCONF", 4, "the pair's addresses do not change"},
    {SOL_SCTP, SCTP_ADAPTATION_LAYER, "SCTP_ADAPTATION_LAYER", 4, "no indication is sent"},
    {SOL_SCTP, SCTP_PEER_ADDR_THLDS, "SCTP_PEER_ADDR_THLDS", sizeof(sctp_paddrthlds), "the peer group's apply"},
    {SOL_SCTP, SCTP_PEER_ADDR_THLDS_V2, "SCTP_PEER_ADDR_THLDS_V2", sizeof(sctp_paddrthlds_v2),
     "the peer group's apply"},
    {SOL_SCTP, SCTP_EXPOSE_PF_STATE, "SCTP_EXPOSE_PF_STATE", 8, "paths are reported as available or unreachable"},
    {SOL_SCTP, SCTP_DEFAULT_PRINFO, "SCTP_DEFAULT_PRINFO", sizeof(sctp_default_prinfo), "every message is reliable"},
    {SOL_SCTP, SCTP_STREAM_SCHEDULER, "SCTP_STREAM_SCHEDULER", 8, "messages leave in the order written"},
    {SOL_SCTP, SCTP_REMOTE_UDP_ENCAPS_PORT, "SCTP_REMOTE_UDP_ENCAPS_PORT", sizeof(sctp_udpencaps),
     "the permit decides"},
    {SOL_SCTP, SCTP_PLPMTUD_PROBE_INTERVAL, "SCTP_PLPMTUD_PROBE_INTERVAL", sizeof(sctp_probeinterval),
     "the peer group's path_mtu decides"},
    {SOL_SOCKET, SO_KEEPALIVE, "SO_KEEPALIVE", 4, ""},
    {SOL_SOCKET, SO_BROADCAST, "SO_BROADCAST", 4, ""},
    {SOL_SOCKET, SO_SNDBUF, "SO_SNDBUF", 4, "the peer group's send_buffer decides"},
    {SOL_SOCKET, SO_RCVBUF, "SO_RCVBUF", 4, "the peer group's receive_window decides"},
    {SOL_SOCKET, SO_SNDBUFFORCE, "SO_SNDBUFFORCE", 4, "the peer group's send_buffer decides"},
    {SOL_SOCKET, SO_RCVBUFFORCE, "SO_RCVBUFFORCE", 4, "the peer group's receive_window decides"},
    {SOL_SOCKET, SO_PRIORITY, "SO_PRIORITY", 4, "packets leave from the gateway"},
    {SOL_SOCKET, SO_MARK, "SO_MARK", 4, "packets leave from the gateway"},
    {SOL_SOCKET, SO_DONTROUTE, "SO_DONTROUTE", 4, "packets leave from the gateway"},
    {SOL_SOCKET, SO_BINDTODEVICE, "SO_BINDTODEVICE", 0, "packets leave from the gateway"},
    {SOL_IP, IP_FREEBIND, "IP_FREEBIND", 4, ""},
    {SOL_IP, IP_TOS, "IP_TOS", 4, "the gateway's configuration decides"},
    {SOL_IP, IP_TTL, "IP_TTL", 4, "packets leave from the gateway"},
    {SOL_IP, IP_MTU_DISCOVER, "IP_MTU_DISCOVER", 4, "the peer group's path_mtu decides"},
    {SOL_IP, IP_RECVERR, "IP_RECVERR", 4, "the gateway deals with ICMP"},
    {SOL_IPV6, IPV6_TCLASS, "IPV6_TCLASS", 4, "the gateway's configuration decides"},
    {SOL_IPV6, IPV6_UNICAST_HOPS, "IPV6_UNICAST_HOPS", 4, "packets leave from the gateway"},
};

inline const InertOption* FindInert(const OptionCall& call) {
  const auto found = std::ranges::find_if(
      kInertOptions, [&](const InertOption& each) { return each.level == call.level && each.name == call.name; });
  return found == std::end(kInertOptions) ? nullptr : found;
}

// Extensions that are not offered to peers. As on Linux when one is off, asking for it shows zero.
inline bool IsExtension(int name) {
  return name == SCTP_PR_SUPPORTED || name == SCTP_RECONFIG_SUPPORTED || name == SCTP_INTERLEAVING_SUPPORTED ||
         name == SCTP_ASCONF_SUPPORTED || name == SCTP_AUTH_SUPPORTED || name == SCTP_ECN_SUPPORTED ||
         name == SCTP_ENABLE_STREAM_RESET;
}

// For an option that we do not have. Linux gives EACCES for those of authentication while that is off.
inline int Unknown(const OptionCall& call) {
  const bool authentication =
      call.level == SOL_SCTP &&
      ((SCTP_AUTH_CHUNK <= call.name && call.name <= SCTP_LOCAL_AUTH_CHUNKS) || call.name == SCTP_AUTH_DEACTIVATE_KEY);
  const bool peers_primary = call.level == SOL_SCTP && call.name == SCTP_SET_PEER_PRIMARY_ADDR;
  call.complaints.Add(
      fmt::format("The socket option {} of level {} is not supported, and fails.", call.name, call.level));
  return authentication ? EACCES : peers_primary ? EPERM : ENOPROTOOPT;
}

// The caller's value as a T, of which it must have given at least `least` bytes.
template <typename T>
std::optional<T> ValueOf(const OptionCall& call, size_t least = sizeof(T)) {
  if (call.value.size() < least) return std::nullopt;
  T value{};
  std::memcpy(static_cast<void*>(&value), call.value.data(), std::min(call.value.size(), sizeof value));
  return value;
}

// Which association an option is about (RFC 6458, 7.2).
struct Subject {
  Association* association = nullptr;  // null for the socket itself
  bool valid = true;
};

inline Subject SubjectOf(const Socket& socket, sctp_assoc_t id) {
  if (socket.style != Socket::Style::kOneToMany) return {socket.only()};
  const auto found = socket.associations.find(id);
  if (found != socket.associations.end()) return {found->second.get()};
  return {nullptr, id >= SCTP_FUTURE_ASSOC && id <= SCTP_ALL_ASSOC};
}

// Linux takes a shorter sctp_paddrparams too, from before it had a flow label.
inline constexpr size_t kOldPathParametersSize = (offsetof(sctp_paddrparams, spp_ipv6_flowlabel) + 3) & ~size_t{3};

}  // namespace hitless::exec
