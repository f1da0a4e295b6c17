#pragma once

#include "health/context.h"
#include "log/context.h"
#include "node/config.h"
#include "node/counters.h"
#include "node/environment.h"
#include "replication/refusals.h"
#include "sctp/types/startup.h"

namespace hitless::node {

// The parts of a node that last as long as its process, whatever its role.
struct Context {
  Context(Config settings, Environment& world, Instant now)
      : config(std::move(settings)), environment(world), watch(now, config.pair.heartbeat_interval) {}
  Context(const Context&) = delete;

  // Whether a packet that is read now may have waited through a long pause. That is behind us once we have read the
  // answer to a probe that left after the pause.
  bool ReadsWhatWaited() const { return watch.has_just_woken() && peers.proven_at < watch.pause_ended_at(); }
  pair::Context ForPair() { return {config.pair, watch, mate, arbiter, environment, environment}; }
  health::Context ForHealth() {
    return {{config.pair, config.sctp, config.digests},
            watch,
            mate,
            arbiter,
            membership,
            steering,
            load,
            counters.sctp,
            environment,
            environment,
            peers,
            verdict};
  }

  Config config;
  Environment& environment;
  Counters counters;
  pair::Watch watch;
  pair::Mate mate{config.pair, watch, environment.Next(), config.format};
  pair::Arbiter arbiter{config.pair, watch, environment};
  pair::Membership membership{ForPair()};
  health::Verdict verdict;  // as of the last turn
  health::PeerTable peers{config.pair.side, watch};
  pair::Steering steering{config.pair, watch, mate};
  Link link{environment};
  NoteKeeper revealed{membership, arbiter, watch, environment};
  flow::Policy load;
  replication::Refusals refusals;
  log::Context log{config, environment, counters, watch, mate, arbiter, membership, load, revealed, link};
};

}  // namespace hitless::node
