#pragma once

#include <set>

#include "host/config/config.h"
#include "host/loop/event_loop.h"
#include "host/system/worker.h"

namespace hitless::host {

// Ethernet broadcasts on every interface that the configuration names. They have no IP address, so neither the fence
// nor a lapsed tenure stops them.
class BroadcastSocket {
 public:
  using Handler = std::function<void(ByteView frame)>;

  // Null if the configuration names no interface.
  static absl::StatusOr<std::unique_ptr<BroadcastSocket>> Open(const Config& config, EventLoop& loop, Handler handler);
  BroadcastSocket(std::set<std::string> interfaces, FileDescriptor socket, EventLoop& loop, Handler handler);

  void Send(Bytes frame) { sender_.Push(std::move(frame)); }

 private:
  void Transmit(std::span<Bytes> frames) const;
  void Receive();

  const std::set<std::string> interfaces_;
  FileDescriptor socket_;
  Handler handler_;
  Watch watch_;
  // To look up an interface can wait for the kernel.
  Worker<Bytes> sender_{"broadcast", [this](std::span<Bytes> frames) { Transmit(frames); }};
};

}  // namespace hitless::host
