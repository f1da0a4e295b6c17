#pragma once

#include <algorithm>

#include "replay/protocol.h"

namespace hitless::exec {

// Counts the messages that the program has read, and has written nothing for. An event loop that has put one by makes
// the same calls as one that is idle, so this is all that shows its work. Diameter says which are requests. Of other
// protocols any write is taken for the answer to a read, even one that comes too late for its association.
class Unanswered {
 public:
  void OnRead(Errand errand) {
    opaque_ += errand == Errand::kOpaque ? 1 : 0;
    requests_ += errand == Errand::kRequest ? 1 : 0;
  }
  void OnWritten(Errand errand) {
    if (errand == Errand::kOpaque && opaque_ != 0) --opaque_;
    if (errand == Errand::kAnswer && requests_ != 0) --requests_;
  }
  // Its association has ended, so its answer will be a late send like any other.
  void OnUnanswerable() {
    OnWritten(Errand::kAnswer);
    OnRead(Errand::kOpaque);
  }
  // They are no answer to what is `still_owed` on the associations that go on.
  void OnLateSends(uint64_t count, uint64_t still_owed) {
    if (opaque_ > still_owed) opaque_ -= std::min(opaque_ - still_owed, count);
  }

  uint64_t opaque() const { return opaque_; }
  uint64_t requests() const { return requests_; }
  bool has_requests() const { return requests_ != 0; }

 private:
  uint64_t opaque_ = 0;
  uint64_t requests_ = 0;
};

}  // namespace hitless::exec
