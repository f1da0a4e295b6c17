#pragma once

#include <chrono>
#include <set>

#include "base/address.h"

// The little of BGP (RFC 4271) that it takes to announce host routes to a routing daemon on the same machine.
namespace hitless::host::kernel::bgp {

// The session is internal, so this number never leaves the machine.
inline constexpr uint16_t kLoopbackAs = 64512;
inline constexpr char kDaemonAddress[] = "127.0.0.1";
inline constexpr char kGatewayAddress[] = "127.0.0.2";
inline constexpr std::chrono::seconds kHoldTime{3};  // the least that 4.2 allows

// Each appends one message.
void PutOpen(Bytes& out);
void PutKeepalive(Bytes& out);
void PutAnnouncement(Bytes& out, const IpAddress& address, uint32_t metric);  // as MULTI_EXIT_DISC: the lowest wins
void PutWithdrawal(Bytes& out, const IpAddress& address);

// The route by which the daemon says that BFD with that router is down. A spare's daemon has other pairs' routers too.
// It never leaves the machine, and is no host route, so that it hides no service address.
IpNetwork SignOf(const IpAddress& router);

// The IPv4 routes that the daemon has announced on one session.
class ReceivedRoutes {
 public:
  void OnBytes(ByteView bytes);
  bool Has(const IpNetwork& route) const;  // of over 24 bits

 private:
  void OnUpdate(ByteView body);

  Bytes unread_;
  std::set<Bytes> prefixes_;  // as they are encoded
};

}  // namespace hitless::host::kernel::bgp
