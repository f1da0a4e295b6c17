#pragma once

#include <absl/status/statusor.h>

#include <optional>

#include "host/kernel/neighbour_frames.h"
#include "host/system/file_descriptor.h"

namespace hitless::host::kernel {

// A packet socket on the peers' Ethernet.
class Segment {
 public:
  struct Claim {
    Mac sender{};
    Mac named{};
  };

  // It listens for claims of `watched`, if there is one, and for nothing else.
  static absl::StatusOr<Segment> Open(int interface_index, std::optional<IpAddress> watched);

  absl::Status MoveTo(int interface_index);  // with the same descriptor
  absl::Status Join(const Mac& multicast);   // for as long as the socket is open
  void Send(const Frame& frame);
  std::optional<Claim> NextClaim();  // that has arrived

  int descriptor() const { return socket_.get(); }
  const std::optional<IpAddress>& watched() const { return watched_; }

 private:
  FileDescriptor socket_;
  int interface_index_ = 0;
  std::optional<IpAddress> watched_;
};

}  // namespace hitless::host::kernel
