#pragma once

#include <map>

#include "judge/evidence/findings.h"
#include "judge/evidence/id_set.h"
#include "judge/evidence/run.h"

namespace hitless::judge {

// What the capture shows.
struct Wire {
  // The messages of one association and direction of which every fragment was acknowledged.
  struct Acknowledged {
    IdSet all;
    IdSet since_destruction;  // After the workload last destroyed every copy of the gateway's state.
  };

  Findings findings;
  std::vector<ByDirection<Acknowledged>> acknowledged;  // By association.
  std::vector<ByDirection<IdSet>> transmitted;          // Likewise: those whose first fragment was seen.
  ByDirection<uint64_t> messages{};
  std::vector<ByDirection<uint64_t>> retransmissions;  // DATA chunks, by profile.
  std::vector<Time> first_output;                      // DATA or SACK, by term.
  std::vector<uint32_t> disowned_shutdowns;            // Completed out of the blue, by peer.
  uint64_t packets = 0;
  uint64_t aborts = 0;  // These two: chunks from either end since the load began, whatever their cause.
  uint64_t inits = 0;

  // Packets in each bin of time.
  std::array<std::vector<uint32_t>, 2> to_address;
  std::map<Origin, std::vector<uint32_t>> from_machine;
};

Wire ReadWire(const Run& run, Time destruction);

}  // namespace hitless::judge
