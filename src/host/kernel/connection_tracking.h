#pragma once

#include <map>

#include "host/kernel/config.h"
#include "host/system/file_descriptor.h"
#include "sctp/types/datagram.h"

namespace hitless::host::kernel {

// Linux's connection tracking follows a handshake only if it has seen the INIT. That may have reached the mate, as
// during a trial, and a stateful firewall here would then drop every COOKIE ECHO. So the host is shown a stand-in for
// the INIT just before each INIT ACK. It passes the loopback interface, and the rules of rules.cc then drop it.
class ConnectionTracking {
 public:
  static constexpr uint32_t kChecksumOfStandIn = 0x48540000;

  explicit ConnectionTracking(const Config& config);

  // For an INIT ACK directly over IP, from an address that this host has.
  void ShowInitOf(const sctp::Datagram& init_ack) const;

 private:
  std::map<IpAddress, FileDescriptor> sockets_;  // by service address; none without the privilege
};

}  // namespace hitless::host::kernel
