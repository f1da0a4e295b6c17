#pragma once

#include <absl/status/statusor.h>

#include "base/address.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// The way from one service address to its router, for whole IP packets of any destination.
//
// On a routed site each machine also has its mate's service addresses, so the kernel would deliver a packet for the
// mate locally. It routes a packet from this socket by the address that it is sent to, and not by its header.
class Uplink {
 public:
  static absl::StatusOr<Uplink> Open(std::string interface, const IpAddress& local, const IpAddress& router);

  // For when the interface has been made anew.
  void FollowInterface() const;

  const IpAddress& local() const { return local_; }
  const IpAddress& router() const { return router_; }
  int descriptor() const { return socket_.get(); }
  uint16_t ReadMtu() const;  // zero if the interface is gone

 private:
  Uplink(std::string interface, const IpAddress& local, const IpAddress& router, FileDescriptor socket)
      : interface_(std::move(interface)), local_(local), router_(router), socket_(std::move(socket)) {}

  std::string interface_;
  IpAddress local_;
  IpAddress router_;
  FileDescriptor socket_;
};

}  // namespace hitless::host
