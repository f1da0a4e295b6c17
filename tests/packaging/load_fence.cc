// Attaches the fence to the loopback interface, and says why if the kernel will not have it.

#include <cstdio>

#include "host/kernel/fence.h"

int main() {
  const hitless::host::kernel::Config config{.pair = "pair"};
  hitless::host::kernel::Fence fence(config);
  const absl::Status status = fence.Attach(config, std::array{1});
  std::puts(status.ok() ? "attached" : status.ToString().c_str());
}
