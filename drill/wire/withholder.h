#pragma once

#include <cstdint>
#include <optional>
#include <unordered_map>

#include "frame_port.h"

namespace hitless::drill {

// Holds back one DATA chunk of each association, and every retransmission of it. The chunk is cut out of its packet,
// so that those bundled with it still arrive and exactly one TSN is missing.
class Withholder {
 public:
  // `round` is 0 while nothing is to be withheld. Each new value picks new chunks. Returns false if nothing of the
  // frame is left.
  bool Filter(Frame& frame, unsigned round);

 private:
  struct Association {
    std::optional<std::uint32_t> highest_tsn;
    unsigned round = 0;
    std::uint32_t withheld_tsn = 0;
  };

  static bool Withholds(Association& association, std::uint32_t tsn, unsigned round);

  std::unordered_map<std::uint64_t, Association> associations_;  // By ports and tag, which are the same on every path.
};

}  // namespace hitless::drill
