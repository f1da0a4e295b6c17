#pragma once

#include <cstdint>

#include "base/time.h"

namespace hitless::log {

// node::Counters says what each one counts.
struct Counters {
  Duration back_pressure{};
  uint64_t catch_ups = 0;
  uint64_t catch_ups_from_log = 0;
  uint64_t deliveries_reused = 0;
  uint64_t sends_reused = 0;
  uint64_t chunks_reused = 0;
  uint64_t ranges_differing = 0;
  uint64_t link_batches = 0;
  uint64_t link_bytes = 0;
  uint64_t link_resumptions = 0;
  uint64_t wal_bytes = 0;
  uint64_t wal_segments = 0;
  uint64_t wal_failures = 0;
  uint64_t wal_give_ups = 0;
};

}  // namespace hitless::log
