#pragma once

#include <deque>

#include "mailbox/retained_block.h"
#include "sidecar/open_reads.h"
#include "sidecar/ring.h"

namespace hitless::exec {

struct Context;

// Has the pair keep a copy of each message that the program reads (see mailbox::RetainedReads).
//
// A read may have no receipt, and a contract may be false, so no commit frees a last copy. Only the Ring releases
// those. While the pair has no room for copies, or is behind in taking them, the program is not fed.
class Retainer {
 public:
  explicit Retainer(Context& context);

  // `is_in_doubt` if no receipt will come for it. Such a copy may follow an earlier one of the same read.
  void Add(const OpenReads::Stored& read, bool is_in_doubt);
  // No program will read it, so it is in doubt at once. Such copies have an even run, which is never at work.
  void AddWithheld(const OpenReads::Stored& message);
  void Save();     // It must come before the commit that has those reads.
  void KeepAll();  // The program has lost a process or its place, so its run ends.
  void Tick();
  bool lacks_room() const;
  bool keeps_copies() const { return size().seconds != 0 || size().bytes != 0; }

 private:
  struct Request {
    uint64_t number = 0;
    size_t bytes = 0;
  };

  mailbox::RingSize size() const;
  Duration kept_for() const;
  void OnFirstDoubt();
  void BeginRun();
  void EndBlock();
  void Send();
  void SendWithheld();
  void Submit(const mailbox::Retention& change);
  void PollRoom();
  void ReleaseOldest();

  Context& context_;
  bool has_had_doubt_ = false;
  mailbox::Retention change_;  // the next
  mailbox::BlockNotes notes_;  // for its block
  Bytes withheld_;             // the next block of those
  mailbox::BlockNotes withheld_notes_;
  size_t messages_in_block_ = 0;
  uint64_t doubts_in_block_ = 0;
  bool is_known_to_pair_ = false;  // the run
  Ring ring_;
  Instant last_tick_;
  Duration awake_{};
  std::deque<Request> unanswered_;
  size_t unanswered_bytes_ = 0;
  bool lacks_room_ = false;
  Duration had_room_at_{};
};

}  // namespace hitless::exec
