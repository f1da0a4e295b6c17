#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>

#include "log/log.h"

namespace hitless::log {

// Applies the batches of another node's log, and passes them on to this node's WAL.
//
// What the primary's shards have made in one fork is applied in one fork here, and joined in the same order. So the
// loop sees only the facts that the primary's loop has made.
class BatchReader {
 public:
  // As Environment::RunTogether.
  using RunTogether = std::function<void(size_t tasks, absl::FunctionRef<void(size_t)> task)>;

  BatchReader(Log& log, RunTogether run_together) : log_(log), run_together_(std::move(run_together)) {}

  // The batch ends at `index`. False means that a fact was malformed or did not fit.
  [[nodiscard]] bool Follow(ByteView facts, replication::LogIndex index, EarlierCopies earlier);

 private:
  struct alignas(kCacheLine) Part {
    ByteView rest;        // of its facts
    SharedBytes applied;  // the others, for the WAL
    sctp::StorePart effects;
  };

  bool FollowAll(ByteView facts, EarlierCopies earlier);
  // Takes the parts that `facts` begin with, and returns how many shards the primary has, or zero if there is none.
  size_t TakeParts(ByteView& facts);
  bool FollowParts(size_t count, EarlierCopies earlier);
  // For a task of the fork. It stops at the first fact that needs the loop.
  void Apply(size_t number);

  Log& log_;
  RunTogether run_together_;
  std::deque<Part> parts_;   // by number
  size_t latest_count_ = 0;  // of the parts in this batch
};

}  // namespace hitless::log
