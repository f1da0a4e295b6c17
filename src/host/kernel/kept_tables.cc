#include "host/kernel/kept_tables.h"

#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <nftables/libnftables.h>

#include <algorithm>

#include "host/system/errors.h"
#include "host/system/secure_random.h"

namespace hitless::host::kernel {
namespace {

constexpr uint8_t kInetFamily = 1;  // NFPROTO_INET, whose header clashes with those of the C library
constexpr Duration kPutBackAgainAfter = 1s;

// It comes before every usual chain, so it sees a packet's mark as the sender gave it.
constexpr char kTable[] = R"(
  table {0} {1} {{
    {2}
    chain output {{
      type filter hook output priority -10000;
      {3}
    }}
  }}
)";
// Connection tracking has the priority -200, and a rule that asks for its verdict must come after that.
constexpr char kAfterTracking[] = R"(
  table inet {0} {{
    {1}
    chain prerouting {{
      type filter hook prerouting priority -199;
      {2}
    }}
    chain output_after_tracking {{
      type filter hook output priority -199;
      {3}
    }}
  }}
)";
// Adding the table first lets the deletion succeed whether or not it was there.
constexpr char kDeletion[] = "add table {0} {1}\ndelete table {0} {1}\n";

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

absl::StatusOr<FileDescriptor> ListenForChanges() {
  FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_NETFILTER));
  const sockaddr_nl group = {.nl_family = AF_NETLINK, .nl_groups = 1U << (NFNLGRP_NFTABLES - 1)};
  if (bind(netlink.get(), reinterpret_cast<const sockaddr*>(&group), sizeof group) == 0) return netlink;
  return SystemError("watch the nftables rules");
}

// Not by libnftables, whose cache grows with every listing.
std::optional<ptrdiff_t> CountRules(const std::string& table, const char* chain) {
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_NETFILTER));
  alignas(nlmsghdr) std::array<char, 32 * kKiB> buffer{};
  nlmsghdr* const request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETRULE;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(nfgenmsg)))->nfgen_family = kInetFamily;
  mnl_attr_put_strz(request, NFTA_RULE_TABLE, table.c_str());
  mnl_attr_put_strz(request, NFTA_RULE_CHAIN, chain);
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
  return found;
}

}  // namespace

KeptTables::KeptTables(OutputRules rules, EventLog& log) : rules_(std::move(rules)), log_(log), nft_(OpenNftables()) {}

absl::StatusOr<std::unique_ptr<KeptTables>> KeptTables::Install(OutputRules rules, EventLog& log) {
  std::unique_ptr<KeptTables> kept(new KeptTables(std::move(rules), log));
  // The name is new each time, since a process that is still ending would have the last one.
  const bool is_held = kept->Write(fmt::format("hitless_held_{:x}", RandomNumber()), "flags owner;").ok();
  // Each copy costs every packet, and none is ours once this process has ended.
  if (is_held) kept->rules_.after_tracking = {};
  if (absl::Status status = kept->Write(kept->rules_.table, ""); !status.ok()) return status;
  if (!is_held) {
    log.Write(Severity::kWarning, "rules_not_held",
              "This kernel refuses a table with an owner, which came with Linux 5.12. A firewall's flush will remove "
              "the nftables rules for a moment.");
  }
  absl::StatusOr<FileDescriptor> changes = ListenForChanges();
  if (!changes.ok()) return changes.status();
  kept->changes_ = *std::move(changes);
  kept->poller_.emplace("rules", std::vector{kept->changes_.get()}, std::bind_front(&KeptTables::PutBack, kept.get()));
  return kept;
}

absl::Status KeptTables::Write(const std::string& table, const char* flags) {
  const auto text = [&](const char* family, const std::string& rules) {
    const std::string deletion = *flags != 0 ? "" : fmt::format(kDeletion, family, table);
    return deletion + fmt::format(kTable, family, table, flags, rules);
  };
  const std::string inet = text("inet", rules_.inet);
  const std::string arp = rules_.arp.empty() ? "" : text("arp", rules_.arp);
  const auto& [inbound, outbound] = rules_.after_tracking;
  const std::string tracking = inbound.empty() ? "" : fmt::format(kAfterTracking, table, flags, inbound, outbound);
  absl::Status status;
  for (const std::string& optional : {tracking + arp, tracking, arp, std::string()}) {
    status = Change(nft_.get(), inet + optional);
    if (status.ok()) break;
  }
  return status;
}

// What the reports say does not matter, and neither does it if some were lost.
Instant KeptTables::PutBack(Instant now) {
  while (recv(changes_.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) continue;
  const std::optional<bool> installed = HasRules(rules_.table, std::ranges::count(rules_.inet, '\n'));
  if (!installed) return now + kPutBackAgainAfter;
  const absl::Status status = *installed ? absl::OkStatus() : Write(rules_.table, "");
  const bool was_damaged = damaged_.exchange(!status.ok());
  if (status.ok()) {
    if (!*installed) log_.Write(Severity::kWarning, "fence_restored", "Something removed the nftables rules. Mended.");
    return kNever;
  }
  if (!was_damaged) {
    log_.Write(Severity::kAlarm, "fence_removed",
               "Something removed the nftables rules, and " + std::string(status.message()) + ".");
  }
  return now + kPutBackAgainAfter;  // The end of a table's owner is not reported.
}

absl::Status KeptTables::Remove(const std::string& table) {
  const auto nft = OpenNftables();
  Change(nft.get(), "delete table arp " + table).IgnoreError();  // There may be none.
  return Change(nft.get(), fmt::format(kDeletion, "inet", table));
}

std::optional<bool> KeptTables::HasRules(const std::string& table, ptrdiff_t at_least) {
  const std::optional<ptrdiff_t> found = CountRules(table, "output");
  return found ? std::optional(*found >= at_least) : std::nullopt;
}

}  // namespace hitless::host::kernel
