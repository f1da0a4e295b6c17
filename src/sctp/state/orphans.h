#pragma once

#include <vector>

#include "sctp/state/reassembly_queue.h"

namespace hitless::sctp {

// The fragments that associations held as they ended, soon after a resumption from a WAL.
//
// If that WAL was put back, a standby that is away may have the rest of their messages. Its return ends the lineage,
// and both parts go to the spools. Nobody can tell when it is too late for that, so the oldest make room.
class Orphans {
 public:
  struct Fragment {
    Tsn tsn;
    HeldChunk chunk;
    static void Fields(auto& self, auto&& visit) { visit(self.tsn, self.chunk); }
  };
  struct OfAssociation {
    std::string application;
    AssociationInfo info;
    std::vector<Fragment> fragments;
    static void Fields(auto& self, auto&& visit) { visit(self.application, self.info, self.fragments); }
  };

  void Add(const std::string& application, AssociationInfo info, const ReassemblyQueue& held);
  const std::vector<OfAssociation>& all() const { return all_; }

  static void Fields(auto& self, auto&& visit) { visit(self.all_); }

 private:
  std::vector<OfAssociation> all_;  // the oldest first
};

}  // namespace hitless::sctp
