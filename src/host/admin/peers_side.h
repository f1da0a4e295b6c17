#pragma once

#include <map>

#include "host/config/config.h"

namespace hitless::host {

// Tells the connections that came in from the peers' network. Linux takes a packet for any of its addresses on any
// interface, so a peer that routes through a service address reaches the management address too. For one thread.
class PeersSide {
 public:
  enum class Facing : uint8_t { kOperators, kPeers, kBoth };

  explicit PeersSide(const Machine& self) : self_(self) {}

  // Before it listens, so that its connections note where they came in.
  static void Prepare(int listener);
  Facing WayOf(int connection);
  bool Contains(int connection) { return WayOf(connection) == Facing::kPeers; }

 private:
  Facing Judge(unsigned interface) const;

  const Machine self_;
  std::map<unsigned, Facing> verdicts_;  // by interface index; asking the kernel takes the lock that a takeover needs
  Instant asked_at_ = kLongAgo;
};

}  // namespace hitless::host
