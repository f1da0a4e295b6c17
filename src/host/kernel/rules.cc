#include "host/kernel/rules.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <nftables/libnftables.h>

#include <memory>

#include "host/kernel/fence_state.h"
#include "host/kernel/identity.h"

namespace hitless::host::kernel {
namespace {

// A host with the sctp module loaded answers every packet with an ABORT, even while our raw socket is open.
constexpr char kUnmarkedSctp[] = "{0} saddr {1} meta l4proto sctp meta mark & {2:#x} != {3:#x} counter drop\n";
constexpr char kUnreachable4[] = "ip saddr {} icmp type destination-unreachable counter drop\n";
// IPv6 calls an unknown protocol a parameter problem (RFC 4443, 3.4).
constexpr char kUnreachable6[] =
    "ip6 saddr {} icmpv6 type {{ destination-unreachable, parameter-problem }} counter drop\n";
constexpr char kShadowArp[] = "arp saddr ip {} arp saddr ether set {:02x}\n";

// Adding it first lets the deletion succeed whether or not it was there.
std::string Table(std::string_view family, const Config& config, const std::string& rules) {
  const std::string table = fmt::format("table {} {}", family, TableName(config));
  std::string text = fmt::format("add {0}\ndelete {0}\n", table);
  if (rules.empty()) return text;
  return text + fmt::format("{} {{\nchain output {{\ntype filter hook output priority 0;\n{}}}\n}}\n", table, rules);
}

std::string Ruleset(const Config& config) {
  std::string silence;
  std::string arp;
  for (const auto& networks : config.service) {
    for (const IpNetwork& network : networks) {
      const std::string address = network.address.ToString();
      const bool ipv4 = network.address.family() == Family::kIpv4;
      silence +=
          fmt::format(kUnmarkedSctp, ipv4 ? "ip" : "ip6", address, ~uint32_t{kFenceGeneration}, BaseMark(config));
      silence += ipv4 ? fmt::format(kUnreachable4, address) : fmt::format(kUnreachable6, address);
      if (ipv4 && config.shadowing) arp += fmt::format(kShadowArp, address, fmt::join(ShadowMac(config), ":"));
    }
  }
  return Table("inet", config, silence) + Table("arp", config, arp);
}

}  // namespace

absl::Status InstallRules(const Config& config) {
  const std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> nft(nft_ctx_new(NFT_CTX_DEFAULT), nft_ctx_free);
  nft_ctx_buffer_error(nft.get());
  if (nft_run_cmd_from_buffer(nft.get(), Ruleset(config).c_str()) == 0) return absl::OkStatus();
  const std::string error = nft_ctx_get_error_buffer(nft.get());
  return absl::FailedPreconditionError("cannot install the nftables rules, which needs CAP_NET_ADMIN: " +
                                       error.substr(0, error.find('\n')));
}

}  // namespace hitless::host::kernel
