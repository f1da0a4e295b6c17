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

// 128 random bits that a lineage's founder draws. All zero means unknown, as in whatever version 2 has written.
struct LineageId {
  uint64_t high = 0;
  uint64_t low = 0;

  bool is_known() const { return high != 0 || low != 0; }
  friend bool operator==(const LineageId&, const LineageId&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.high, self.low); }
};

// An unbroken history of associations, handed from primary to primary. A cold start begins a new one.
struct Lineage {
  uint32_t cluster_id = 0;  // drawn at random when there is no record to continue; epochs compare only within a cluster
  Epoch first_epoch;
  // A number can recur once the arbiter and the founder's disk have both forgotten it. This tells the two lineages
  // apart. It is not among the fields, so the record, a WAL's segment and a spool each append it to their own.
  LineageId id{};

  uint64_t number() const {
    return uint64_t{cluster_id} << 32 | first_epoch.value;
  }  // as applications and operators see it
  // Where either id is unknown, the number decides.
  friend bool operator==(const Lineage& a, const Lineage& b) {
    return a.number() == b.number() && (a.id == b.id || !a.id.is_known() || !b.id.is_known());
  }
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
