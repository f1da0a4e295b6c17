#pragma once

#include <span>

#include "sctp/types/config.h"

namespace hitless::sctp {

// The associations that an operator means: those of a peer, or only those of them between certain ports.
struct Selector {
  std::string name;  // if it is empty, the peer is whoever has `address`
  IpAddress address;
  uint16_t peer_port = 0;  // these two: zero for any
  uint16_t local_port = 0;

  // What there is to know of an association, or of a handshake.
  struct Candidate {
    std::string_view name;
    std::span<const IpAddress> addresses;
    uint16_t peer_port = 0;
    uint16_t local_port = 0;
  };
  bool Matches(const Candidate& candidate) const;
  std::string ToString() const;

  friend bool operator==(const Selector&, const Selector&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.name, self.address, self.peer_port, self.local_port); }
};

// What the operator has asked, and is still in force. It is durable state, so a successor carries on with it.
struct Directives {
  static constexpr size_t kLimit = 1024;  // of each kind

  // Ends the associations that were open when it was given. It lapses once they have all been visited.
  struct Reset {
    Selector whom;
    AssociationId before;

    friend bool operator==(const Reset&, const Reset&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.whom, self.before); }
  };

  bool Blocks(const Selector::Candidate& candidate) const;
  bool Resets(const Selector::Candidate& candidate, AssociationId id) const;
  bool empty() const { return blocks.empty() && resets.empty(); }

  friend bool operator==(const Directives&, const Directives&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.blocks, self.resets); }

  std::vector<Selector> blocks;  // Each ends associations, and refuses new ones in either direction.
  std::vector<Reset> resets;
};

enum class Directive : uint8_t { kBlock, kUnblock, kReset };

}  // namespace hitless::sctp
