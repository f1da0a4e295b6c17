#pragma once

#include "node/config.h"
#include "node/counters.h"
#include "node/link.h"
#include "pair/hearing.h"
#include "pair/membership.h"
#include "pair/steering.h"

namespace hitless::node {

// The ways in which the host can be behind with the peers' packets.
struct Overload {
  bool lagging = false;     // Theirs lie unread, or ours unsent. So their silence means nothing.
  bool backlogged = false;  // So many wait to be sent that the engine should make no more than it must.
  Duration behind{};        // How long input waits to be taken.
};

// The parts of a node that last as long as its process, whatever its role.
struct Context {
  Context(Config settings, Environment& world, Instant now)
      : config(std::move(settings)), environment(world), watch(now, config.pair.heartbeat_interval) {}
  Context(const Context&) = delete;

  Config config;
  Environment& environment;
  Counters counters;
  pair::Watch watch;
  pair::Mate mate{config.pair, watch, environment.Next()};
  pair::Arbiter arbiter{config.pair, watch, environment};
  pair::Membership membership{{config.pair, watch, mate, arbiter, environment, environment}};
  pair::Hearing hearing{watch};
  pair::Steering steering{config.pair, watch, mate};
  Link link{environment};
  // Of the journal. Segments before the first are of an ended lineage, and stay until its spool is safe.
  uint64_t first_segment = 0;
  uint64_t next_segment = 1;
  Overload overload;
  Duration requests_wait{};  // in the libraries and their connections, before we read them
};

}  // namespace hitless::node
