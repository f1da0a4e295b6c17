#pragma once

#include "base/bytes.h"
#include "pair/config.h"

namespace hitless::log {

// The part of a node's settings that its log needs.
struct Config {
  pair::Config pair;
  // The WAL is rewritten once it is this much larger than twice what it describes.
  size_t wal_slack = 64 * kMiB;
  // The most that the host has to write at a time. That cannot be taken back, so a successor may have to wait for it.
  size_t wal_window = 8 * kMiB;
  // Small batches are gathered for so long. At 1,000 messages a second each way, a disk then takes 130 TB a year.
  Duration sync_interval = 2500us;
  size_t disk_size = SIZE_MAX;  // The room that the WAL would have if no other file were on its disk.
  // Steps are counted as well as bytes, because one that finds nothing to restate still takes time.
  int snapshot_steps_per_turn = 8192;
};

}  // namespace hitless::log
