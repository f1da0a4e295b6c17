#pragma once

#include <functional>

#include "host/config/config.h"
#include "host/kernel/config.h"
#include "host/system/socket.h"

namespace hitless::host {

// A small process that outlives this one, to close its fence and tell the mate at once that it has died. It then
// removes the side's addresses. The host would answer for them once a firewall's flush had removed our rules, and its
// applications would not reach a spare that has them.
//
// It waits for a robust mutex that the loop's thread holds. The kernel releases that first of all when a process
// dies, and closes its sockets last, after freeing gigabytes. Without the watch the mate waits for a silence.
class DeathWatch {
 public:
  // On the loop's thread, and while the process is still small: the watch keeps a copy of it. `close_fence` runs in
  // that copy, where there is no other thread.
  static absl::StatusOr<std::unique_ptr<DeathWatch>> Start(const Config& config, std::function<void()> close_fence);
  ~DeathWatch();  // does the same for an orderly end

  // The signed datagram to send on that network.
  void SetNotice(pair::Network network, ByteView datagram);

 private:
  struct Shared;

  DeathWatch(const Config& config, std::function<void()> close_fence, Shared* shared);
  [[noreturn]] void Wait(int priority);
  void Announce();

  const std::function<void()> close_fence_;
  const std::vector<kernel::Config> kernel_parts_;
  Shared* const shared_;
  std::vector<std::pair<SocketAddress, SocketAddress>> ways_;  // from and to, by Network
  pid_t watcher_ = -1;
};

}  // namespace hitless::host
