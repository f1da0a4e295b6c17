#pragma once

#include <cstdint>
#include <deque>

#include "base/time.h"

namespace hitless::exec {

// Decides which of a living program's retained reads may go. They are judged by the second, the oldest first.
//
// A second's copies stay for `retain_for`, and beyond that while there is a sign that the program holds messages:
//
// - A read counts as *queued* if no write has matched it, and the program's memory has then grown by enough to hold it.
//   Nothing expires while a good share of the reads since that second are queued. A heap that grows looks the same, and
//   its program could never show otherwise without input. So this sign ends when the pair has no more room.
// - A *doubt* is an answer that is owed, a helper, or the lack of a rest. A sound program may show that for ever, so it
//   keeps only the latest copies, though more than fit into the program's memory.
class Expiry {
 public:
  struct Signs {
    int64_t unanswered = 0;  // all reads, less all writes
    size_t memory = 0;
    bool lacks_room = false;
  };
  struct Copies {
    size_t reads = 0;
    size_t bytes = 0;  // of the messages alone
    size_t smallest = SIZE_MAX;
  };

  explicit Expiry(Duration retain_for) : retain_for_(retain_for) {}

  void OnCopied(uint32_t second, Copies copies);
  void OnNoDoubt(uint32_t second) { undoubted_before_ = second; }
  // For the start of each second. The copies before the one that it returns may go.
  uint32_t Review(Duration awake, Signs signs);
  void KeepAll();
  bool empty() const { return seconds_.empty(); }

 private:
  struct Second {
    uint32_t number = 0;
    int64_t queued_before = 0;
    Copies copies;
  };

  void CountQueued(Signs signs);
  bool HasQueueSince(const Second& oldest) const;
  bool IsInDoubt(const Second& oldest) const;

  Duration retain_for_;
  Signs signs_;
  int64_t queued_ = 0;
  size_t most_memory_ = 0;
  // Of the reads since the memory was last at a new height:
  int64_t unanswered_ = 0;
  size_t smallest_ = SIZE_MAX;
  std::deque<Second> seconds_;
  Copies all_;
  uint32_t undoubted_before_ = 0;
  uint32_t released_before_ = 0;
};

}  // namespace hitless::exec
