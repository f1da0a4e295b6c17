#pragma once

#include <map>

#include "pair/record.h"

namespace hitless::pair {

// How far each cluster is known to have come, by the copies that this machine has had: in memory, in its WAL, or as
// spools. An arbiter can go back in time under its own identity, and a primary that slept meanwhile then finds the
// record just as it left it. A later copy is the only proof that the pair went on.
class FurthestCopies {
 public:
  void Note(const Lineage& lineage, Epoch epoch) {
    Rank& furthest = by_cluster_[lineage.cluster_id];
    furthest = std::max(furthest, {lineage.first_epoch, epoch});
    latest_epoch_ = std::max(latest_epoch_, epoch);
  }

  bool AreBeyond(const Record& record) const {
    const auto found = by_cluster_.find(record.lineage.cluster_id);
    return found != by_cluster_.end() && found->second > Rank(record.lineage.first_epoch, record.epoch);
  }
  Epoch EpochIn(uint32_t cluster_id) const {
    const auto found = by_cluster_.find(cluster_id);
    return found == by_cluster_.end() ? Epoch{} : found->second.second;
  }
  // Of any cluster. No lineage may be founded in it, or below it.
  Epoch latest_epoch() const { return latest_epoch_; }

 private:
  using Rank = std::pair<Epoch, Epoch>;  // the lineage's first epoch, and the copy's own

  std::map<uint32_t, Rank> by_cluster_;
  Epoch latest_epoch_;
};

}  // namespace hitless::pair
