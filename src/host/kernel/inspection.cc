#include "host/kernel/inspection.h"

#include <ifaddrs.h>
#include <netinet/in.h>
#include <unistd.h>

#include <bit>

#include "host/kernel/fence.h"
#include "host/kernel/interface.h"
#include "host/kernel/layout.h"
#include "host/kernel/rules.h"

namespace hitless::host::kernel {
namespace {

std::optional<IpAddress> AddressOf(const sockaddr* address) {
  const auto from = [](const auto& field) {
    return IpAddress::FromBytes({reinterpret_cast<const uint8_t*>(&field), sizeof field});
  };
  if (address && address->sa_family == AF_INET) return from(reinterpret_cast<const sockaddr_in*>(address)->sin_addr);
  if (address && address->sa_family == AF_INET6) return from(reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr);
  return std::nullopt;
}

}  // namespace

Inspection Inspection::Of(const Config& config) {
  Inspection found = {.sctp_module = access("/proc/net/sctp", F_OK) == 0};
  for (const Layout& layout : LayOut(config)) {
    const absl::StatusOr<Interface> interface = Interface::Open(layout.interface);
    found.interfaces.push_back({.name = layout.interface,
                                .exists = interface.ok(),
                                .carrier = interface.ok() && interface->HasCarrier(),
                                .mate_on_segment = !layout.mate_on_segment.empty(),
                                .fence = interface.ok() && Fence::IsAttached(config, interface->index())});
  }
  if (!found.interfaces.empty()) found.rules = KeptTables::HasRules(RulesOfNode(config).table);
  return found;
}

std::vector<IpNetwork> LocalAddresses(std::optional<std::string_view> interface) {
  std::vector<IpNetwork> found;
  ifaddrs* all = nullptr;
  if (getifaddrs(&all) != 0) return found;
  for (const ifaddrs* each = all; each; each = each->ifa_next) {
    const std::optional<IpAddress> address = AddressOf(each->ifa_addr), mask = AddressOf(each->ifa_netmask);
    const std::string_view label = each->ifa_name;  // such as "eth0:1"
    if (!address || !mask || (interface && label.substr(0, label.find(':')) != interface)) continue;
    IpNetwork& network = found.emplace_back(IpNetwork{*address});
    for (const uint8_t octet : mask->bytes()) network.prefix_length += std::popcount(octet);
  }
  freeifaddrs(all);
  return found;
}

bool IsLocalAddress(const IpAddress& address) {
  return IpNetwork::Parse("127.0.0.0/8")->Contains(address) ||
         std::ranges::count(LocalAddresses(), address, &IpNetwork::address) > 0;
}

std::optional<IpAddress> AddressBeside(const IpAddress& other, const std::string& interface) {
  for (const IpNetwork& own : LocalAddresses(interface)) {
    if (own.address != other && own.Contains(other)) return own.address;
  }
  return std::nullopt;
}

}  // namespace hitless::host::kernel
