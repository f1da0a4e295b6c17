#pragma once

#include <deque>
#include <vector>

#include "sctp/state/reassembly_queue.h"

namespace hitless::sctp {

// The fragments that associations held as they ended, soon after a resumption from a WAL.
//
// If that WAL was put back, some other copy may have the rest of their messages, and the spools can then join them.
// Nobody can tell when it is too late for that, so the oldest make room.
class Orphans {
 public:
  static constexpr size_t kMostBytes = 32 * kMiB;  // as of the fragments that spools leave

  struct Fragment {
    Tsn tsn;
    HeldChunk chunk;
    static void Fields(auto& self, auto&& visit) { visit(self.tsn, self.chunk); }
  };
  // It fits one fact, so an association may leave several.
  struct OfAssociation {
    std::string application;
    AssociationInfo info;
    std::vector<Fragment> fragments;
    static void Fields(auto& self, auto&& visit) { visit(self.application, self.info, self.fragments); }
  };

  void Add(const std::string& application, const AssociationInfo& info, const ReassemblyQueue& held);
  void Add(OfAssociation orphans);
  const std::deque<OfAssociation>& all() const { return all_; }
  size_t bytes() const { return bytes_; }

  // A snapshot restates them one at a time, until the rest fit its last fact. `restated` is its cursor, from zero.
  const OfAssociation* NextToRestate(uint64_t& restated) const;
  std::vector<OfAssociation> Newest() const { return {FirstOfNewest(), all_.end()}; }

 private:
  std::deque<OfAssociation>::const_iterator FirstOfNewest() const;

  std::deque<OfAssociation> all_;  // the oldest first
  size_t bytes_ = 0;
  uint64_t dropped_ = 0;
};

}  // namespace hitless::sctp
