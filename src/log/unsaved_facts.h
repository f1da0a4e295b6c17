#pragma once

#include <deque>
#include <optional>

#include "log/unreplicated.h"

namespace hitless::log {

// The end of the log that neither disk has, while this machine's WAL is stopped.
//
// A new chain that restates these facts first need not be whole before output relies on it, because the mate's disk has
// everything older. Back-pressure keeps them few, however long the backlog of messages is.
class UnsavedFacts {
 public:
  // It will be given every fact beyond `after`.
  explicit UnsavedFacts(replication::LogIndex after) : after_(after) {}

  void Add(replication::LogIndex index, const SharedBytes& facts) {
    if (index <= after_ || facts.empty()) return;
    turns_.push_back({index, facts});
    bytes_ += facts.size();
    if (bytes_ > kMostBytes) ForgetThrough(index);
  }

  void ForgetThrough(replication::LogIndex index) {
    after_ = std::max(after_, index);
    for (; !turns_.empty() && turns_.front().index <= after_; turns_.pop_front()) bytes_ -= turns_.front().facts.size();
  }

  replication::LogIndex after() const { return after_; }

  Unreplicated ToRestate() const {
    Unreplicated all;
    for (const Turn& turn : turns_) all.Add(turn.facts.Flat());
    return all;
  }

 private:
  // Only a primary that has waived its disks gets so far. Back-pressure goes by time too, so in an overload the others
  // lack a few tenths of a second of the log. To forget any of that makes a survivor wait for its whole snapshot.
  static constexpr size_t kMostBytes = 256 * kMiB;

  struct Turn {
    replication::LogIndex index;
    SharedBytes facts;
  };

  replication::LogIndex after_;
  std::deque<Turn> turns_;
  size_t bytes_ = 0;
};

}  // namespace hitless::log
