#pragma once

#include "core/inbox.h"

namespace hitless::client {

// After Lost, an instance may have the last copy of its state, and `Resumed::fresh` tells it to commit that again.
// Other workers' commits say nothing about this one's state. So each Resumed is fresh until the instance has restored
// its own: until it has committed in some batch, and all the commits of that batch have been accepted.
//
// Those commits must not undo what another worker has written since that Resumed, so they are *conditional*. A program
// that writes a busy key in each first batch would never get through, so only the first few tries are.
//
// A worker's commit that consumes events is no part of this. If it were cut off, its effects would be restored from the
// worker's copy, and its events would come again. So a fresh Resumed comes with no deliveries.
class Restoration {
 public:
  void OnReceiving() {
    if (state_ == State::kCommitting) state_ = State::kCommitted;
  }
  void OnLost() {
    state_ = State::kDue;
    tries_ = 0;
  }
  void OnWork() { state_ = state_ == State::kDue ? State::kDone : State::kCommitted; }  // while it takes commits
  void OnCommit(const Result& result);
  void OnResumed(Resumed& resumed, const Inbox& inbox);
  bool is_open() const { return state_ != State::kDone; }
  bool takes_commits() const { return state_ == State::kDue || state_ == State::kCommitting; }
  bool is_conditional() const { return takes_commits() && tries_ <= kConditionalTries; }

 private:
  static constexpr int kConditionalTries = 16;

  enum class State : uint8_t { kDone, kDue, kCommitting, kCommitted };

  State state_ = State::kDone;
  Ticket last_commit_ = 0;
  int tries_ = 0;
};

}  // namespace hitless::client
