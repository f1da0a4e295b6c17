#include "cli/bird.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <set>

#include "base/codec.h"
#include "cli/command.h"
#include "host/config/parts.h"
#include "host/kernel/bgp_messages.h"
#include "host/kernel/layout.h"
#include "host/kernel/rules.h"
#include "host/log.h"
#include "host/spare/repertoire.h"
#include "host/system/errors.h"
#include "host/system/file_descriptor.h"
#include "host/system/service_manager.h"
#include "sctp/types/addresses.h"

namespace hitless::cli {
namespace {

namespace bgp = host::kernel::bgp;

constexpr char kBirdHead[] =
    R"(# Written by `hitless bird`. The gateway says what to announce, and with which MED; bird passes that on.
router id {id};
log syslog all;

protocol device {{}}

protocol bfd {{
  interface "*" {{ interval {interval} ms; multiplier {multiplier}; }};
}}

# The gateway's routes last only as long as this session.
protocol bgp hitless {{
  local {daemon} port {port} as {as};
  neighbor {gateway} as {as};
  strict bind;
  passive;
  hold time {hold};
  error wait time 0, 0;
  ipv4 {{ import all; export where proto = "bfd_down"; }};
  ipv6 {{ import all; export none; next hop address ::2; }};
}}
)";

constexpr char kBirdBfd[] = R"(
# The gateway is sent one route for each router whose BFD is not up.
protocol static bfd_up {{
  ipv4 {{ preference 200; }};
{up}}}
protocol static bfd_down {{
  ipv4 {{ preference 100; }};
{down}}}
)";

constexpr char kBirdRouter[] = R"(
protocol bgp {name} {{
  local as {as};
  neighbor {router} as {router_as};
{password}  bfd;
  hold time {hold};  # BFD tells nothing of an uplink that fails before BFD itself is up
  connect delay time 1;
  connect retry time 1;
  error wait time 0, 0;
  {family} {{
    import none;
    export filter {{
      if proto != "hitless" || net !~ [{routes}] then reject;
      bgp_med = bgp_med;  # or it would stay in this AS
      accept;
    }};
    next hop self;
  }};
}}
)";

std::string ProtocolName(const IpAddress& router) {
  std::string name = "router_" + router.ToString();
  std::replace_if(
      name.begin(), name.end(), [](char each) { return each == '.' || each == ':'; }, '_');
  return name;
}

// It must be unique in the AS, and not zero (RFC 6286). IPv6 addresses often differ only in their first bytes.
IpAddress RouterId(const IpAddress& own) {
  if (own.family() == Family::kIpv4) return own;
  Bytes id;
  Encoder{id}(std::max(Crc32c(own.bytes()), 1u));
  return *IpAddress::FromBytes(id);
}

std::string WithScope(std::span<const host::Config> configs, const IpAddress& router) {
  for (const host::Config& config : configs) {
    const host::Machine& self = config.self();
    const auto index = static_cast<size_t>(std::ranges::find(self.routers, router) - self.routers.begin());
    if (index == self.routers.size() || !sctp::IsIpv6LinkLocal(router)) continue;
    return fmt::format("{} % '{}'", router.ToString(), self.interfaces[index]);
  }
  return router.ToString();
}

absl::StatusOr<std::string> PasswordLine(const host::BgpConfig& bgp) {
  constexpr size_t kLongest = 80;  // Linux's limit
  if (bgp.password_file.empty()) return "";
  const absl::StatusOr<std::string> password = host::ReadPassword(bgp.password_file);
  if (!password.ok()) return password.status();
  if (password->size() > kLongest || password->find('"') != std::string::npos) {
    return absl::InvalidArgumentError(fmt::format("the password in {} must have at most {} bytes, and no '\"'",
                                                  bgp.password_file.string(), kLongest));
  }
  return fmt::format("  password \"{}\";\n", *password);
}

// Both machines' addresses that peers reach through each of this machine's routers.
std::map<IpAddress, std::set<std::string>> RoutesByRouter(std::span<const host::Config> configs) {
  std::map<IpAddress, std::set<std::string>> routes;
  for (const host::Config& config : configs) {
    const host::kernel::Config kernel = host::KernelPart(config);
    const auto add = [&](const IpNetwork& service, size_t own) {
      routes[config.self().routers[own]].insert(service.ToString());
    };
    for (size_t index = 0; index < config.self().service.size(); ++index) add(config.self().service[index], index);
    const std::vector<IpNetwork>& mate = kernel.service[Index(Other(kernel.side))];
    for (size_t index = 0; index < mate.size(); ++index) add(mate[index], host::kernel::CounterpartOf(kernel, index));
  }
  return routes;
}

class ControlSocket {
 public:
  absl::Status Open(const std::filesystem::path& path) {
    sockaddr_un address = {.sun_family = AF_UNIX};
    path.native().copy(address.sun_path, sizeof address.sun_path - 1);
    const timeval timeout = {.tv_sec = 2};
    setsockopt(socket_.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    if (connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0 && !Answer().empty()) {
      return absl::OkStatus();
    }
    return host::SystemError("ask bird at " + path.string());
  }

  // Whether a line of the answer has all those words.
  bool Says(const std::string& command, const std::set<std::string>& words) {
    const std::string request = command + "\n";
    send(socket_.get(), request.data(), request.size(), MSG_NOSIGNAL);
    const std::vector<std::string> lines = Answer();
    return std::any_of(lines.begin(), lines.end(), [&](const std::string& line) {
      const std::set<std::string> found = absl::StrSplit(line, absl::ByAnyChar(" -"));
      return std::includes(found.begin(), found.end(), words.begin(), words.end());
    });
  }

 private:
  // Its last line begins with four digits and a space.
  std::vector<std::string> Answer() {
    std::vector<std::string> lines(1);
    for (char next = 0; recv(socket_.get(), &next, 1, 0) == 1;) {
      const std::string& line = lines.back();
      if (next != '\n') {
        lines.back() += next;
      } else if (line.size() > 4 && line[0] != ' ' && line[4] == ' ') {
        return lines;
      } else {
        lines.emplace_back();
      }
    }
    return {};
  }

  host::FileDescriptor socket_{socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
};

}  // namespace

absl::StatusOr<std::string> BirdConfiguration(std::span<const host::Config> configs, const IpAddress& own_address) {
  using namespace fmt::literals;
  const host::BgpConfig& own = *configs.front().bgp;
  const absl::StatusOr<std::string> password = PasswordLine(own);
  if (!password.ok()) return password.status();
  std::string text =
      fmt::format(kBirdHead, "id"_a = RouterId(own_address).ToString(), "interval"_a = own.bfd_interval / 1ms,
                  "multiplier"_a = own.bfd_multiplier, "daemon"_a = bgp::kDaemonAddress, "port"_a = own.port,
                  "as"_a = bgp::kLoopbackAs, "gateway"_a = bgp::kGatewayAddress, "hold"_a = bgp::kHoldTime.count());
  std::string up, down;
  for (const auto& [router, routes] : RoutesByRouter(configs)) {
    const std::string sign = bgp::SignOf(router).ToString();
    up += fmt::format("  route {} via {} bfd;\n", sign, WithScope(configs, router));
    down += fmt::format("  route {} unreachable;\n", sign);
    text +=
        fmt::format(kBirdRouter, "name"_a = ProtocolName(router), "as"_a = own.local_as,
                    "router"_a = WithScope(configs, router), "password"_a = *password, "hold"_a = own.hold_time / 1s,
                    "router_as"_a = own.router_as, "family"_a = router.family() == Family::kIpv4 ? "ipv4" : "ipv6",
                    "routes"_a = fmt::format("{}", fmt::join(routes, ", ")));
  }
  return text + fmt::format(kBirdBfd, "up"_a = up, "down"_a = down);
}

absl::StatusOr<BirdView> AskBird(const host::Config& config, const std::vector<IpAddress>& held) {
  ControlSocket bird;
  if (absl::Status status = bird.Open(config.bgp->bird_socket); !status.ok()) return status;
  BirdView view = {.gateway_connected = bird.Says("show protocols hitless", {"Established"})};
  for (const auto& [router, routes] : RoutesByRouter({&config, 1})) {
    const std::string name = ProtocolName(router);
    RouterView& seen = view.routers.emplace_back(RouterView{router});
    seen.established = bird.Says("show protocols " + name, {"Established"});
    seen.bfd_up = bird.Says("show bfd sessions", {router.ToString(), "Up"});
    for (const IpAddress& address : held) {
      const std::string route = IpNetwork::Parse(address.ToString())->ToString();
      if (routes.contains(route) && !bird.Says("show route export " + name, {route})) seen.unannounced.push_back(route);
    }
  }
  return view;
}

Outcome PrintBirdConfiguration(std::span<const host::Config> configs, const IpAddress& own_address) {
  const absl::StatusOr<std::string> text = BirdConfiguration(configs, own_address);
  if (!text.ok()) return text.status();
  fmt::print("{}", *text);
  return Exit::kDone;
}

// As a service it stays, since no flush can remove the rule while its owner lives.
Outcome GuardBird(const host::Config& config) {
  if (!config.bgp) {
    host::TellReady();
    return Exit::kDone;
  }
  host::Log log(config.log_format, "bird-guard");
  const auto guard = host::kernel::KeptTables::Install(host::kernel::RulesOfRoutingDaemon(config.bgp->port), log);
  if (!guard.ok()) return guard.status();
  host::TellReady();
  while (host::IsRunAsService()) pause();
  return Exit::kDone;
}

Outcome Bird(const host::Config& config) {
  if (!config.bgp) return absl::InvalidArgumentError(config.file.string() + " has no [bgp] table");
  std::vector<host::Config> served = {config};
  if (config.spares && !config.spares->other_pairs.empty()) {
    const auto repertoire = host::Repertoire::Load(config, config.spares->other_pairs, config.spares->name);
    if (!repertoire.ok()) return repertoire.status();
    served = repertoire->pairs();
    std::erase_if(served, [](const host::Config& each) { return !each.bgp; });
  }
  return PrintBirdConfiguration(served, config.self().management);
}

}  // namespace hitless::cli
