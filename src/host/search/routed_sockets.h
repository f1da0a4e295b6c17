#pragma once

#include <deque>
#include <map>

#include "base/event_log.h"
#include "host/config/config.h"
#include "host/loop/event_loop.h"
#include "host/system/socket.h"

namespace hitless::host {

// Carries the frames of pair::Search over UDP, between machines that may share no Ethernet segment.
//
// A primary that can do harm is one that peers reach at its service addresses. So each node listens there, on
// `ports.link`, and sends each frame to its mate's. It sends from whichever address the host has for that way, since a
// joining node has no service address. No file names that address. So whoever has just sent a verified frame to ours
// is a *caller*, and gets each frame too.
class RoutedSockets {
 public:
  using Handler = std::function<bool(ByteView frame)>;  // Returns whether the frame is verified.

  // It does without any socket that it cannot have, and logs that.
  RoutedSockets(const Config& config, EventLoop& loop, EventLog& log, Handler handler);

  void Send(ByteView frame);

 private:
  struct Socket {
    Socket(FileDescriptor opened, EventLoop& loop, RoutedSockets& owner);

    FileDescriptor descriptor;
    Watch watch;
  };
  struct Target {
    int socket = -1;
    SocketAddress address;
    std::optional<IpAddress> router;  // to hand the frame to, whatever the host's routes say
    Instant until = kNever;
  };

  int Open(const SocketAddress& local, int vrf);  // Returns -1 if it fails.
  void Receive(int socket);
  void SendThroughRouter(const Target& target, ByteView frame) const;

  EventLoop& loop_;
  EventLog& log_;
  Handler handler_;
  std::deque<Socket> sockets_;
  std::map<int, std::optional<IpAddress>> listeners_;  // those on the service addresses, each with its router
  FileDescriptor raw_;                                 // for frames that go through a router
  std::vector<Target> mate_;
  std::vector<Target> callers_;
};

}  // namespace hitless::host
