#pragma once

#include <cstdint>

#include "base/time.h"

namespace hitless::transport {

// What one end has lately seen of its connection. Rates are in bytes a second, of what that end sends.
struct Quality {
  Duration round_trip{};
  Duration least_round_trip{};
  double loss = 0;  // the share of segments that had to be sent again
  double load = 0;
  double capacity = 0;  // zero until it has been measured
  // Bytes in all, that arrived while others waited for the link: for room, or for a repeat.
  uint64_t carried_at_limit = 0;
};

}  // namespace hitless::transport
