// Loads the packet rings, attaches the fence to the loopback interface, and says why if the kernel refuses either.
// Given a service address, it leaves the fence open, as a gateway does that is killed together with its death watch.

#include <cstdio>
#include <cstdlib>

#include "host/kernel/fence.h"
#include "host/packets/packet_ring.h"

int main(int count, char** arguments) {
  hitless::host::kernel::Config config{.pair = "pair"};
  if (count > 1) config.service[0] = {*hitless::IpNetwork::Parse(arguments[1])};
  hitless::host::kernel::Fence fence(config);
  absl::Status status = fence.Attach(config, std::array{1});
  status.Update(hitless::host::PacketRings::Load().status());
  std::puts(status.ok() ? "attached" : status.ToString().c_str());
  if (count == 1) return 0;
  fence.SetDeadline(hitless::kNever, hitless::kLongAgo);
  std::fflush(stdout);
  std::_Exit(0);
}
