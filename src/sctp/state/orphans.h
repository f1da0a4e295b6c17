#pragma once

#include <vector>

#include "sctp/state/reassembly_queue.h"

namespace hitless::sctp {

// Fragments whose association the store does not have. They were salvaged from behind damage to a WAL, or version 2
// has stored them. They go to the spool, since another copy may have the rest of their messages. No snapshot has them.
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

  void Add(OfAssociation orphans) { all_.push_back(std::move(orphans)); }
  const std::vector<OfAssociation>& all() const { return all_; }

 private:
  std::vector<OfAssociation> all_;
};

}  // namespace hitless::sctp
