#pragma once

#include "host/kernel/config.h"

namespace hitless::host::kernel {

// The service addresses that belong on one of this machine's interfaces.
struct Layout {
  std::string interface;
  std::array<std::vector<IpNetwork>, 2> service;  // by Side
  std::vector<IpAddress> mate_on_segment;         // those of the mate's that lie in a subnet of ours there
};

// One for each interface. An address of the mate's belongs where we have its subnet. If we have not, the site is
// routed, and it belongs with our address that has the same place among those of its family.
std::vector<Layout> LayOut(const Config& config);

// The index of the VRF in which a service address belongs, or zero. Any other address counts as the first interface's.
int VrfOf(const Config& config, const IpAddress& address);

// The index of our address that stands for the mate's address number `index`.
size_t CounterpartOf(const Config& config, size_t index);

}  // namespace hitless::host::kernel
