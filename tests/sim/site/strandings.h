#pragma once

#include "site/site.h"

namespace hitless::sim {

// A peer goes back to a network that it has found dead only when its own heartbeat there is answered. If the other
// network fails before that heartbeat is due, the peer is stranded: all that it sends goes where no machine can hear
// it, whatever the gateway does (docs/concepts/steering.md). Its association's 3 s begin once it sends where it can be
// heard.
class Strandings {
 public:
  explicit Strandings(Site& site) : site_(site) {}

  // Of a whole signaling network. It is `inbound` if it stops what the peers send.
  void OnCut(size_t network, bool inbound);
  void OnMended(size_t network) { mended_at_[network] = site_.run.now(); }

 private:
  void Watch(const Peer& peer, Conversation conversation, size_t network);

  Site& site_;
  std::array<Instant, kMostNetworks> mended_at_{kLongAgo, kLongAgo};  // kNever while it is cut
};

}  // namespace hitless::sim
