#pragma once

#include "proxy/settings.h"

namespace hitless::proxy {

// What the operator wants of a backend. The values are stored.
enum class Mode : uint8_t {
  kServing,
  kDraining,  // It takes no new peers.
  kEmptying,  // Its peers are moved too.
  kRemoved,   // likewise, and it is forgotten once they have gone
};
enum class Health : uint8_t { kUnknown, kHealthy, kRefusing, kSilent };

// Of one machine, since its gateway started.
struct Counters {
  uint64_t to_backends = 0;
  uint64_t to_peers = 0;
  uint64_t peers_moved = 0;
  uint64_t peers_closed = 0;
  uint64_t requests_repeated = 0;
  uint64_t messages_voided = 0;
  uint64_t messages_set_aside = 0;

  static void Each(auto& self, auto&& visit) {
    visit("messages_to_backends", "Messages passed on to backends", self.to_backends);
    visit("messages_to_peers", "Messages passed on to peers", self.to_peers);
    visit("peers_moved", "Associations that were kept, and given to another backend", self.peers_moved);
    visit("peers_closed", "Associations that were shut down for want of a backend", self.peers_closed);
    visit("requests_repeated", "Open Diameter requests that were given to another backend", self.requests_repeated);
    visit("messages_voided", "Messages about UEs that a Reset has made void", self.messages_voided);
    visit("messages_set_aside", "Messages that an end may not have had", self.messages_set_aside);
  }
};

struct BackendStatus {
  BackendSettings settings;
  Mode mode = Mode::kServing;
  Health health = Health::kUnknown;
  bool is_configured = false;  // or else it was added by a command
  size_t peers = 0;
};

struct Status {
  std::vector<BackendStatus> backends;
  bool accepts = false;  // new associations
  size_t peers = 0;
  size_t open_requests = 0;
  size_t waiting_for_list = 0;  // messages that are given up, and that the export does not have yet
};

struct Command {
  enum class Kind : uint8_t { kAdd, kResume, kDrain, kEmpty, kRemove };

  Kind kind = Kind::kAdd;
  BackendSettings backend;  // Only kAdd needs more than its name.
};

}  // namespace hitless::proxy
