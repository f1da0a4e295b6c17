#include "host/config/objections.h"

#include <fmt/format.h>
#include <unistd.h>

#include "host/system/command.h"
#include "sctp/types/addresses.h"

namespace hitless::host {
namespace {

using Objections = std::vector<std::string>;

void TryCommand(std::string_view key, const std::vector<std::string>& command, Objections& objections) {
  if (command.empty() || CanRun(command.front())) return;
  const bool has_arguments = command.front().find(' ') != std::string::npos;
  objections.push_back(fmt::format("`{}` names \"{}\", which is no program here{}", key, command.front(),
                                   has_arguments ? "; write the program and each argument as a list" : ""));
}

void TryFolder(std::string_view key, std::filesystem::path path, Objections& objections) {
  std::error_code absent;
  while (!std::filesystem::exists(path, absent) && path.has_relative_path()) path = path.parent_path();
  if (path.empty() || std::filesystem::is_directory(path, absent)) return;
  objections.push_back(fmt::format("`{}` cannot be made, as {} is no folder", key, path.string()));
}

void TryAddresses(const Config& config, Objections& objections) {
  const auto need_host = [&](std::string_view key, const IpAddress& address) {
    if (sctp::IsUnicast(address) && !sctp::IsIpv6LinkLocal(address)) return;
    objections.push_back(fmt::format("`{}` has {}, but needs the address of one host, and not a link-local one", key,
                                     address.ToString()));
  };
  for (const Machine& machine : config.machines) {
    for (const IpNetwork& service : machine.service) need_host("service", service.address);
    if (machine.link) need_host("link", *machine.link);
    // A single gateway may listen on every address.
    if (machine.link || !sctp::IsWildcard(machine.management)) need_host("management", machine.management);
  }
  for (const sctp::Dial& dial : config.node.sctp.dials) {
    for (const IpAddress& address : dial.addresses) need_host("dial.addresses", address);
  }
}

// The gateway's own part of a stall, with peers that need no time at all.
void TryTimers(const Config& config, Objections& objections) {
  constexpr Duration kSwapAndFirstPacket = 20ms;
  const pair::Config& pair = config.node.pair;
  const auto need_less = [&](Duration stall, std::string_view when, std::string_view keys) {
    if (pair.single || stall <= config.max_stall) return;
    objections.push_back(fmt::format(
        "traffic may stall for {} ms when {}, which is over {} ms; lower {}, or allow it with `failover.max_stall_ms`",
        Milliseconds(stall), when, Milliseconds(config.max_stall), keys));
  };
  need_less(pair.longest_silence() + kSwapAndFirstPacket, "the primary hangs",
            "`suspect_after_ms` and `max_timeout_ms`");
  need_less(pair.suspect_after + pair.slow_standby, "the link falls silent", "`suspect_after_ms` or `slow_standby_ms`");
  need_less(pair.max_timeout + 2 * pair.slow_standby, "the standby is slow", "`max_timeout_ms` or `slow_standby_ms`");
}

}  // namespace

std::vector<std::string> ObjectionsTo(const Config& config, WallTime now) {
  Objections objections;
  const auto note = [&](const absl::Status& status) {
    if (!status.ok()) objections.emplace_back(status.message());
  };
  std::ranges::for_each(config.application_tls.Try(now), note);
  std::ranges::for_each(config.arbiter.certificates.Try(now), note);
  if (config.arbiter.kind == arbiter::Kind::kEmbedded &&
      (!config.arbiter.user.empty() || config.arbiter.certificates != Certificates{})) {
    objections.emplace_back(R"(the embedded arbiter uses no `user` or certificate; for etcd, set `kind = "etcd"`)");
  }
  for (const ApplicationConfig& application : config.applications) {
    for (const std::string& pair : application.pairs_of_keys) {
      if (pair == config.pair) continue;
      objections.push_back(fmt::format("a key of application {} begins with `pair {}`, so its holder would refuse {}",
                                       application.name, pair, config.pair));
    }
  }
  TryCommand("on_role_change", config.on_role_change, objections);
  TryCommand("steering.hook", config.kernel.hook, objections);
  TryFolder("state_dir", config.state_dir, objections);
  TryFolder("run_dir", config.run_dir, objections);
  TryAddresses(config, objections);
  TryTimers(config, objections);
  return objections;
}

}  // namespace hitless::host
