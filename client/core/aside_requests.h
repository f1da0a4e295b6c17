#pragma once

#include <deque>
#include <map>

#include "core/link.h"

namespace hitless::client {

// The changes to the set-aside messages that no primary has confirmed. Each goes to every node that serves the lineage,
// in every term and ahead of the requests, so that no commit which consumes such a message is carried out without it.
class AsideRequests {
 public:
  // Returns its number, or zero if it cannot be sent now.
  uint64_t Add(ByteView change, std::span<const Link> links);
  void Flush(std::span<Link> links, const Lineage& lineage);
  void OnOutcome(const frame::SetAsideOutcome& outcome);
  Status StatusOf(uint64_t number) const;

 private:
  struct Written {
    uint64_t generation = 0;
    uint64_t through = 0;
  };
  struct Frame {
    Bytes bytes;
    bool is_retention = false;
  };

  std::deque<Frame> frames_;  // of the latest numbers
  size_t bytes_ = 0;
  uint64_t answered_ = 0;
  std::deque<std::pair<uint64_t, uint64_t>> without_room_;  // the first and the last number of each run, ascending
  std::map<const Link*, Written> written_;
};

}  // namespace hitless::client
