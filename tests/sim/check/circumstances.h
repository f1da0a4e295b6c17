#pragma once

#include <map>

#include "base/time.h"

namespace hitless::sim {

// What has been done to the pair so far, as far as it bears on what is promised.
struct Circumstances {
  // One fault at a time, each on a protected pair: no association may end unless somebody asks for it.
  bool single_faults = false;
  // The peers' network is good enough for the promise of 3 s.
  bool timed = false;
  // The gateway may rightly refuse new associations.
  bool short_of_memory = false;

  // The last good copy of some lineage's state was destroyed. Nothing else excuses a lost message.
  bool state_destroyed = false;
  // A lineage was given up, so its associations may end, and what is handed over may repeat if it is flagged.
  bool lineage_ended = false;

  // A disk was damaged, or the arbiter could not keep what a lone primary had committed. Nothing else excuses
  // consuming a message again after a confirmed commit.
  bool commits_may_be_forgotten = false;

  // For about as long as the library waits, a primary has served a lineage that was given up: it had not heard so, or
  // the arbiter had forgotten.
  bool lineage_outlived_its_end = false;
  // However briefly: from the end of the lineage to its primary's last turn.
  std::map<Instant, Instant> afterlives;

  // When each of these last happened. Neither excuses anything that began later.
  // A retired node may have taken a commit, and left without anybody living to learn so.
  Instant last_commit_unknown = kLongAgo;
  // A node salvaged state that it had shared with its mate, and the application could not hear that mate. The mate may
  // have what fills a hole, so what waits behind one is kept back.
  Instant salvaged_in_doubt = kLongAgo;
  size_t arbiter_resets = 0;

  // What a journal that was put back has forgotten: nothing that was revealed before the first of these, or after the
  // second. It excuses only what no peer can bear witness to.
  Instant forgotten_from = kNever;
  Instant forgotten_until = kLongAgo;

  // No stall counts while a reader has stopped or an application is down: see Site::StopClock.
  int clock_stops = 0;
  Instant flowing_since;

  bool MayBeForgotten(Instant revealed) const { return forgotten_from <= revealed && revealed <= forgotten_until; }
  // The news that a lineage is lost also covers what its primary, cut off, goes on to do.
  Instant LossDatesFrom(Instant instant) const {
    for (const auto& [ended_at, served_until] : afterlives) {
      if (ended_at <= instant && instant <= served_until) return ended_at;
    }
    return instant;
  }
  bool lineage_broken() const { return state_destroyed || lineage_ended; }
};

}  // namespace hitless::sim
