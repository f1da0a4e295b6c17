#pragma once

#include <absl/status/statusor.h>
#include <linux/filter.h>
#include <netinet/in.h>

#include <cstring>
#include <vector>

#include "base/address.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// An IP address and a port, as the kernel wants them.
class SocketAddress {
 public:
  SocketAddress() = default;
  SocketAddress(const IpAddress& address, uint16_t port);

  IpAddress address() const;
  uint16_t port() const { return ntohs(v6_.sin6_port); }
  std::string ToString() const;

  int family() const { return v6_.sin6_family; }
  sockaddr* raw() { return &any_; }
  const sockaddr* raw() const { return &any_; }
  socklen_t size() const { return family() == AF_INET ? sizeof v4_ : sizeof v6_; }

  friend bool operator==(const SocketAddress& a, const SocketAddress& b) {
    return std::memcmp(a.raw(), b.raw(), a.size()) == 0;
  }

 private:
  union {
    sockaddr_in6 v6_{};
    sockaddr_in v4_;
    sockaddr any_;
  };
};

bool SetOption(int socket, int level, int option, int value);
// A classic BPF program.
bool AttachFilter(int socket, std::vector<sock_filter> code, int option = SO_ATTACH_FILTER);
// Forgets the pending error, if there is one. Until then the socket counts as ready.
void ClearError(int socket);
// For whichever family the socket is of (RFC 2474).
void SetDscp(int socket, uint8_t dscp);

// A non-blocking socket on `local`, an address that the host may not have yet, and may lose and regain.
// `vrf` is the index of the VRF that it is in, if any.
absl::StatusOr<FileDescriptor> BindSocket(const SocketAddress& local, int type, int protocol = 0,
                                          bool share_port = false, int vrf = 0);

}  // namespace hitless::host
