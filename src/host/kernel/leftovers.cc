#include "host/kernel/leftovers.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>
#include <net/if.h>
#include <nftables/libnftables.h>

#include <fstream>
#include <memory>

#include "host/kernel/fence.h"
#include "host/kernel/interface.h"
#include "host/kernel/kept_tables.h"

namespace hitless::host::kernel {
namespace {

// What the command prints; nothing if it fails.
std::optional<std::string> AskNftables(const std::string& command) {
  const std::unique_ptr<nft_ctx, void (*)(nft_ctx*)> nft(nft_ctx_new(NFT_CTX_DEFAULT), nft_ctx_free);
  nft_ctx_buffer_error(nft.get());
  nft_ctx_buffer_output(nft.get());
  if (nft_run_cmd_from_buffer(nft.get(), command.c_str()) != 0) return std::nullopt;
  return nft_ctx_get_output_buffer(nft.get());
}

bool GuardsOurAddress(const Config& config, const std::string& table) {
  const std::string rules = AskNftables("list table inet " + table).value_or("");
  return absl::c_any_of(config.service, [&](const std::vector<IpNetwork>& networks) {
    return absl::c_any_of(networks, [&](const IpNetwork& network) {
      return rules.find(fmt::format("saddr {} ", network.address.ToString())) != std::string::npos;
    });
  });
}

// A filter cannot be asked whose it is without CAP_SYS_ADMIN. Its table can, and the table's name gives its handle.
std::vector<std::string> FindStaleTables(const Config& config) {
  std::vector<std::string> stale;
  const std::string tables = AskNftables("list tables inet").value_or("");
  for (absl::string_view line : absl::StrSplit(tables, '\n')) {
    if (!absl::ConsumePrefix(&line, "table inet ") || !absl::StartsWith(line, "hitless-")) continue;
    const std::string name(line);
    if (name != TableName(config) && GuardsOurAddress(config, name)) stale.push_back(name);
  }
  return stale;
}

void DetachEverywhere(uint32_t handle, const std::vector<std::string>& except) {
  using Interfaces = struct if_nameindex;
  const std::unique_ptr<Interfaces, void (*)(Interfaces*)> all(if_nameindex(), if_freenameindex);
  for (const Interfaces* each = all.get(); each && each->if_index != 0; ++each) {
    if (!absl::c_linear_search(except, each->if_name)) Fence::Detach(handle, static_cast<int>(each->if_index));
  }
}

void RestoreSetting(const std::string& path, uint64_t ours, uint64_t usual) {
  uint64_t found = 0;
  if (std::ifstream(path) >> found && found == ours) std::ofstream(path) << usual;
}

}  // namespace

absl::Status RemoveStaleFences(const Config& config, EventLog& log) {
  DetachEverywhere(FilterHandle(config), config.interfaces);
  for (const std::string& table : FindStaleTables(config)) {
    DetachEverywhere(FilterHandle(table), {});  // first, since the table is the only trace of it
    AskNftables("delete table arp " + table);
    if (!AskNftables("delete table inet " + table)) {
      return absl::FailedPreconditionError("cannot remove the nftables table " + table + ", left by an earlier run");
    }
    log.Write(Severity::kWarning, "stale_fence_removed",
              fmt::format("Removed the fence and rules of {}, which guarded this node's addresses.", table));
  }
  return absl::OkStatus();
}

std::vector<std::string> TablesOfOtherPairs(const Config& config) {
  if (!KeptTables::HasRules(TableName(config)).has_value()) return {};  // libnftables would exit.
  std::vector<std::string> tables = FindStaleTables(config);
  std::erase(tables, TableName({.pair = config.pair, .side = Other(config.side)}));
  return tables;
}

void RestoreInterfaces(const Config& config) {
  if (absl::StrContains(AskNftables("list tables inet").value_or(""), "table inet hitless-")) return;  // another pair's
  for (const std::string& interface : config.interfaces) {
    for (const char* family : {"ipv4", "ipv6"}) {
      const std::string folder = fmt::format("/proc/sys/net/{}/neigh/{}/", family, interface);
      RestoreSetting(folder + "retrans_time_ms", Interface::kResolutionIntervalMs, 1000);
      RestoreSetting(folder + "mcast_solicit", Interface::kResolutionAttempts, 3);
      RestoreSetting(folder + "ucast_solicit", Interface::kResolutionAttempts, 3);
      RestoreSetting(folder + "unres_qlen_bytes", Interface::kResolutionQueue, 208 * kKiB);
    }
    const std::string folder = fmt::format("/proc/sys/net/ipv6/neigh/{}/", interface);
    RestoreSetting(folder + "base_reachable_time_ms", Interface::kIpv6ReachableMs, 30000);
    RestoreSetting(folder + "delay_first_probe_time", 0, 5);
  }
}

}  // namespace hitless::host::kernel
