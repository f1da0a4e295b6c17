#include "host/config/config.h"

#include <net/if.h>
#include <sched.h>
#include <sys/un.h>

#include <cstring>
#include <fstream>
#include <map>
#include <set>

#include "base/secret_text.h"
#include "host/arbiter/arbiter.h"
#include "host/config/peers.h"
#include "host/config/section.h"
#include "host/config/settings.h"
#include "host/kernel/config.h"
#include "pair/timers.h"
#include "sctp/shards/shard_host.h"
#include "sctp/types/addresses.h"

namespace hitless::host {
namespace {

constexpr int kMaxThreads = 16;
constexpr unsigned kMostThreadsByDefault = 8;
constexpr Duration kRouteConvergence = 1s;  // from a change of our announcements until the routers follow it

unsigned CountCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 4;
}

void ReadProcess(Section& file, Config& config) {
  file.Require("pair", R"("site-1")");
  file.ReadName("pair", config.pair);
  config.node.pair_name = config.pair;
  file.Require("key_file", R"("/etc/hitless/pair.key")");
  if (file.Read("key_file", config.key)) file.Read("key_file", config.key_file);
  if (Key spare; file.Read("spare_key_file", spare)) config.spare_key = spare;
  file.Read("state_dir", config.state_dir);
  if (file.Read("run_dir", config.run_dir) &&
      config.application_socket().native().size() >= sizeof(sockaddr_un::sun_path)) {
    file.Reject("run_dir", "is too long to hold a Unix socket; choose a shorter path");
  }
  config.threads = std::min(CountCores(), kMostThreadsByDefault);
  config.threads_given = file.Read("threads", config.threads, 1, kMaxThreads);
  // With two for each thread, one that comes late to a fork does not hold up the rest.
  config.node.shards = config.threads == 1 ? 1 : std::min<unsigned>(2 * config.threads, sctp::ShardHost::kMostShards);
  file.Read("always_parallel", config.node.always_forks);
  file.Read("realtime_priority", config.realtime_priority, 0, 99);
  file.ReadChoice("log_format", config.log_format, {"text", "json"});
  file.ReadChoice("log_level", config.log_level, {kLogLevelNames[0], kLogLevelNames[1], kLogLevelNames[2]});
  file.Read("on_role_change", config.on_role_change);
  file.ReadRestriction("monitors", config.monitors, "let any host use the admin port");
  file.Read("ignore_peer_addresses", config.node.sctp.ignored_addresses);
}

void ReadServiceAddresses(Section& section, Machine& machine) {
  section.Require("service", R"("192.0.2.1/24")");
  const bool has_service = section.Read("service", machine.service);
  std::set<IpAddress> distinct;
  for (const IpNetwork& each : machine.service) distinct.insert(each.address);
  if (has_service &&
      (distinct.empty() || distinct.size() != machine.service.size() || distinct.size() > sctp::kMaxAddressesOfSide)) {
    section.Reject("service", fmt::format("must be 1 to {} different addresses", sctp::kMaxAddressesOfSide));
  }
  std::vector<std::string>& interfaces = machine.interfaces;
  if (!section.Read("interface", interfaces)) return;
  const auto is_bad = [](const std::string& name) { return name.empty() || name.size() >= IFNAMSIZ; };
  if (std::any_of(interfaces.begin(), interfaces.end(), is_bad)) {
    section.Reject("interface", "is too long for an interface, or empty; `ip link` lists their names");
  } else if (interfaces.size() == 1) {
    interfaces.resize(machine.service.size(), std::string(interfaces.front()));
  } else if (has_service && interfaces.size() != machine.service.size()) {
    section.Reject("interface", "must be one name, or one for each address in `service`");
  }
}

std::set<Family> FamiliesOf(const Machine& machine) {
  std::set<Family> families;
  for (const IpNetwork& each : machine.service) families.insert(each.address.family());
  return families;
}

void ReadMachine(Section& section, Machine& machine) {
  ReadServiceAddresses(section, machine);
  if (IpAddress link; section.Read("link", link)) machine.link = link;
  section.Require("management", R"("203.0.113.1")");
  section.Read("management", machine.management);
  const auto suits = [](const IpAddress& other, const IpNetwork& own) {
    return other.family() == own.address.family();
  };
  if (section.Read("public", machine.public_addresses) &&
      !std::ranges::equal(machine.public_addresses, machine.service, suits)) {
    section.Reject("public", "must be one address for each of `service`, and of the same family");
  }
  if (section.Read("router", machine.routers)) {
    if (machine.routers.size() == 1) machine.routers.resize(machine.service.size(), machine.routers.front());
    if (!std::ranges::equal(machine.routers, machine.service, suits)) {
      section.Reject("router", "must be one address, or one for each of `service`, and of the same family");
    }
  }
}

void CheckAgainstMate(Section& section, const Machine& machine, const Machine& mate) {
  const auto suits = [](const IpAddress& a, const IpAddress& b) { return a != b && a.family() == b.family(); };
  const std::string mend = fmt::format("must differ from node {}'s, and be of the same family", mate.name);
  const auto shared =
      std::find_first_of(machine.service.begin(), machine.service.end(), mate.service.begin(), mate.service.end(),
                         [](const IpNetwork& a, const IpNetwork& b) { return a.address == b.address; });
  if (shared != machine.service.end() || FamiliesOf(machine) != FamiliesOf(mate)) section.Reject("service", mend);
  if (!suits(machine.management, mate.management)) section.Reject("management", mend);
  if (!machine.link || !mate.link) {
    section.Reject("link", R"(is needed for both nodes of a pair, such as `link = "198.51.100.1"`)");
  } else if (!suits(*machine.link, *mate.link)) {
    section.Reject("link", mend);
  } else if (machine.link == machine.management || mate.link == mate.management) {
    section.Reject("link", "must not be the management address: the pair needs two networks");
  }
}

void ReadMachines(Section& file, Config& config) {
  std::vector<Machine>& machines = config.machines;
  file.EachNamed("nodes", [&](std::string_view name, Section& section) {
    ReadMachine(section, machines.emplace_back(Machine{.name = std::string(name)}));
    if (machines.size() == 2) CheckAgainstMate(section, machines[1], machines[0]);
  });
  std::string own_name;
  file.Require("node", R"("a")");
  const bool named = file.Read("node", own_name);
  if (machines.empty() || machines.size() > 2) {
    return file.Reject("nodes", "must have two tables, such as [nodes.a] and [nodes.b], or one for a single gateway");
  }
  if (named && own_name != machines.front().name && own_name != machines.back().name) {
    file.Reject("node", fmt::format("must be this machine's name in [nodes], such as \"{}\"", machines.front().name));
  }
  config.node.pair.single = machines.size() == 1;
  config.node.sctp.side = config.node.pair.side = own_name == machines.front().name ? Side::kA : Side::kB;
  for (size_t side = 0; side < machines.size(); ++side) {
    for (const IpNetwork& service : machines[side].service) {
      config.node.sctp.addresses[side].push_back(service.address);
      config.node.sctp.subnets.push_back(service);
    }
    const Machine& machine = machines[side];
    config.node.node_names[side] = machine.name;
    for (size_t i = 0; i < std::min(machine.service.size(), machine.public_addresses.size()); ++i) {
      config.node.sctp.public_addresses.emplace_back(machine.service[i].address, machine.public_addresses[i]);
    }
  }
}

void ReadPorts(Section& section, Ports& ports) {
  section.ReadPort("sctp_udp", ports.sctp_udp);
  section.ReadPort("link", ports.link);
  section.ReadPort("application", ports.application);
  section.ReadPort("admin", ports.admin);
  if (ports.application == ports.link) section.Reject("application", "must differ from the link's port");
  if (ports.admin == ports.link || ports.admin == ports.application) {
    section.Reject("admin", "must differ from the link's port and the applications'");
  }
}

void ReadReadable(Section& section, std::string_view key, std::filesystem::path& path) {
  if (section.Read(key, path) && !std::ifstream(path)) {
    section.Reject(key, fmt::format("must name a readable file; {}: {}", path.string(), std::strerror(errno)));
  }
}

void ReadCertificates(Section& section, Certificates& files, Certificates::Use use) {
  ReadReadable(section, "ca_file", files.ca_file);
  ReadReadable(section, "certificate_file", files.certificate_file);
  ReadReadable(section, "private_key_file", files.private_key_file);
  if (section.Has("certificate_file")) section.Require("private_key_file", R"("key.pem")");
  if (section.Has("private_key_file")) section.Require("certificate_file", R"("certificate.pem")");
  files.Inspect(use);
}

void ReadArbiterPassword(Section& section, ArbiterConfig& arbiter) {
  if (!section.Read("password_file", arbiter.password_file)) return;
  const absl::StatusOr<std::string> password = ReadPassword(arbiter.password_file);
  if (!password.ok())
    return section.Reject("password_file", "is of no use: " + std::string(password.status().message()));
  arbiter.password = *password;
}

// One that is not given grows from its default to what the others need.
void ReadTimers(Section& section, std::string_view name, pair::Config& pair) {
  for (const pair::Timer& timer : pair::Timers()) {
    if (timer.section != name) continue;
    const Duration least = timer.LeastIn(pair);
    Duration& value = pair.*timer.value;
    if (section.Read(timer.key, value, timer.least, timer.most) && value < least) {
      section.Reject(timer.key, fmt::format("must be at least {}{}", Milliseconds(least), timer.why));
    }
    value = std::max(value, least);
  }
}

void ReadArbiter(Section& section, ArbiterConfig& arbiter, pair::Config& pair) {
  section.ReadChoice("kind", arbiter.kind, {"embedded", "etcd"});
  if (!pair.single) section.Require("endpoints", R"(["203.0.113.9:7413"])");
  if (section.Read("endpoints", arbiter.endpoints)) {
    if (arbiter.endpoints.empty()) section.Reject("endpoints", "must list at least one");
    if (arbiter.kind == arbiter::Kind::kEmbedded && arbiter.endpoints.size() > 1) {
      section.Reject("endpoints", R"(must list just one embedded arbiter; for a cluster, set `kind = "etcd"`)");
    }
  }
  ReadCertificates(section, arbiter.certificates, Certificates::Use::kClient);
  if (section.Read("user", arbiter.user)) section.Require("password_file", R"("etcd.password")");
  ReadArbiterPassword(section, arbiter);
  section.Read("password_in_clear", arbiter.password_may_be_clear);
  const bool exposed = arbiter::ExposesPassword({.endpoints = arbiter.endpoints, .user = arbiter.user});
  if (exposed && !arbiter.password_may_be_clear) {
    section.Reject("endpoints",
                   "would have the password travel in clear; use https://, or add `password_in_clear = true`");
  }
  ReadTimers(section, "arbiter", pair);
}

void ReadPair(Section& file, Config& config) {
  pair::Config& pair = config.node.pair;
  file.Table("arbiter", [&](Section& section) { ReadArbiter(section, config.arbiter, pair); });
  file.Table("failover", [&](Section& section) {
    ReadTimers(section, "failover", pair);
    section.Read("max_stall_ms", config.max_stall, 1ms, 24h);
  });
  file.Table("link", [&](Section& section) {
    section.Read("fallback", pair.link_fallback);
    if (uint8_t dscp = 0; section.Read("dscp", dscp, 0, 63)) config.link_dscp = dscp;
  });
  file.Table("steering", [&](Section& section) {
    section.Read("adoption", pair.adoption);
    section.Read("shadowing", pair.shadowing);
    section.Read("hook", config.kernel.hook);
    if (section.Read("hook_check_interval_ms", config.kernel.hook_check_interval, 1s, 1h) && config.kernel.hook.empty())
      section.Reject("hook_check_interval_ms", "needs a `hook`");
    pair.adoption |= pair.shadowing;
    pair.moves_by_hook = !config.kernel.hook.empty();
    if (pair.moves_by_hook) pair.address_move += kernel::kHookTimeLimit;
  });
  file.Table("wal", [&](Section& section) {
    section.Read("always", pair.wal_always);
    section.Read("optional", pair.wal_optional);
    ReadTimers(section, "wal", pair);
    section.Read("slack", config.node.wal_slack, 64 * kKiB, 1024 * 1024 * kMiB);
  });
  file.Table("kernel", [&](Section& section) { section.Read("fence", config.kernel.fence); });
}

void ReadBgp(Section& section, BgpConfig& bgp) {
  constexpr int64_t kLastAs = UINT32_MAX - 1;
  section.Require("local_as", "65010");
  section.Read("local_as", bgp.local_as, 1, kLastAs);
  section.Require("router_as", "65000");
  if (section.Read("router_as", bgp.router_as, 1, kLastAs) && bgp.router_as == bgp.local_as) {
    section.Reject("router_as", "must differ from local_as: the pair is an external neighbour");
  }
  section.Read("bfd_interval_ms", bgp.bfd_interval, 5ms, 1s);
  section.Read("bfd_multiplier", bgp.bfd_multiplier, 2, 255);
  section.ReadPort("port", bgp.port);
  section.Read("trial_interval_ms", bgp.trial_interval, 1s, 24h);
  section.Read("bird_socket", bgp.bird_socket);
  if (section.Read("hold_time_ms", bgp.hold_time, 3s, 65535s) && bgp.hold_time % 1s != 0s) {  // RFC 4271, 4.2
    section.Reject("hold_time_ms", "must be whole seconds");
  }
  section.Read("password_file", bgp.password_file);  // Only `hitless bird` needs to be able to read it.
}

void CheckRoutedMachine(Section& file, const Machine& machine) {
  const auto reject = [&](std::string_view needs) {
    file.Reject("bgp", fmt::format("needs [nodes.{}] to have {}", machine.name, needs));
  };
  if (machine.interfaces.empty()) reject("an `interface`");
  if (machine.routers.empty()) reject("a `router`");
  std::map<IpAddress, std::string> interface_of_router;
  for (size_t index = 0; index < std::min(machine.routers.size(), machine.interfaces.size()); ++index) {
    const IpAddress& router = machine.routers[index];
    const std::string& interface = machine.interfaces[index];
    if (sctp::IsIpv6LinkLocal(router) && interface_of_router.emplace(router, interface).first->second != interface) {
      reject("different link-local addresses for the routers on different interfaces");
    }
  }
  for (const IpNetwork& service : machine.service) {
    if (service.prefix_length != service.address.bytes().size() * 8) {
      reject(
          fmt::format("the service address {} without a prefix length, as a host route", service.address.ToString()));
    }
  }
}

void ReadRouting(Section& file, Config& config) {
  if (!file.Has("bgp")) {
    for (const Machine& machine : config.machines) {
      if (!machine.routers.empty())
        file.Reject("nodes", "names a `router` for " + machine.name + ", which needs [bgp]");
    }
    return;
  }
  file.Table("bgp", [&](Section& section) { ReadBgp(section, config.bgp.emplace()); });
  config.node.pair.address_move += kRouteConvergence;
  if (config.node.pair.shadowing) file.Reject("bgp", "rules out shadowing, as a router sends a packet one way only");
  for (const Machine& machine : config.machines) CheckRoutedMachine(file, machine);
}

void ReadSpares(Section& section, Config& config) {
  SparesConfig& spares = config.spares.emplace();
  pair::Config& pair = config.node.pair;
  section.Require("link_interface", R"("link0")");
  section.Read("link_interface", spares.interfaces[Index(pair::Network::kLink)]);
  section.Require("management_interface", R"("eth0")");
  section.Read("management_interface", spares.interfaces[Index(pair::Network::kManagement)]);
  section.ReadPort("port", spares.port);
  section.ReadName("name", spares.name);
  section.Read("other_pairs", spares.other_pairs);
  pair.vacant_after = 5s;
  ReadTimers(section, "spares", pair);
}

void ReadSparesIfAny(Section& file, Config& config) {
  if (!file.Has("spares")) return;
  file.Table("spares", [&](Section& section) { ReadSpares(section, config); });
  const auto is_unmanaged = [](const Machine& machine) { return machine.interfaces.empty(); };
  if (config.node.pair.single || std::ranges::any_of(config.machines, is_unmanaged)) {
    file.Reject("spares", "needs two nodes, each with an `interface`: the gateway must move their addresses");
  }
  const auto is_too_long = [](const std::filesystem::path& path) {
    return path.native().size() >= sizeof(sockaddr_un::sun_path);
  };
  if (is_too_long(SpareFolder(config.run_dir) / "admin.sock") || is_too_long(config.application_socket_on_spare())) {
    file.Reject("run_dir", "is too long to hold a Unix socket; choose a shorter path");
  }
}

void ReadApplicationKey(Section& section, std::string_view name, ApplicationConfig& application,
                        std::optional<Key>& key) {
  std::string secret;
  if (Key read; section.ReadKey(name, read, secret)) key = read;
  if (std::string pair = PairNamedIn(secret); !pair.empty()) application.pairs_of_keys.push_back(std::move(pair));
}

void ReadApplications(Section& file, Config& config) {
  file.Each("application", [&](Section& section) {
    ApplicationConfig application;
    section.Require("name", R"("echo")");
    if (section.ReadName("name", application.name) &&
        std::any_of(config.applications.begin(), config.applications.end(),
                    [&](const ApplicationConfig& earlier) { return earlier.name == application.name; })) {
      section.Reject("name", "belongs to an earlier [[application]]; choose another");
    }
    ReadApplicationKey(section, "key_file", application, application.key);
    ReadApplicationKey(section, "spare_key_file", application, application.spare_key);
    if (section.Has("spare_key_file")) section.Require("key_file", R"("echo.key")");
    if (section.Read("user", application.user) &&
        std::ranges::count(config.applications, application.user, &ApplicationConfig::user) > 0) {
      section.Reject("user", "belongs to an earlier [[application]]; give each its own");
    }
    if (Duration deadline{}; section.Read("stuck_after_ms", deadline, 200ms, 24h)) {
      config.node.sctp.stuck_after[application.name] = deadline;
    }
    if (Duration limit{}; section.Read("absent_after_ms", limit, 0ms, 24h)) {
      // A library that has been refused, as at a change of key, is away for a second.
      if (limit != 0s && limit < 2s)
        section.Reject("absent_after_ms", "is too short; give 2000 or more, or 0 for never");
      config.node.sctp.absent_after[application.name] = limit;
    }
    if (uint32_t limit = 0; section.Read("max_deliveries", limit, 2, 1000)) {
      config.node.sctp.max_deliveries[application.name] = limit;
    }
    if (size_t most = 0; section.Read("table_memory", most, kMiB, int64_t{1} << 36)) {
      config.node.sctp.table_memory[application.name] = most;
    }
    config.applications.push_back(std::move(application));
  });
  file.Table("application_tls", [&](Section& section) {
    ReadCertificates(section, config.application_tls, Certificates::Use::kServer);
    if (section.Has("certificate_file")) section.Require("ca_file", R"("ca.pem")");
    if (section.Has("ca_file")) section.Require("certificate_file", R"("certificate.pem")");
  });
}

// A file that gives both names keeps the former one, which is then reported as unknown.
void RenameKey(toml::table& table, std::string_view former, std::string_view present) {
  toml::node* value = table.get(former);
  if (value && !table.contains(present)) {
    table.insert(present, std::move(*value));
    table.erase(former);
  }
}

// A file that was written for an earlier version goes on working.
void RenameFormerKeys(toml::table& file) {
  RenameKey(file, "shards", "io_threads");
  RenameKey(file, "io_threads", "threads");
  file.erase("state_threads");
  file.erase("packet_rings");
  RenameKey(file, "journal", "wal");
  if (toml::table* failover = file["failover"].as_table()) {
    RenameKey(*failover, "patience_ms", "max_timeout_ms");
    RenameKey(*failover, "afresh_after_ms", "cold_start_after_ms");
  }
}

}  // namespace

std::vector<Validity> Config::validities() const {
  std::vector<Validity> all = application_tls.validities;
  for (const Validity& each : arbiter.certificates.validities) {
    if (std::ranges::count(all, each.file, &Validity::file) == 0) all.push_back(each);
  }
  return all;
}

Config Seated(Config config, const Seat& seat) {
  const Machine described = config.self();
  Machine& held = config.machines.at(Index(seat.side));
  held.interfaces = described.interfaces;
  held.routers = described.routers;
  config.node.sctp.side = config.node.pair.side = seat.side;
  config.node.pair.machine = seat.machine;
  if (!seat.own_pair) config.state_dir = SpareFolder(config.state_dir) / config.pair;
  config.seat = seat;
  return config;
}

absl::StatusOr<Config> LoadConfig(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (!in) {
    const char* const advice = errno == EACCES ? "let this user read it and enter each folder above it"
                                               : "write it with `hitless init`, or name another with --config";
    return absl::NotFoundError(fmt::format("{}: {}; {}", file.string(), std::strerror(errno), advice));
  }
  Problems problems(file);
  Config config = {.file = file};
  try {
    toml::table table = toml::parse(in);
    RenameFormerKeys(table);
    Section top(table, "the file", problems);
    ReadProcess(top, config);
    ReadMachines(top, config);
    top.Table("ports", [&](Section& section) { ReadPorts(section, config.ports); });
    ReadPair(top, config);
    ReadRouting(top, config);
    ReadSparesIfAny(top, config);
    ReadApplications(top, config);
    ReadPeers(top, config);
  } catch (const toml::parse_error& error) {
    problems.Add(error.source().begin.line, fmt::format("this is not TOML: {}", error.description()));
  }
  if (absl::Status status = problems.status(); !status.ok()) return status;
  config.node.digests = DigestsForMate(config);
  return config;
}

}  // namespace hitless::host
