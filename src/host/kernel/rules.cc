#include "host/kernel/rules.h"

#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <net/if.h>
#include <nftables/libnftables.h>

#include <algorithm>
#include <memory>

#include "host/kernel/bgp_messages.h"
#include "host/kernel/fence_state.h"
#include "host/kernel/identity.h"
#include "host/system/file_descriptor.h"

namespace hitless::host::kernel {
namespace {

constexpr uint8_t kInetFamily = 1;  // NFPROTO_INET, whose header clashes with those of the C library

// A host with the sctp module loaded answers every packet with an ABORT, even while our raw socket is open.
constexpr char kUnmarkedSctp[] = "{0} saddr {1} meta l4proto sctp meta mark & {2:#x} != {3:#x} counter drop\n";
constexpr char kUnreachable4[] = "ip saddr {} icmp type destination-unreachable counter drop\n";
// IPv6 calls an unknown protocol a parameter problem (RFC 4443, 3.4).
constexpr char kUnreachable6[] =
    "ip6 saddr {} icmpv6 type {{ destination-unreachable, parameter-problem }} counter drop\n";
// For an address that it no longer has, the host answers "no route" from another. Those bits quote the destination.
constexpr char kNoRoute6[] = "icmpv6 type destination-unreachable @th,256,128 0x{:02x} counter drop\n";
// Or any user of the machine could draw the addresses here while the gateway is down. Setting a mark takes a privilege.
// It starves a session that was opened before the rule, too. Only the kernel's own resets have no socket to mark them.
constexpr char kUnmarkedBgp[] = "ip daddr {} tcp dport {} tcp flags & rst == 0 meta mark 0 counter drop\n";
// Adding the table first lets the deletion succeed whether or not it was there.
constexpr char kTable[] = R"(
  add table inet {0}
  delete table inet {0}
  table inet {0} {{
    chain output {{
      type filter hook output priority 0;
      {1}
    }}
  }})";

// Linux answers ARP for any of its addresses on any interface, and the fence is only on those that are named.
constexpr char kArpTable[] = R"(
  add table arp {0}
  delete table arp {0}
  table arp {0} {{
    chain output {{
      type filter hook output priority 0;
      arp operation reply arp saddr ip {{ {1} }} oifname != {{ "{2}" }} counter drop
    }}
  }})";

// The kernel finds an interface by its alternative names too, but nftables compares only this one.
std::string MainName(const std::string& interface) {
  std::array<char, IF_NAMESIZE> name{};
  return if_indextoname(if_nametoindex(interface.c_str()), name.data()) ? name.data() : interface;
}

std::string ArpRuleset(const Config& config) {
  std::vector<std::string> addresses;
  for (const auto& networks : config.service) {
    for (const IpNetwork& network : networks) {
      if (network.address.family() == Family::kIpv4) addresses.push_back(network.address.ToString());
    }
  }
  if (addresses.empty()) return "";
  std::vector<std::string> interfaces;
  std::ranges::transform(config.interfaces, std::back_inserter(interfaces), MainName);
  return fmt::format(kArpTable, TableName(config), fmt::join(addresses, ", "), fmt::join(interfaces, "\", \""));
}

// One to a line.
std::string OutputRules(const Config& config) {
  std::string rules;
  for (const auto& networks : config.service) {
    for (const IpNetwork& network : networks) {
      const std::string address = network.address.ToString();
      const bool ipv4 = network.address.family() == Family::kIpv4;
      rules += fmt::format(kUnmarkedSctp, ipv4 ? "ip" : "ip6", address, ~uint32_t{kFenceGeneration}, BaseMark(config));
      rules += ipv4 ? fmt::format(kUnreachable4, address) : fmt::format(kUnreachable6, address);
      if (!ipv4) rules += fmt::format(kNoRoute6, fmt::join(network.address.octets, ""));
    }
  }
  if (config.bgp_port != 0) rules += fmt::format(kUnmarkedBgp, bgp::kDaemonAddress, config.bgp_port);
  return rules;
}

std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> OpenNftables() {
  nft_ctx* const nft = nft_ctx_new(NFT_CTX_DEFAULT);
  nft_ctx_buffer_error(nft);
  return {nft, nft_ctx_free};
}

absl::Status Change(nft_ctx* nft, const std::string& commands) {
  if (nft_run_cmd_from_buffer(nft, commands.c_str()) == 0) return absl::OkStatus();
  const std::string error = nft_ctx_get_error_buffer(nft);
  return absl::FailedPreconditionError("cannot install the nftables rules, which needs CAP_NET_ADMIN: " +
                                       error.substr(0, error.find('\n')));
}

}  // namespace

Rules::Rules(const Config& config) : config_(config), nft_(OpenNftables()) {}

absl::Status Rules::Install() {
  // A kernel may be built without tables for ARP. Its operator must then set `arp_ignore`.
  const std::string rules = fmt::format(kTable, TableName(config_), OutputRules(config_));
  return Change(nft_.get(), rules + ArpRuleset(config_)).ok() ? absl::OkStatus() : Change(nft_.get(), rules);
}

absl::Status GuardRoutingDaemon(uint16_t port) {
  const std::string rule = fmt::format(kUnmarkedBgp, bgp::kDaemonAddress, port);
  return Change(OpenNftables().get(), fmt::format(kTable, fmt::format("hitless_bgp_{}", port), rule));
}

absl::Status Rules::Remove() {
  Change(nft_.get(), "delete table arp " + TableName(config_)).IgnoreError();  // There may be none.
  return Change(nft_.get(), fmt::format("add table inet {0}\ndelete table inet {0}", TableName(config_)));
}

// It counts them, and not by libnftables, whose cache grows with every listing.
std::optional<bool> Rules::AreInstalled(const Config& config) {
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_NETFILTER));
  alignas(nlmsghdr) std::array<char, 32 * kKiB> buffer{};
  nlmsghdr* const request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETRULE;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(nfgenmsg)))->nfgen_family = kInetFamily;
  mnl_attr_put_strz(request, NFTA_RULE_TABLE, TableName(config).c_str());
  if (send(netlink.get(), request, request->nlmsg_len, 0) < 0) return std::nullopt;

  ptrdiff_t found = 0;
  const mnl_cb_t count = [](const nlmsghdr*, void* sum) {
    ++*static_cast<ptrdiff_t*>(sum);
    return MNL_CB_OK;
  };
  for (int result = MNL_CB_OK; result != MNL_CB_STOP;) {
    const ssize_t size = recv(netlink.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);  // The kernel has answered.
    result = size < 0 ? MNL_CB_ERROR : mnl_cb_run(buffer.data(), size, 0, 0, count, &found);
    if (result == MNL_CB_ERROR) return std::nullopt;
  }
  return found >= std::ranges::count(OutputRules(config), '\n');
}

}  // namespace hitless::host::kernel
