#pragma once

#include <deque>

#include "mailbox/aside_item.h"
#include "sidecar/expiry.h"
#include "sidecar/pipe.h"

namespace hitless::exec {

struct Context;

// Has the pair keep a copy of each message that the program reads (see mailbox::RetainedReads).
//
// All that the sidecar infers about a finished message may be wrong. It decides what a successor reads and what is set
// aside, but it frees no last copy. Only the Expiry releases those. While the pair has no room for copies, or is behind
// in taking them, the program is not fed.
class Retainer {
 public:
  explicit Retainer(Context& context);

  void OnRead(const Record& record);
  void Save();  // It must come before the commit that has those reads.
  void Undo();
  void KeepAll();  // The program has lost a process or its place, so no copy so far is ever released.
  void Tick();
  bool lacks_room() const;

 private:
  struct Request {
    uint64_t number = 0;
    size_t bytes = 0;
  };

  void BeginRun();
  void Send();
  void PollRoom();
  void Review();

  Context& context_;
  mailbox::Retention change_;  // the next
  Expiry::Copies in_block_;    // of that change
  Expiry expiry_;
  Instant last_tick_;
  Duration awake_{};
  std::deque<Request> unanswered_;
  size_t unanswered_bytes_ = 0;
  bool lacks_room_ = false;
};

}  // namespace hitless::exec
