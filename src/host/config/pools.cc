#include "host/config/pools.h"

#include <absl/strings/numbers.h>

#include <set>

#include "sctp/state/standing_orders.h"
#include "sctp/types/addresses.h"
#include "wire/packet.h"

namespace hitless::host {
namespace {

using proxy::BackendSettings;
using proxy::PoolSettings;

// A backend whose stack is in its own process ends no association when it dies, and its successor aborts only those
// that it hears of. So an idle one must speak up soon.
constexpr Duration kHeartbeatToBackends = 5s;

// A network of two addresses has none (RFC 3021).
bool IsBroadcastOf(const IpAddress& address, const IpNetwork& network) {
  if (address.family() != Family::kIpv4 || network.prefix_length > 30 || !network.Contains(address)) return false;
  const uint32_t hosts = UINT32_MAX >> network.prefix_length;
  return (wire::Load32(address.bytes(), 0) & hosts) == hosts;
}

void AddBackend(Section& section, std::string_view key, BackendSettings backend, Config& config) {
  PoolSettings& pool = config.pools.back();
  std::optional<std::string> objection = ObjectionTo(backend, pool.name, config);
  for (const BackendSettings& other : pool.backends) {
    if (other.name == backend.name || other.IsAt(backend)) objection = "is there twice; remove one";
  }
  if (objection) return section.Reject(key, fmt::format("has the backend {}, which {}", backend.name, *objection));
  pool.backends.push_back(std::move(backend));
}

void ReadBackends(Section& section, Config& config) {
  std::vector<std::string> texts;
  const bool is_given = section.Has("backends") && !section.Read("backends", texts);
  if (!is_given && texts.empty() && !section.Has("backend"))
    section.Reject("backends", R"(must list at least one, as in backends = ["192.0.2.11:2905", "192.0.2.12:2905"])");
  for (const std::string& text : texts) {
    if (std::optional<BackendSettings> backend = ParseBackend(text)) {
      AddBackend(section, "backends", *std::move(backend), config);
    } else {
      section.Reject("backends",
                     fmt::format(R"(has "{}"; write a numeric address and a port, such as "192.0.2.11:2905" )"
                                 R"(or "[2001:db8::11]:2905")",
                                 text));
    }
  }
  section.Each("backend", [&](Section& table) {
    BackendSettings backend;
    table.Require("name", R"("stp-1")");
    table.Require("addresses", R"(["192.0.2.11"])");
    table.Require("port", "2905");
    const bool has_name = table.ReadName("name", backend.name), has_port = table.ReadPort("port", backend.port);
    table.Read("weight", backend.weight, 1, BackendSettings::kMostWeight);
    if (table.Read("addresses", backend.addresses) && has_name && has_port)
      AddBackend(table, "addresses", std::move(backend), config);
  });
}

// It may dial from any port but those of the listeners. A permit that covered one of those would let every peer in.
void PermitDials(sctp::Permit permit, const std::set<uint16_t>& reserved, sctp::Config& sctp) {
  uint32_t first = PoolSettings::kFirstSourcePort;
  const auto permit_through = [&](uint32_t last) {
    permit.first_port = first;
    permit.last_port = last;
    if (first <= last) sctp.permits.push_back(permit);
    first = std::max(first, last + 2);
  };
  for (const uint16_t port : reserved) permit_through(std::max<uint16_t>(port, 1) - 1);
  permit_through(UINT16_MAX);
}

}  // namespace

std::optional<BackendSettings> ParseBackend(const std::string& text) {
  const size_t colon = text.rfind(':');
  const bool has_brackets = text.starts_with('[') && colon != std::string::npos && text[colon - 1] == ']';
  const std::string host = has_brackets ? text.substr(1, colon - 2) : text.substr(0, colon);
  const std::optional<IpAddress> address = IpAddress::Parse(host);
  uint32_t port = 0;
  if (colon == std::string::npos || text.find_first_not_of("0123456789", colon + 1) != std::string::npos || !address ||
      has_brackets != (host.find(':') != std::string::npos) || !absl::SimpleAtoi(text.substr(colon + 1), &port) ||
      port == 0 || port > UINT16_MAX)
    return std::nullopt;
  return BackendSettings{text, {*address}, static_cast<uint16_t>(port)};
}

std::optional<std::string> ObjectionTo(const BackendSettings& backend, const std::string& pool, const Config& config) {
  if (backend.addresses.empty() || backend.addresses.size() > sctp::Order::kMaxAddresses)
    return fmt::format("must have 1 to {} addresses", sctp::Order::kMaxAddresses);
  const sctp::LocalAddresses ours = sctp::Arrange(config.node.sctp, {}, {});
  for (const IpAddress& address : backend.addresses) {
    const auto is_managers = [&](const Machine& machine) {
      return machine.management == address || machine.link == address;
    };
    const auto is_its_broadcast = [&](const Machine& machine) {
      return std::ranges::any_of(machine.service, std::bind_front(IsBroadcastOf, address));
    };
    if (std::ranges::any_of(config.machines, is_its_broadcast))
      return "has the broadcast address of the `service` network; name the address of one machine";
    if (!sctp::IsUnicast(address)) return "must have the address of one machine";
    if (sctp::SideOf(config.node.sctp, address))
      return "has a `service` address of this pair; give the backend an address of its own";
    if (std::ranges::any_of(config.machines, is_managers))
      return "has a gateway's own address; the pair dials from its `service` addresses, so name one on that network";
    if (!ours.empty() && std::ranges::count(ours, address.family(), &IpAddress::family) == 0)
      return "is of another address family than the nodes; give them a `service` address of that family";
    if (!ours.empty() && !sctp::IsInScope(config.node.sctp, address, ours.front()))
      return "is on the loopback, link-local or ignored; name an address that both machines can reach";
  }
  for (const PoolSettings& other : config.pools) {
    const auto is_same = [&](const BackendSettings& each) { return each.IsAt(backend); };
    if (other.name != pool && std::ranges::any_of(other.backends, is_same))
      return fmt::format("is in [pool.{}] too; let both listeners name one pool", other.name);
  }
  return std::nullopt;
}

void ReadPools(Section& file, const PoolListeners& listeners,
               const std::function<void(Section&, sctp::Permit&)>& read_dials, Config& config) {
  sctp::Config& sctp = config.node.sctp;
  std::set<uint16_t> reserved;
  for (const sctp::Listener& each : sctp.listeners) reserved.insert(each.port);
  for (const sctp::Listener& each : listeners) reserved.insert(each.port);

  file.EachNamed("pool", [&](std::string_view name, Section& section) {
    PoolSettings& pool = config.pools.emplace_back(
        PoolSettings{.name = std::string(name), .reserved_ports = {reserved.begin(), reserved.end()}});
    if (std::ranges::count(config.applications, name, &ApplicationConfig::name) != 0)
      section.Reject("backends", "belongs to a pool with the name of an [[application]]; rename one of them");
    sctp.pools.insert(pool.name);
    ReadBackends(section, config);
    section.ReadChoice("balance", pool.balance, {"spread", "together"});
    section.ReadChoice("on_move", pool.on_move, {"reset", "keep", "close"});
    section.Read("dead_after_ms", pool.dead_after, 1s, 10min);
    section.Read("retain_ms", pool.retain_for, 0ms, 1h);

    sctp::Permit dials{.application = pool.name};
    read_dials(section, dials);
    if (!section.Has("group"))
      dials.group.heartbeat_interval = std::min(dials.group.heartbeat_interval, kHeartbeatToBackends);
    for (const sctp::Listener& listener : listeners) {
      if (listener.application != name) continue;
      if (pool.ports.empty()) dials.transport = listener.transport;
      if (std::ranges::count(pool.ports, listener.port) == 0) pool.ports.push_back(listener.port);
      dials.group.streams = std::max(dials.group.streams, listener.group.streams);
      sctp.permits.push_back({.application = pool.name,
                              .transport = listener.transport,
                              .first_port = listener.port,
                              .last_port = listener.port,
                              .allow = listener.allow,
                              .group = listener.group,
                              .local_addresses = listener.local_addresses});
    }
    if (pool.ports.empty())
      section.Reject("backends", fmt::format(R"(has no peers; give a [[listener]] the line pool = "{}")", name));
    section.ReadChoice("transport", dials.transport, {"udp", "ip"});
    section.ReadPort("udp_port", dials.udp_port);
    PermitDials(dials, reserved, sctp);
  });
}

}  // namespace hitless::host
