#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "host/config/config.h"

namespace hitless::host {

// Tells the connections that came in from the peers' network. Linux takes a packet for any of its addresses on any
// interface, so a peer that routes through a service address reaches the management address too. For one thread.
class PeersSide {
 public:
  enum class Facing : uint8_t { kOperators, kPeers, kBoth };
  struct Way {
    Facing facing = Facing::kBoth;
    bool is_local = false;
    std::vector<IpNetwork> management;  // the subnets that have the management address, and no service address

    bool IsNeighbour(const IpAddress& caller) const {
      return is_local || std::ranges::any_of(management, [&](const IpNetwork& each) { return each.Contains(caller); });
    }
  };

  explicit PeersSide(const Machine& self) : self_(self) {}

  // Before it listens, so that its connections note where they came in.
  static void Prepare(int listener);
  Way WayOf(int connection);
  bool Contains(int connection) { return WayOf(connection).facing == Facing::kPeers; }
  // If peers use the interface that has the management address.
  std::optional<Way> SharedWay() const;

 private:
  Way Judge(unsigned interface) const;

  const Machine self_;
  std::map<unsigned, Way> ways_;  // by interface index; asking the kernel takes the lock that a takeover needs
  Instant asked_at_ = kLongAgo;
};

}  // namespace hitless::host
