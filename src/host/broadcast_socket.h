#pragma once

#include <set>

#include "host/authenticator.h"
#include "host/config/config.h"
#include "host/loop/event_loop.h"
#include "host/system/worker.h"

namespace hitless::host {

// Carries pair::Search: Ethernet broadcasts on every interface that the configuration names, each with its length, a
// tag and the pair's mark. They have no IP address, so neither the fence nor a lapsed tenure stops them.
class BroadcastSocket {
 public:
  // No message: the frame has this pair's mark, but the tag of another key.
  using Handler = std::function<void(std::optional<ByteView> message)>;

  // Null if the configuration names no interface.
  static absl::StatusOr<std::unique_ptr<BroadcastSocket>> Open(const Config& config, EventLoop& loop, Handler handler);
  BroadcastSocket(std::set<std::string> interfaces, FileDescriptor socket, EventLoop& loop, Handler handler);

  void SetKeys(const Config& config);
  void Send(ByteView message);

 private:
  void Transmit(std::span<Bytes> frames) const;
  void Receive();

  const std::set<std::string> interfaces_;
  FileDescriptor socket_;
  std::optional<Authenticator> outbound_;
  std::vector<Authenticator> inbound_;
  Bytes mark_;
  Handler handler_;
  Watch watch_;
  // To look up an interface can wait for the kernel.
  Worker<Bytes> sender_{"broadcast", [this](std::span<Bytes> frames) { Transmit(frames); }};
};

}  // namespace hitless::host
