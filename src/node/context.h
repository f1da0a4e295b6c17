#pragma once

#include "health/context.h"
#include "node/config.h"
#include "node/counters.h"
#include "node/link.h"
#include "node/load_controller.h"
#include "node/note_keeper.h"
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
  size_t disk_size() const { return std::max(config.disk_size, wal_room); }  // It may have been enlarged.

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
  // Of the WAL. Segments before the first are of an ended lineage, and stay until its spool is safe.
  uint64_t first_segment = 0;
  uint64_t next_segment = 1;
  uint64_t wal_tickets = 0;           // that this process has given out
  size_t disk_room = SIZE_MAX;        // at the latest trial of the disk
  size_t wal_room = SIZE_MAX;         // likewise, with what the WAL has taken already
  size_t mates_disk_size = SIZE_MAX;  // likewise
  uint64_t wal_syncs = 0;
  NoteKeeper revealed{membership, arbiter, watch, environment};
  flow::Policy load;
};

}  // namespace hitless::node
