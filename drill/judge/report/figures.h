#pragma once

#include "judge/verdict/verdict.h"

namespace hitless::judge {

// The figures of some part of a run's traffic.
struct Figures {
  Audit::Counts counts;
  uint64_t delivered = 0;
  uint64_t duplicated = 0;
  uint64_t reordered = 0;
  uint64_t corrupted = 0;
  uint64_t restarts = 0;
  uint64_t peer_retransmissions = 0;
  uint64_t gateway_retransmissions = 0;
  // Each in the worse direction.
  Duration max_stall{0};
  Duration p50{0};
  Duration p99{0};
  Duration p999{0};
};

// What is left out stands for all.
Figures FiguresOf(const Verdict& verdict, std::optional<Direction> direction = {}, std::optional<size_t> profile = {});

}  // namespace hitless::judge
