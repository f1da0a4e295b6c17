#pragma once

#include <linux/filter.h>

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "judge/capture/sighting.h"

namespace hitless::judge {

// Where the capture stands: which frames it takes, and how it knows who sent each.
struct Vantage {
  std::vector<sock_filter> filter;
  bool takes_outgoing;
  std::function<Origin(int interface, std::span<const uint8_t> packet)> origin_of;
};

// In the switch, where the port says who spoke. `machines` are a=PORT and b=PORT.
Vantage InSwitch(const std::vector<std::string>& machines, const std::vector<std::string>& peers);

// On the peers' own machine, where only the address can. `machines` are a=IPV4 and b=IPV4, which use that UDP port.
Vantage AtPeers(const std::vector<std::string>& machines, uint16_t udp_port);

}  // namespace hitless::judge
