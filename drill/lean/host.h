#pragma once

#include <array>
#include <cstdio>
#include <random>
#include <utility>

#include "formats.h"
#include "port.h"

namespace hitless::lean {

using Nanoseconds = int64_t;
inline constexpr Nanoseconds kMillisecond = 1'000'000;
inline constexpr Nanoseconds kNever = INT64_MAX;

// The options of reference-peer/README.md that it has too, with RFC 9260's defaults.
struct Settings {
  uint16_t streams = 16;
  uint32_t receive_window = 2 << 20;
  int64_t rto_initial_ms = 1000;
  int64_t rto_min_ms = 1000;
  int64_t rto_max_ms = 60'000;
  int64_t heartbeat_ms = 30'000;
  int64_t sack_delay_ms = 200;
  int path_max_retrans = 5;
  int association_max_retrans = 10;
  bool quick_failover = false;
};

// What all associations of the process share.
struct Host {
  void Record(peer::Kind kind, peer::Entry entry) {
    entry.kind = kind;
    ++counts[static_cast<size_t>(kind)];
    const peer::Record record{now, entry};
    fwrite_unlocked(&record, sizeof record, 1, records);
  }
  uint64_t count(peer::Kind kind) const { return counts[static_cast<size_t>(kind)]; }

  const Settings& settings;
  Port& port;
  FILE* records;
  Nanoseconds now = 0;
  std::array<uint64_t, 64> counts{};  // of records, by kind
  std::mt19937 random{std::random_device()()};
};

}  // namespace hitless::lean
