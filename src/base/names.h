#pragma once

#include <array>

#include "base/strong.h"

// Names that several layers, and the client library, have in common.
namespace hitless {

// One of the pair's two machines, in the order of their names. A single gateway is kA.
enum class Side : uint8_t { kA, kB };
inline constexpr std::array kSides = {Side::kA, Side::kB};
constexpr Side Other(Side side) { return side == Side::kA ? Side::kB : Side::kA; }
constexpr unsigned Index(Side side) { return static_cast<unsigned>(side); }

// Grows by one with each change of primary.
using Epoch = Strong<struct EpochTag, uint32_t>;

// An unbroken history of associations, handed from primary to primary. A cold start begins a new one.
struct Lineage {
  uint32_t cluster_id = 0;  // drawn at random when there is no record to continue; epochs compare only within a cluster
  Epoch first_epoch;

  uint64_t number() const {
    return uint64_t{cluster_id} << 32 | first_epoch.value;
  }  // as applications and operators see it
  friend bool operator==(const Lineage&, const Lineage&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.cluster_id, self.first_epoch); }
};

// Never reused, and unlikely to recur in another lineage. A peer's restart ends one association and opens another.
using AssociationId = Strong<struct AssociationIdTag, uint64_t>;

// Numbers an application's requests (sends, commits, closes) from 1, without gaps, through takeovers.
using RequestNumber = Strong<struct RequestNumberTag, uint64_t>;

// A connection of the link, or of an application. The host chooses it and never reuses it.
using ConnectionId = Strong<struct ConnectionIdTag, uint64_t>;
using GateMark = Strong<struct GateMarkTag, uint64_t>;  // counts the turns that go through an output gate

}  // namespace hitless
