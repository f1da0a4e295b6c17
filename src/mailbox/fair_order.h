#pragma once

#include "mailbox/service.h"

namespace hitless::mailbox {

// Keeps a peer that has filled one mailbox from holding up the others; see journal/fair-order.md.
//
// An application reads in one order, but knows that order only as far as it has been offered. Beyond that, everything
// else *overtakes* the messages of a peer that has far more unread than the rest: its *flood*. Nothing overtakes within
// an association, and notices keep their order.
//
// The queue may hold millions. So a *sweep* goes from its end to its front in short steps, and carries along what it
// finds. The order is a valid one after every step.
class FairOrder {
 public:
  // Returns when the next step is due.
  Instant Step(Instant now, const Service& service, const std::string& application, DeliveryNumber fixed_through);
  // How far beyond what an application has been sent it may be offered more.
  uint64_t offers_ahead() const { return state_ == State::kNoFlood ? frame::kMaxUncommitted : kAheadOfFlood; }

 private:
  static constexpr uint64_t kAheadOfFlood = 2048;

  enum class State : uint8_t { kNoFlood, kSweeping, kResting };

  void Begin(const Service& service, const Mailbox& mailbox, DeliveryNumber front);

  State state_ = State::kNoFlood;
  Instant due_at_ = kLongAgo;
  DeliveryNumber sorted_through_;  // Nothing up to here has a flood's message before it.
  // Of the sweep.
  uint64_t log_index_ = 0;       // at which it began
  DeliveryNumber will_sort_;     // through this; zero if it has left some behind
  DeliveryNumber next_ends_at_;  // the next step, with what is carried along
};

}  // namespace hitless::mailbox
