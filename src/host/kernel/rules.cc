#include "host/kernel/rules.h"

#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>

#include "host/kernel/bgp_messages.h"
#include "host/kernel/connection_tracking.h"
#include "host/kernel/fence_state.h"
#include "host/kernel/identity.h"

namespace hitless::host::kernel {
namespace {

// The gateway's own packets are spared the other rules, which would add a fifth to the cost of sending them.
constexpr char kOurs[] = "meta mark & {:#x} == {:#x} meta l4proto != icmp meta l4proto != icmpv6 accept\n";
// A host with the sctp module loaded answers every packet with an ABORT, even while our raw socket is open.
constexpr char kUnmarkedSctp[] = "{} saddr {} meta l4proto sctp counter drop\n";
constexpr char kUnreachable4[] = "ip saddr {} icmp type destination-unreachable counter drop\n";
// IPv6 calls an unknown protocol a parameter problem (RFC 4443, 3.4).
constexpr char kUnreachable6[] =
    "ip6 saddr {} icmpv6 type {{ destination-unreachable, parameter-problem }} counter drop\n";
// For an address that it no longer has, the host answers "no route" from another. Those bits quote the destination.
constexpr char kNoRoute6[] = "icmpv6 type destination-unreachable @th,256,128 0x{:02x} counter drop\n";
// Or any user of the machine could draw the addresses here while the gateway is down. Setting a mark takes a privilege.
// It starves a session that was opened before the rule, too. Only the kernel's own resets have no socket to mark them.
constexpr char kUnmarkedBgp[] = "ip daddr {} tcp dport {} tcp flags & rst == 0 meta mark 0 counter drop\n";
// RFC 5881, 4: BFD must come from a port of 49152 or above, and some routers insist. bird takes any dynamic port.
// Nothing is ever sent back to that port, so changing it needs no state.
constexpr char kBfdSourcePort[] = "udp dport 3784 udp sport < 49152 udp sport set udp sport | 0xc000\n";

// An association moves between the machines, so each one's connection tracking sees only part of it, and calls the rest
// invalid. This makes such a packet untracked, so that the firewall judges it by its addresses and ports. It leaves a
// packet that has a connection as it is. Unlike a test of the state, it does not turn tracking on.
constexpr char kUntrackInvalid[] = "{} {} {} meta l4proto sctp notrack accept\n";
constexpr char kDropStandIn[] = "sctp vtag 0 sctp checksum {:#x} drop\n";

// Linux answers ARP for any of its addresses on any interface, and the fence is only on those that are named.
constexpr char kArpElsewhere[] = "arp operation reply arp saddr ip {{ {} }} oifname != {{ \"{}\" }} counter drop\n";

// The kernel finds an interface by its alternative names too, but nftables compares only this one.
std::string MainName(const std::string& interface) {
  std::array<char, IF_NAMESIZE> name{};
  return if_indextoname(if_nametoindex(interface.c_str()), name.data()) ? name.data() : interface;
}

std::string ArpRules(const Config& config) {
  std::vector<std::string> addresses;
  for (const auto& networks : config.service) {
    for (const IpNetwork& network : networks) {
      if (network.address.family() == Family::kIpv4) addresses.push_back(network.address.ToString());
    }
  }
  if (addresses.empty()) return "";
  std::vector<std::string> interfaces;
  std::ranges::transform(config.interfaces, std::back_inserter(interfaces), MainName);
  return fmt::format(kArpElsewhere, fmt::join(addresses, ", "), fmt::join(interfaces, "\", \""));
}

std::string InetRules(const Config& config) {
  std::string rules = fmt::format(kOurs, ~uint32_t{kFenceGeneration}, BaseMark(config));
  for (const auto& networks : config.service) {
    for (const IpNetwork& network : networks) {
      const std::string address = network.address.ToString();
      const bool ipv4 = network.address.family() == Family::kIpv4;
      rules += fmt::format(kUnmarkedSctp, ipv4 ? "ip" : "ip6", address);
      rules += ipv4 ? fmt::format(kUnreachable4, address) : fmt::format(kUnreachable6, address);
      if (!ipv4) rules += fmt::format(kNoRoute6, fmt::join(network.address.octets, ""));
    }
  }
  if (config.bgp_port != 0) rules += RulesOfRoutingDaemon(config.bgp_port).inet;
  return rules;
}

OutputRules::AfterTracking RulesAfterTracking(const Config& config) {
  OutputRules::AfterTracking rules{.inbound = fmt::format(kDropStandIn, ConnectionTracking::kChecksumOfStandIn)};
  for (const auto& networks : config.service) {
    for (const IpNetwork& network : networks) {
      const char* const family = network.address.family() == Family::kIpv4 ? "ip" : "ip6";
      rules.inbound += fmt::format(kUntrackInvalid, family, "daddr", network.address.ToString());
      rules.outbound += fmt::format(kUntrackInvalid, family, "saddr", network.address.ToString());
    }
  }
  return rules;
}

}  // namespace

OutputRules RulesOfNode(const Config& config) {
  return {TableName(config), InetRules(config), ArpRules(config), RulesAfterTracking(config)};
}

OutputRules RulesOfRoutingDaemon(uint16_t port) {
  return {fmt::format("hitless_bgp_{}", port), fmt::format(kUnmarkedBgp, bgp::kDaemonAddress, port) + kBfdSourcePort};
}

}  // namespace hitless::host::kernel
