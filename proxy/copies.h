#pragma once

#include "mailbox/retained_block.h"
#include "proxy/batch.h"

namespace hitless::proxy {

// Has the pair keep, for a while, a copy of each message to a backend that will get no receipt (see RetainedReads).
//
// A backend's SCTP acknowledges a message before its program has read it. So when a backend dies, the copies that went
// to it are all that shows what it may not have had. Their run then ends, which keeps them for the operator. A
// takeover ends no run.
//
// While the pair has no room, which raises an alarm, messages pass without copies. The count of reads shows the gap.
class Copies {
 public:
  // It is part of the application's checkpoint.
  struct Position {
    uint32_t run = 0;
    uint32_t second = 0;
    uint64_t reads = 0;

    static void Fields(auto& self, auto&& visit) { visit(self.run, self.second, self.reads); }
  };

  Copies(client::Core& core, Random& random, const Duration& retain_for, Instant now, Position position);

  bool has_room() const;
  // `reader` is the association that it goes on, or zero.
  void Add(const mailbox::RetainedMessage& message, Association reader, int64_t time);
  void NoteLost(Association reader);
  // It must come before the commit that consumes those messages. Returns whether the position has changed.
  bool Save(Instant now, int64_t time);
  const Position& position() const { return position_; }

 private:
  struct Request {
    uint64_t number = 0;
    size_t bytes = 0;
  };

  uint32_t seconds_kept() const { return std::chrono::ceil<std::chrono::seconds>(retain_for_).count(); }
  void Send(int64_t time);
  void PollRoom();

  client::Core& core_;
  Random& random_;
  const Duration& retain_for_;
  Position position_;
  Instant second_began_;
  uint32_t last_copied_in_;  // a second
  Bytes block_;
  mailbox::BlockNotes notes_;
  std::deque<Request> unanswered_;
  size_t unanswered_bytes_ = 0;
  bool is_pair_full_ = false;
};

}  // namespace hitless::proxy
