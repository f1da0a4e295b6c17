#pragma once

#include <set>

#include "base/address.h"
#include "base/time.h"

namespace hitless::sctp {

using Ways = std::set<std::pair<IpAddress, IpAddress>>;  // each from an address of ours to one of a peer's

// What an engine is told of how its node came to be primary. Times count from the engine's start.
struct Startup {
  Duration dial_after{};                // no configured dial is made sooner
  Duration steer_after{};               // no peer is asked to change its primary path sooner
  Duration steer_from_adopted_after{};  // nor one that has answered at an address which we have adopted
  bool addresses_move = false;          // Either machine may send from the other's address.
  // State was lost, so the peers that we dial may still have associations of which we know nothing.
  bool expects_leftovers = false;
  bool is_first = false;         // No state is known to be lost, but the pair may be replacing another endpoint.
  bool has_predecessor = false;  // in this lineage, whose cookies are good
  // We get every packet that the peers have sent and that the store does not show: by shadowing, or from a predecessor
  // that lives. So we know where each peer stands, and no peer waits to hear from us.
  bool missed_no_packets = false;
  // The predecessor may not have sent what it logged after this TcbTable::touch_count.
  uint64_t doubtful_after = 0;
  // What is held may have come in under higher limits on receive memory.
  bool limits_may_have_fallen = false;
  // As standby, this machine has found that these fail while its mate's work.
  Ways broken_ways;

  // Whichever address of ours a peer answers to, we hear it.
  bool hears_answers() const { return missed_no_packets || addresses_move; }
};

}  // namespace hitless::sctp
