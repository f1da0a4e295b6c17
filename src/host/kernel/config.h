#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/names.h"
#include "base/time.h"

namespace hitless::host::kernel {

inline constexpr Duration kHookTimeLimit = 5s;

struct Config {
  std::string pair;
  Side side = Side::kA;
  // One for each of our own service addresses. If there are none, the host is left as it is: the operator provides the
  // addresses, and there is no fence.
  std::vector<std::string> interfaces;
  std::array<std::vector<IpNetwork>, 2> service;  // by Side
  bool fence = true;
  // See pair::Config for when to turn it on.
  bool shadowing = false;
  // A program and its first arguments, run with "take" or "release" and the addresses; for routed sites.
  std::vector<std::string> hook;
  Duration hook_check_interval{};  // between its runs with "check"; zero if it does not know that verb
  std::vector<IpAddress> routers;  // with BGP, one for each of our own service addresses
  uint16_t bgp_port = 0;           // where the routing daemon listens, on loopback; zero if there is none
  bool bgp_backup = false;         // see IsBackupFor
  uint16_t udp_port = 0;           // of SCTP over UDP
};

}  // namespace hitless::host::kernel
