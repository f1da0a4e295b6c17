#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/address.h"

namespace hitless::sctp {

// The associations that an operator means: those of a peer, or only those of them between certain ports.
struct Selector {
  std::string name;  // of a peer, or a network as text; if it is empty, the peer is whoever has `address`
  IpAddress address;
  uint16_t peer_port = 0;  // these two: zero for any
  uint16_t local_port = 0;

  // By an address, a network, or else a name.
  static Selector Of(std::string_view peer, uint16_t peer_port = 0, uint16_t local_port = 0);

  // What there is to know of an association, or of a handshake.
  struct Candidate {
    std::string_view name;
    std::span<const IpAddress> addresses;
    uint16_t peer_port = 0;
    uint16_t local_port = 0;
  };
  // `networks` count as the peer's too.
  bool Matches(const Candidate& candidate, std::span<const IpNetwork> networks) const;
  std::vector<IpNetwork> OwnNetworks() const;  // one, unless it is by name
  std::string peer() const { return name.empty() ? address.ToString() : name; }
  std::string ToString() const;

  friend bool operator==(const Selector&, const Selector&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.name, self.address, self.peer_port, self.local_port); }
};

// Ends associations, and refuses new ones in either direction.
struct Block {
  uint64_t id = 0;  // random; zero if version 1.0.0 gave it, until a later primary takes it on
  Selector whom;
  // Every one that `whom` has stood for since the block was given. So no edit of the configuration lifts any of it.
  std::vector<IpNetwork> networks;

  void Widen(std::span<const IpNetwork> more);

  friend bool operator==(const Block&, const Block&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.id, self.whom, self.networks); }
};

// What is known of the operator's blocks. Each machine keeps that beyond the end of a lineage, so copies of any age may
// meet. Merge() gives the same whatever the order: every block that any copy has, less those that any knows to have
// been lifted.
struct Blocks {
  static constexpr size_t kMostLifted = 1024;

  struct Lifted {
    uint64_t turn = 0;  // The earliest are forgotten first.
    uint64_t id = 0;

    auto operator<=>(const Lifted&) const = default;
    static void Fields(auto& self, auto&& visit) { visit(self.turn, self.id); }
  };

  // It passes over blocks without an id.
  void Merge(const Blocks& other);
  // Returns false if there is no block on exactly that.
  bool Lift(const Selector& whom);

  bool Match(const Selector::Candidate& candidate) const;
  // Whether all of the network is blocked, on every port.
  bool Cover(const IpNetwork& network) const;
  bool Has(const Selector& whom) const;
  size_t size() const { return in_force.size(); }

  friend bool operator==(const Blocks&, const Blocks&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.in_force, self.lifted); }

  std::vector<Block> in_force;
  std::vector<Lifted> lifted;  // in order
};

}  // namespace hitless::sctp
