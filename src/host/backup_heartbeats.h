#pragma once

#include <deque>

#include "host/heartbeat_socket.h"
#include "host/system/poller.h"

namespace hitless::host {

// Threads that tell the mate that this process lives while its loop is late, by repeating the loop's last heartbeats.
// How long that is believed is the mate's decision; see pair/mate.h.
//
// What holds up the loop must not hold them up. So they take no lock and allocate nothing, and there are two, each
// bound to a core: a hypervisor takes away single cores, and with them their timers.
class BackupHeartbeats {
 public:
  // The sockets must outlive it.
  BackupHeartbeats(std::span<const std::unique_ptr<HeartbeatSocket>> sockets, Duration heartbeat_interval,
                   int loop_priority);

 private:
  std::deque<Poller> threads_;
};

}  // namespace hitless::host
