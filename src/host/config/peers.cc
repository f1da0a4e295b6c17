#include "host/config/peers.h"

#include <map>
#include <set>

#include "host/config/pools.h"
#include "sctp/types/addresses.h"

namespace hitless::host {
namespace {

constexpr int64_t kMostAssociations = 10'000'000;
constexpr int64_t kMostMemory = int64_t{1} << 44;

using Groups = std::map<std::string, sctp::PeerGroup, std::less<>>;

void ReadGroup(Section& section, sctp::PeerGroup& group) {
  section.Read("rto_initial_ms", group.rto_initial, 1ms, 10min);
  section.Read("rto_min_ms", group.rto_min, 1ms, 10min);
  section.Read("rto_max_ms", group.rto_max, 1ms, 10min);
  section.Read("heartbeat_interval_ms", group.heartbeat_interval, 1ms, 24h);
  section.Read("cookie_lifetime_ms", group.cookie_lifetime, 1ms, 1h);
  section.Read("path_max_retransmissions", group.path_max_retransmissions, 0, 10'000);
  section.Read("association_max_retransmissions", group.association_max_retransmissions, 0, 10'000);
  section.Read("init_max_retransmissions", group.init_max_retransmissions, 0, 10'000);
  section.Read("streams", group.streams, 1, 65535);
  section.Read("path_mtu", group.path_mtu, 576, 9216);
  section.Read("receive_window", group.receive_window, 1500, 1024 * kMiB);  // RFC 9260, 3.3.2
  section.Read("send_buffer", group.send_buffer, 1500, 1024 * kMiB);
  section.Read("peer_failover_ms", group.peer_failover, 0ms, 1h);
  section.Read("dscp", group.dscp, 0, 63);
  if (group.rto_initial < group.rto_min || group.rto_initial > group.rto_max) {
    section.Reject("rto_initial_ms", fmt::format("is {}, but must lie from rto_min_ms ({}) to rto_max_ms ({})",
                                                 Milliseconds(group.rto_initial), Milliseconds(group.rto_min),
                                                 Milliseconds(group.rto_max)));
  }
}

void ReadPeerLimits(Section& section, std::string_view associations_key, std::string_view memory_key,
                    sctp::PeerLimits& limits) {
  if (size_t most; section.Read(associations_key, most, 1, kMostAssociations)) limits.max_associations = most;
  if (size_t most; section.Read(memory_key, most, 64 * kKiB, kMostMemory)) limits.receive_memory = most;
}

void ReadLimits(Section& section, sctp::Config& config) {
  section.Read("max_associations", config.max_associations, 1, kMostAssociations);
  section.Read("receive_memory", config.receive_memory, kMiB, kMostMemory);
  section.Read("send_memory", config.send_memory, kMiB, kMostMemory);
  ReadPeerLimits(section, "peer_max_associations", "peer_receive_memory", config.peer_limits);
  if (size_t most; section.Read("peer_send_memory", most, 64 * kKiB, kMostMemory)) config.peer_send_memory = most;
}

void ReadNamedPeer(Section& section, std::string_view name, sctp::Config& config) {
  sctp::NamedPeer peer{.name = std::string(name), .limits = config.peer_limits, .send_memory = config.peer_send_memory};
  section.Require("addresses", R"(["192.0.2.100", "198.51.100.0/28"])");
  if (section.Read("addresses", peer.addresses) && peer.addresses.empty()) {
    section.Reject("addresses", "must list at least one address or network");
  }
  ReadPeerLimits(section, "max_associations", "receive_memory", peer.limits);
  if (size_t most; section.Read("send_memory", most, 64 * kKiB, kMostMemory)) peer.send_memory = most;
  for (const sctp::NamedPeer& other : config.peers) {
    for (const IpNetwork& ours : peer.addresses) {
      const auto overlaps = [&](const IpNetwork& theirs) {
        return ours.Contains(theirs.address) || theirs.Contains(ours.address);
      };
      if (std::none_of(other.addresses.begin(), other.addresses.end(), overlaps)) continue;
      section.Reject("addresses",
                     fmt::format("has {}, which overlaps those of [peer.{}]", ours.ToString(), other.name));
    }
  }
  config.peers.push_back(std::move(peer));
}

// Networks, and the names of peers, which stand for theirs.
void ReadAllowed(Section& section, const std::vector<sctp::NamedPeer>& peers, std::vector<IpNetwork>& allowed) {
  std::vector<std::string> words;
  section.ReadRestriction("allow", words, "allow everyone");
  for (const std::string& word : words) {
    const auto named = std::find_if(peers.begin(), peers.end(), [&](const auto& peer) { return peer.name == word; });
    if (const std::optional<IpNetwork> network = IpNetwork::Parse(word)) {
      allowed.push_back(*network);
    } else if (named != peers.end()) {
      allowed.insert(allowed.end(), named->addresses.begin(), named->addresses.end());
    } else {
      section.Reject(
          "allow",
          fmt::format(R"(has "{}", which must be a network such as "192.0.2.0/24", or the name of a [peer.NAME])",
                      word));
    }
  }
}

// Each machine must be left with an address of every family that the other has, or it could not take over. But one
// machine's addresses alone will do where the other adopts them: they float.
void ReadLocalAddresses(Section& section, const node::Config& node, std::vector<IpAddress>& chosen) {
  const sctp::Config& sctp = node.sctp;
  if (!section.Read("local_addresses", chosen)) return;
  std::array<std::set<Family>, 2> families;
  for (const IpAddress& address : chosen) {
    const std::optional<Side> side = sctp::SideOf(sctp, address);
    if (!side)
      return section.Reject("local_addresses", fmt::format("has {}, which is no node's `service`", address.ToString()));
    families[Index(*side)].insert(address.family());
  }
  const bool floats = node.pair.adoption && (families[0].empty() || families[1].empty());
  if (chosen.empty() || (!sctp.addresses[1].empty() && families[0] != families[1] && !floats)) {
    section.Reject("local_addresses",
                   "must be one node's with steering.adoption, or have an address of each node, and the same families "
                   "for both");
  }
}

void ReadGroupName(Section& section, const Groups& groups, sctp::PeerGroup& group, std::string_view key = "group") {
  std::string name = "default";
  section.Read(key, name);
  if (const auto found = groups.find(name); found != groups.end()) {
    group = found->second;
  } else {
    section.Reject(key, fmt::format("is unknown; add a [group.{}]", name));
  }
}

// What listeners, dials and permits have in common.
void ReadService(Section& section, const Groups& groups, auto& service) {
  if constexpr (requires { service.port; }) {
    section.Require("port", "2905");
    section.ReadPort("port", service.port);
  }
  section.ReadChoice("transport", service.transport, {"udp", "ip"});

  ReadGroupName(section, groups, service.group);
}

void ReadApplication(Section& section, const Config& config, std::string& application) {
  section.Require("application", R"("echo")");
  if (section.Read("application", application) &&
      std::ranges::count(config.applications, application, &ApplicationConfig::name) == 0) {
    section.Reject("application", fmt::format("is unknown; add an [[application]] named \"{}\"", application));
  }
}

// A pool stops listening while it has no backend, and that closes its port to everyone.
void ReadPoolOfListener(Section& section, const std::set<std::string>& pools, std::string& pool) {
  if (std::string application; section.Read("application", application))
    section.Reject("pool", "takes the place of `application`; remove one of the two");
  if (section.ReadName("pool", pool) && !pools.contains(pool))
    section.Reject("pool", fmt::format("is unknown; add a [pool.{}] with its `backends`", pool));
}

PoolListeners ReadListeners(Section& file, const Groups& groups, Config& config) {
  const std::set<std::string> pools = file.NamesIn("pool");
  PoolListeners of_pools;
  std::map<uint16_t, std::string> pool_of_port;  // empty for applications
  std::set<std::tuple<uint16_t, sctp::Transport, IpAddress>> open_to_all;
  file.Each("listener", [&](Section& section) {
    const bool is_pools = section.Has("pool");
    sctp::Listener& listener = (is_pools ? of_pools : config.node.sctp.listeners).emplace_back();
    ReadService(section, groups, listener);
    is_pools ? ReadPoolOfListener(section, pools, listener.application)
             : ReadApplication(section, config, listener.application);
    ReadAllowed(section, config.node.sctp.peers, listener.allow);
    ReadLocalAddresses(section, config.node, listener.local_addresses);
    bool is_reachable = false;
    for (const IpAddress& local : sctp::Arrange(config.node.sctp, listener.local_addresses, {})) {
      is_reachable |= !open_to_all.contains({listener.port, listener.transport, local});
      if (listener.allow.empty() && listener.port != 0) open_to_all.emplace(listener.port, listener.transport, local);
    }
    const std::string pool = is_pools ? listener.application : "";
    if (pool_of_port.try_emplace(listener.port, pool).first->second != pool) {
      section.Reject("port", "belongs to an earlier listener, and a pool shares its port with nobody; choose another");
    } else if (!is_reachable && !open_to_all.empty()) {
      section.Reject("port", "belongs to an earlier listener that allows every peer; give that one an `allow` list");
    }
  });
  return of_pools;
}

void ReadDials(Section& file, const Groups& groups, Config& config) {
  std::set<std::tuple<IpAddress, uint16_t, uint16_t>> dialled;
  file.Each("dial", [&](Section& section) {
    sctp::Dial& dial = config.node.sctp.dials.emplace_back();
    ReadService(section, groups, dial);
    ReadApplication(section, config, dial.application);
    ReadLocalAddresses(section, config.node, dial.local_addresses);
    const sctp::LocalAddresses ours = sctp::Arrange(config.node.sctp, dial.local_addresses, {});
    dial.local_port = dial.port;
    section.ReadPort("local_port", dial.local_port);
    section.ReadPort("udp_port", dial.udp_port);
    section.Read("redial_after_ms", dial.redial_after, 1ms, 24h);
    section.Require("addresses", R"(["192.0.2.100"])");
    if (section.Read("addresses", dial.addresses) && dial.addresses.empty()) {
      section.Reject("addresses", "must list at least one of the peer's addresses");
    }
    for (const IpAddress& address : dial.addresses) {
      const auto reaches = [&](const IpAddress& own) { return own.family() == address.family(); };
      if (!ours.empty() && std::none_of(ours.begin(), ours.end(), reaches)) {
        section.Reject("addresses",
                       fmt::format("has {}; give the nodes a `service` address of that family", address.ToString()));
      } else if (!dialled.emplace(address, dial.port, dial.local_port).second) {
        section.Reject("addresses",
                       fmt::format("has {}, which is dialled between these ports already; choose another `local_port`",
                                   address.ToString()));
      }
    }
  });
}

void ReadPermits(Section& file, const Groups& groups, Config& config) {
  file.Each("permit", [&](Section& section) {
    sctp::Permit& permit = config.node.sctp.permits.emplace_back();
    ReadService(section, groups, permit);
    ReadApplication(section, config, permit.application);
    section.ReadPort("first_port", permit.first_port);
    section.ReadPort("last_port", permit.last_port);
    section.ReadPort("udp_port", permit.udp_port);
    ReadAllowed(section, config.node.sctp.peers, permit.allow);
    ReadLocalAddresses(section, config.node, permit.local_addresses);
    if (permit.last_port < permit.first_port) section.Reject("last_port", "must be no lower than `first_port`");
  });
}

}  // namespace

void ReadPeers(Section& file, Config& config) {
  config.node.sctp.contains_faults = true;
  Groups groups = {{"default", {}}};
  file.EachNamed("group", [&](std::string_view name, Section& section) {
    sctp::PeerGroup& group = groups[std::string(name)];
    group.name = name;
    ReadGroup(section, group);
  });
  file.Table("limits", [&](Section& section) { ReadLimits(section, config.node.sctp); });
  file.EachNamed("peer", [&](std::string_view name, Section& section) {
    ReadNamedPeer(section, name, config.node.sctp);
    if (section.Has("timers")) ReadGroupName(section, groups, config.node.sctp.peers.back().timers.emplace(), "timers");
  });
  const PoolListeners of_pools = ReadListeners(file, groups, config);
  ReadDials(file, groups, config);
  ReadPermits(file, groups, config);
  const auto read_dials = [&](Section& section, sctp::Permit& permit) {
    ReadGroupName(section, groups, permit.group);
    ReadLocalAddresses(section, config.node, permit.local_addresses);
  };
  ReadPools(file, of_pools, read_dials, config);
}

}  // namespace hitless::host
