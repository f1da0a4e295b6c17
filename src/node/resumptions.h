#pragma once

#include <algorithm>
#include <vector>

#include "spool/wal_reach.h"

namespace hitless::node {

using spool::WalReach;

// The places from which a lineage's latest resumptions went on.
//
// A WAL that was put back looks whole. But a follower remembers how far it was said to be synced, and no honest WAL is
// ever found shorter than that. A fact that the follower merely holds proves nothing: it may never have been revealed.
class Resumptions {
 public:
  void Add(const WalReach& found) {
    if (found_.size() >= kMostKept) found_.erase(found_.begin());
    found_.push_back(found);
  }
  bool FellShortOf(const WalReach& synced) const {
    return std::ranges::any_of(found_, [&](const WalReach& found) {
      return found.epoch > synced.epoch && found.wal == synced.wal && found.position < synced.position;
    });
  }

  static void Fields(auto& self, auto&& visit) { visit(self.found_); }

 private:
  static constexpr size_t kMostKept = 256;

  std::vector<WalReach> found_;  // the oldest first
};

}  // namespace hitless::node
