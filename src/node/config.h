#pragma once

#include "base/format_level.h"
#include "base/roll.h"
#include "pair/config.h"
#include "pair/fitness.h"
#include "sctp/types/config.h"

namespace hitless::node {

struct Config {
  pair::Config pair;
  sctp::Config sctp;
  pair::Digests digests;
  // The WAL is rewritten once it is this much larger than twice what it describes.
  size_t wal_slack = 64 * kMiB;
  // The most that the host has to write at a time. That cannot be taken back, so a successor may have to wait for it.
  size_t wal_window = 8 * kMiB;
  // Small batches are gathered for so long. At 1,000 messages a second each way, a disk then takes 130 TB a year.
  Duration sync_interval = 2500us;
  size_t disk_size = SIZE_MAX;  // The room that the WAL would have if no other file were on its disk.
  // Steps are counted as well as bytes, because one that finds nothing to restate still takes time.
  int snapshot_steps_per_turn = 8192;
  unsigned shards = 1;
  // Forks them in every turn. Off because under a light load that costs time and gains none. Turn it on to test their
  // threads without a heavy load. See journal/shards.md.
  bool always_forks = false;
  FormatLevel format = kLatestFormat;  // that this node knows; tests lower it, to stand for an earlier release
  std::string pair_name;               // by which an application tells this pair from another
  std::array<std::string, 2> node_names = {"a", "b"};  // by Side
  std::vector<MachineId> other_names;  // under which this machine may have held a side, where there are spares
};

}  // namespace hitless::node
