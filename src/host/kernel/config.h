#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/names.h"

namespace hitless::host::kernel {

struct Config {
  std::string pair;
  Side side = Side::kA;
  // Towards the peers. If empty, the host is left as it is: the operator provides the address, and there is no fence.
  std::string interface;
  std::array<std::vector<IpNetwork>, 2> service;  // by Side, at most one of each family
  bool fence = true;
  bool shadowing = false;
  // A program and its first arguments, run with "take" or "release" and the addresses; for routed sites.
  std::vector<std::string> hook;
};

// An address of the mate's that lies in our own subnet.
inline std::optional<IpAddress> MateOnSegment(const Config& config) {
  for (const IpNetwork& own : config.service[Index(config.side)]) {
    for (const IpNetwork& mate : config.service[Index(Other(config.side))]) {
      if (own.Contains(mate.address)) return mate.address;
    }
  }
  return std::nullopt;
}

}  // namespace hitless::host::kernel
