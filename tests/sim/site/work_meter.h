#pragma once

#include "node/node.h"

namespace hitless::sim {

// Prices a gateway's turn by the item, so that a loop over all that an association holds cannot hide behind one packet.
//
// It asks the node for no estimate. It counts what such a loop can hardly avoid: facts that are applied, bytes that are
// logged or restated, and calls to the allocator. The prices are those of a server's core.
class WorkMeter {
 public:
  // Half of the lease. The aim is 2 ms, but one association's queue may take longer.
  static constexpr Duration kBudget = 10ms;

  // While one exists, the simulator's own work is not counted.
  struct Exemption {
    Exemption();
    Exemption(const Exemption&) = delete;
    ~Exemption();
  };

  struct Work {
    Duration all;
    // Without the allocator's share, which varies a little with what the process has run before.
    Duration repeatable;
  };

  void Begin(const node::Node& node) { before_ = Read(node); }
  Work End(const node::Node& node) const;

 private:
  struct Reading {
    const sctp::Store* store = nullptr;
    uint64_t facts = 0;  // of that store
    uint64_t logged_bytes = 0;
    uint64_t allocator_calls = 0;
  };

  static Reading Read(const node::Node& node);

  Reading before_;
};

}  // namespace hitless::sim
