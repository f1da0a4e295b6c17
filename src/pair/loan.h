#pragma once

#include "pair/mate.h"

namespace hitless::pair {

// Lets either machine draw the peers' packets for its mate's address for a moment, as it would after a takeover.
//
//   borrower:  kNone -> kAsking -> kDrawing -> kNone
//   lender:    kNone -> kLending -> kNone
//
// The lender keeps the address, so no packet is lost wherever it lands. It agrees before the borrower announces
// anything. So it always knows to announce the address again, even if it never hears from the borrower after that.
class Loan {
 public:
  Loan(const Watch& watch, const Mate& mate) : watch_(watch), mate_(mate) {}

  // `is_possible`: each machine has its own address, and the standby can relay.
  void Step(Role role, bool is_possible, bool is_wanted) {
    const NodeStatus& mate = mate_.node_status();
    if (lends()) lent_until_ = watch_.now();
    if (!is_possible) {
      state_ = State::kNone;
    } else if (mate.asks_for_loan && (!asks() || role != Role::kPrimary)) {  // If both ask, the primary goes first.
      state_ = State::kLending;
    } else if (is_wanted) {
      state_ = asks() && mate.grants_loan ? State::kDrawing : State::kAsking;
    } else {
      state_ = State::kNone;
    }
  }

  bool draws() const { return state_ == State::kDrawing; }
  bool lends() const { return state_ == State::kLending; }
  Instant lent_until() const { return lends() ? watch_.now() : lent_until_; }
  void FillIn(NodeStatus& status) const {
    status.asks_for_loan = asks();
    status.grants_loan = lends();
  }

 private:
  enum class State : uint8_t { kNone, kAsking, kDrawing, kLending };

  bool asks() const { return state_ == State::kAsking || draws(); }

  const Watch& watch_;
  const Mate& mate_;
  State state_ = State::kNone;
  Instant lent_until_ = kLongAgo;
};

}  // namespace hitless::pair
