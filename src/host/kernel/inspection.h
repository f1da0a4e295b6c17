#pragma once

#include <optional>

#include "host/kernel/config.h"

namespace hitless::host::kernel {

// What another process finds in the kernel of the things that a node puts there. It changes nothing.
struct Inspection {
  bool interface_exists = false;
  bool carrier = false;
  bool mate_on_segment = false;  // by its address; nothing is sent
  bool sctp_module = false;
  bool fence = false;
  std::optional<bool> rules;  // unknown without CAP_NET_ADMIN

  static Inspection Of(const Config& config);
};

bool IsLocalAddress(const IpAddress& address);

}  // namespace hitless::host::kernel
