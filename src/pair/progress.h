#pragma once

#include "base/time.h"
#include "pair/config.h"
#include "pair/fitness.h"
#include "pair/revealed.h"

// What the pair's rules need to know about the data, and nothing more.
namespace hitless::pair {

struct FollowerProgress {
  Incarnation incarnation;
  bool linked = false;
  bool has_snapshot = false;
  bool holds_released = false;  // every fact that any output has revealed
  Duration delay{};             // of its oldest unacknowledged batch
  size_t backlog = 0;
  size_t snapshot_size = 0;         // of one that began now, roughly
  std::optional<Network> network;   // of its connection, while it has one
  Duration round_trip{};            // of that network
  Duration pressed_for{};           // for how long messages have been waiting for room in the log
  bool overfull = false;            // Its backlog is more than back-pressure allows a standby.
  Duration in_transit{};            // the part of `delay` in which the link was seen to carry all that it can
  Duration packets_wait{};          // the peers', for room in the log
  bool is_starved = false;          // of its cores, by its own word, and the primary is not
  bool carries_usual_load = false;  // though messages wait
  bool is_settling_in = false;      // It has its hands full with its first WAL.

  Duration lateness() const { return delay - in_transit; }
};

// Of the disks that count, taken together.
struct WalProgress {
  uint64_t position = 0;         // One of them has the log up to here. Zero until that is in this epoch.
  bool has_all_revealed = true;  // in a whole WAL
  bool failed = false;           // all of them
  Duration delay{};              // of the oldest turn that none has
  bool is_sound = true;          // One has a whole WAL, and keeps up.
};

// What the node has lately heard of the world beyond its mate.
struct Testimony {
  Duration peers_answer_in = Duration::max();  // if a probe were sent now; the most if there is nobody to ask
  Instant peers_proven_at = kLongAgo;          // when the latest probe that has been answered was sent
  bool knows_no_peer = false;                  // though the mate has been answered by one
  bool holds_address = true;
  bool can_probe = true;  // It has that, and a lease.
  bool reads_applications = false;
  Instant application_proven_at = kLongAgo;  // when the latest question that one has answered was sent
};

struct Progress {
  Testimony testimony;
  std::optional<FollowerProgress> follower;  // of a primary
  std::optional<WalProgress> wal;            // of a primary
  Revealed revealed;                         // this machine's note
  std::optional<LogStamp> reach;             // of the copy in memory, if that is whole
  std::optional<LogStamp> stamp;             // likewise, and with memory alone too
  bool linked = false;                       // the log's connection to the mate works both ways
  bool whole = false;                        // of a follower: it has had the whole snapshot
  bool fed = false;                          // of a follower: it has applied facts of the present epoch
  bool proven_stale = false;                 // an application has seen more than this state holds, or its end
  Epoch later_lineage_began;                 // if an application has proved that one has; zero otherwise
};

// What a starting node found in its WAL, or a node that has lost its say still has in memory.
struct Remains {
  Lineage lineage;
  Epoch epoch;
  bool from_wal = false;
  bool sound = false;             // it has all that its epoch's primary revealed, as far as the node can tell
  uint64_t home = 0;              // of the record under which it was last written; zero if that is not known
  std::optional<LogStamp> reach;  // if it is whole, and can be held against a note
};

}  // namespace hitless::pair
