#pragma once

#include <deque>
#include <optional>

#include "mailbox/protocol.h"
#include "mailbox/retained_block.h"
#include "proxy/clock.h"

namespace hitless::proxy {

// In which seconds the messages were sent that a backend's program may not have read from one leg.
//
// Its SCTP acknowledges a message on arrival, and opens its window again only when the program has read it. So what is
// unread is at most the latest bytes: those that are not acknowledged, and as many more as the window lacks.
class Unread {
 public:
  struct Span {
    Second from = 0;
    Second through = 0;

    friend bool operator==(const Span&, const Span&) = default;
  };

  // A message that is known to be read within this time needs no more than its place in the ring of copies.
  static constexpr Second kReadInTime = mailbox::kHoldBeginsWithin - 1;

  void OnCopied(Second second) { MarkOf(second).has_copies = true; }
  void OnSent(Second second, size_t bytes);
  // A predecessor has sent messages from that second on. If they were `late`, they count as such even once read.
  void Inherit(Span span, bool is_late);

  // The next answer speaks of all that has been sent so far, and of nothing later.
  void BeginQuestion();
  void OnAnswer(Second now, const mailbox::frame::Inspected& answer);

  // The messages that are overdue, and those that were read late but less than `kept_for` ago.
  std::optional<Span> Late(Second now, Second kept_for);
  std::optional<Span> UnreadOrLate() const;
  bool is_empty() const { return unread_.empty(); }
  Second last_sent_in() const { return unread_.back().span.through; }

 private:
  // The messages of one second.
  struct Mark {
    Span span;
    uint64_t bytes = 0;
    bool has_copies = false;
    Second read_in = 0;
  };

  Mark& MarkOf(Second second);

  std::deque<Mark> unread_;
  std::deque<Mark> read_late_;
  size_t asked_about_ = 0;  // So many of the first marks take no more messages.
  // These count a message as the gateway's queue does.
  uint64_t sent_ = 0;
  uint64_t sent_when_asked_ = 0;
  uint64_t acknowledged_ = 0;
  uint32_t widest_window_ = 0;
};

}  // namespace hitless::proxy
