#pragma once

#include "core/inbox.h"

namespace hitless::client {

// After Lost, an instance may have the last copy of its state, and `Resumed::fresh` tells it to commit that again.
// Other workers' commits say nothing about this one's state. So each Resumed is fresh until the instance has restored
// its own: until it has committed in some batch, and all the commits of that batch have been accepted.
class Restoration {
 public:
  void OnReceiving() {
    if (state_ == State::kCommitting) state_ = State::kCommitted;
  }
  void OnLost() { state_ = State::kDue; }
  void OnCommit(const Result& result);
  void OnResumed(Resumed& resumed, const Inbox& inbox);
  bool is_open() const { return state_ != State::kDone; }
  bool takes_commits() const { return state_ == State::kDue || state_ == State::kCommitting; }

 private:
  enum class State : uint8_t { kDone, kDue, kCommitting, kCommitted };

  State state_ = State::kDone;
  Ticket last_commit_ = 0;
};

}  // namespace hitless::client
