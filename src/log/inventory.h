#pragma once

#include "log/range.h"

namespace hitless::log {

// Lists what a follower's kept copies hold, as ranges, a little in each turn.
//
// The primary can use a range only if none of it has changed, and a queue changes at its two ends. So ranges are short
// at the ends and double towards the middle. What is sent again is then at most about twice what has changed.
class Inventory {
 public:
  // The copies must not change until the last piece has been taken.
  explicit Inventory(EarlierCopies copies) : copies_(copies) {}

  // As much as one turn can afford. It is empty once done() holds.
  std::vector<QueueRanges> TakePiece();
  bool done() const { return copy_ == copies_.size(); }

 private:
  // Returns false at the end of the copy.
  bool OpenNextQueue();
  Summary CutRange();
  const Replica& copy() const { return *copies_[copy_]; }

  const EarlierCopies copies_;
  size_t copy_ = 0;
  std::optional<QueueName> queue_;
  size_t listed_ = 0;  // of its entries
  size_t left_ = 0;
  uint64_t next_ = 0;  // no entry before this number is left
};

}  // namespace hitless::log
