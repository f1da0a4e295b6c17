#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/names.h"
#include "base/time.h"
#include "sctp/types/blocks.h"
#include "sctp/types/datagram.h"

namespace hitless::sctp {

inline constexpr size_t kMaxMessageSize = kMiB;
inline constexpr size_t kMaxAddressesOfSide = 4;

// Our timers and limits towards a group of peers (RFC 9260, 16). An association keeps those that it opened with.
struct PeerGroup {
  std::string name = "default";
  Duration rto_initial = 500ms;
  Duration rto_min = 300ms;  // above a peer's 200 ms delayed SACK
  Duration rto_max = 10s;
  Duration heartbeat_interval = 30s;
  Duration cookie_lifetime = 60s;
  uint16_t path_max_retransmissions = 5;
  uint16_t association_max_retransmissions = 10;
  uint16_t init_max_retransmissions = 8;
  uint16_t streams = 256;        // each way, at most
  uint16_t inbound_streams = 0;  // if an application has asked for another number than `streams`
  uint16_t path_mtu = 1500;
  uint32_t receive_window = 2 * kMiB;
  uint32_t send_buffer = 2 * kMiB;
  // The operator's word for how long these peers' own timers take to leave a dead address; zero if not known.
  Duration peer_failover = 0s;
  uint8_t dscp = 0;  // RFC 2474

  // With the timers that may change while an association is open.
  PeerGroup TimedAs(const PeerGroup& other) const {
    PeerGroup group = *this;
    const auto timers = [](auto& each) {
      return std::tie(each.rto_initial, each.rto_min, each.rto_max, each.heartbeat_interval,
                      each.association_max_retransmissions, each.peer_failover);
    };
    timers(group) = timers(other);
    return group;
  }
  uint16_t inbound() const { return inbound_streams != 0 ? inbound_streams : streams; }

  friend bool operator==(const PeerGroup&, const PeerGroup&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.name, self.rto_initial, self.rto_min, self.rto_max, self.heartbeat_interval, self.cookie_lifetime,
          self.path_max_retransmissions, self.association_max_retransmissions, self.init_max_retransmissions,
          self.streams, self.path_mtu, self.receive_window, self.send_buffer, self.peer_failover, self.dscp,
          self.inbound_streams);
  }
};

// Several may share a port: the first that allows the peer takes the association.
struct Listener {
  uint16_t port = 0;
  Transport transport = Transport::kUdp;
  std::string application;
  std::vector<IpNetwork> allow;  // empty allows all
  PeerGroup group;
  std::vector<IpAddress> local_addresses;  // of the service addresses; empty for all
};

// An association that we open, and open again whenever it ends.
struct Dial {
  std::vector<IpAddress> addresses;
  uint16_t port = 0;
  uint16_t local_port = 0;
  uint16_t udp_port = 9899;
  Transport transport = Transport::kUdp;
  std::string application;
  Duration redial_after = 1s;
  PeerGroup group;
  std::vector<IpAddress> local_addresses;  // of the service addresses; empty for all
};

// What one peer may take. Where none is given, it may take as much as it leaves free, which is half at the most.
struct PeerLimits {
  std::optional<size_t> max_associations;
  std::optional<size_t> receive_memory;

  friend bool operator==(const PeerLimits&, const PeerLimits&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.max_associations, self.receive_memory); }
};

// A switch, as the operator knows it. Any address that none of these has is a peer of its own.
struct NamedPeer {
  std::string name;
  std::vector<IpNetwork> addresses;
  PeerLimits limits;
  std::optional<size_t> send_memory;  // The client library keeps to this one, so no association records it.
  std::optional<PeerGroup> timers;    // They replace those that its associations have.
};

// What an application may listen on, and connect to, at run time. The first that fits gives the terms.
struct Permit {
  std::string application;
  Transport transport = Transport::kUdp;
  uint16_t first_port = 1;  // of ours
  uint16_t last_port = UINT16_MAX;
  uint16_t udp_port = 9899;      // the peer's, when we connect
  std::vector<IpNetwork> allow;  // empty allows all
  PeerGroup group;
  std::vector<IpAddress> local_addresses;  // of the service addresses; empty for all

  bool Covers(uint16_t port) const { return first_port <= port && port <= last_port; }
  bool Allows(const IpAddress& peer) const {
    return allow.empty() || std::ranges::any_of(allow, [&](const IpNetwork& each) { return each.Contains(peer); });
  }
};

struct Config {
  Side side = Side::kA;
  // The service addresses by Side. A single gateway has none for kB.
  std::array<std::vector<IpAddress>, 2> addresses;
  std::vector<IpNetwork> subnets;  // the same addresses with their prefix lengths, as far as those are known
  // Behind a one-to-one NAT: each service address, and the one that the peers see.
  std::vector<std::pair<IpAddress, IpAddress>> public_addresses;
  std::vector<IpNetwork> ignored_addresses;  // that peers list, but that do not lead to them from here
  std::vector<Listener> listeners;
  std::vector<Dial> dials;
  std::vector<Permit> permits;
  // The applications that are a proxy's pools. What one of those dials is a *backend*, which serves many peers. So the
  // limits of a peer without a name are not for it.
  std::set<std::string> pools;
  size_t max_associations = 200'000;
  size_t receive_memory = 8192 * kMiB;  // over all associations
  size_t send_memory = 8192 * kMiB;
  std::vector<NamedPeer> peers;
  Blocks known_blocks;     // from this or any earlier lineage
  PeerLimits peer_limits;  // of those without a name
  std::optional<size_t> peer_send_memory;
  // By application: for how long an instance that has a message may consume nothing, before another takes its place.
  // That ends the outage of a hung instance after this time. Off because only the application's makers know how long it
  // may rightly take. Set it wherever twins or workers run. See journal/stuck-applications.md.
  std::map<std::string, Duration> stuck_after;
  // By application: so many instances in a row may end over one message, before it is set aside. That ends a crash loop
  // unattended. Off because instances that crash for another reason, such as a bad configuration, would have good
  // messages taken out of their streams. Set it where that is the lesser harm. See journal/pair-holds-set-aside.md.
  std::map<std::string, uint32_t> max_deliveries;
  // By application: for how long no instance may be heard, before its associations are shut down and refused. Zero is
  // never. Without an entry only those of NGAP and S1AP are: see mailbox/absence_clocks.h.
  std::map<std::string, Duration> absent_after;
  std::map<std::string, size_t> table_memory;  // by application
  std::set<std::string> Applications() const {
    std::set<std::string> names;
    for (const Listener& listener : listeners) names.insert(listener.application);
    for (const Dial& dial : dials) names.insert(dial.application);
    for (const Permit& permit : permits) names.insert(permit.application);
    return names;
  }
  size_t TableMemoryOf(const std::string& application) const {
    const auto found = table_memory.find(application);
    return found == table_memory.end() ? 512 * kMiB : found->second;
  }
  // A broken invariant in one association's volatile state ends that association, and not both machines. That gain has
  // no figure. Off because tests would rather crash; the daemon always turns it on. See
  // journal/bug-one-packet-crashes-both.md.
  bool contains_faults = false;
  bool probes_path_mtu = true;  // Only packet scripts turn it off, which would have to expect the probes.
  Duration clock_origin{};      // the Unix time at which the node's clock read zero; only to tell the operator
};

}  // namespace hitless::sctp
