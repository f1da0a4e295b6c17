#pragma once

#include <deque>
#include <vector>

#include "hitless/types.h"

namespace hitless::exec {

// The stream sequence numbers of one association's messages (RFC 9260, 6.5), which the gateway does not pass on.
//
// The commit that consumes a message also puts its stream's next number into the application's table. So a successor
// finds there the number of the first message that it is given.
class SequenceNumbers {
 public:
  // Takes each entry of the table that has this association.
  void Inherit(const client::Entry& entry);
  // Takes each ordered message of the mailbox in its turn, also one that the program is not given.
  uint16_t Take(uint16_t stream, uint64_t event);
  uint16_t LastOf(uint16_t stream) const { return stream < next_.size() ? next_[stream] - 1 : 0; }

  // Adds the changes for a commit that consumes the events up to that one. Returns how many they are.
  size_t Plan(client::Association association, uint64_t through, client::Entries& entries) const;
  // The same, for a commit that consumes the association's end.
  size_t PlanEnd(client::Association association, client::Entries& entries) const;
  void OnCommitted(uint64_t through);

 private:
  void Reach(size_t streams);

  struct Taken {
    uint64_t event = 0;
    uint16_t stream = 0;
  };

  std::vector<uint16_t> next_;       // by stream
  std::vector<uint16_t> committed_;  // the same, as of the last commit
  std::deque<Taken> unconsumed_;
};

}  // namespace hitless::exec
