#pragma once

#include <optional>

#include "host/kernel/config.h"

namespace hitless::host::kernel {

// What another process finds in the kernel of the things that a node puts there. It changes nothing.
struct Inspection {
  struct OfInterface {
    std::string name;
    bool exists = false;
    bool carrier = false;
    bool mate_on_segment = false;  // by its address; nothing is sent
    bool fence = false;
  };

  std::vector<OfInterface> interfaces;
  bool sctp_module = false;
  // Whether there are any, since only the gateway knows which its version needs. Unknown without CAP_NET_ADMIN.
  std::optional<bool> rules;

  static Inspection Of(const Config& config);
};

std::vector<IpNetwork> LocalAddresses(std::optional<std::string_view> interface = {});  // or of any
bool IsLocalAddress(const IpAddress& address);
// One that the interface has, in the subnet of `other` but not `other` itself.
std::optional<IpAddress> AddressBeside(const IpAddress& other, const std::string& interface);

}  // namespace hitless::host::kernel
