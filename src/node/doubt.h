#pragma once

#include <algorithm>

#include "base/time.h"
#include "pair/record.h"

namespace hitless::node {

// A lineage that is resumed from a WAL may have lost its last moment, and one whose record is restored may have been
// ended unheard. An application that knows better says so as soon as it reaches the node, so the doubt need not last.
class Doubt {
 public:
  static constexpr Duration kLasts = 10min;

  explicit Doubt(Lineage lineage = {}) : lineage_(lineage) {}

  // In every role, so that a takeover neither forgets the doubt nor renews it.
  void Watch(AwakeTime now, AssociationId first_since_wal, const pair::Record& record) {
    if (lineage_ != record.lineage) *this = Doubt(record.lineage);
    if (first_since_wal > first_since_wal_ || record.restorations() > restorations_) until_ = now + kLasts;
    first_since_wal_ = std::max(first_since_wal_, first_since_wal);
    restorations_ = std::max(restorations_, record.restorations());
  }
  bool At(AwakeTime now) const { return now < until_; }

 private:
  Lineage lineage_;
  AssociationId first_since_wal_;
  uint64_t restorations_ = 0;
  AwakeTime until_ = kLongAgoAwake;
};

}  // namespace hitless::node
