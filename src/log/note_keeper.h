#pragma once

#include "log/environment.h"
#include "pair/membership.h"

namespace hitless::log {

// Keeps the machine's pair::Revealed true at every moment, since the process may die at any. So each change is noted
// before it can have an effect outside.
class NoteKeeper {
 public:
  NoteKeeper(const pair::Membership& membership, const pair::Arbiter& arbiter, const pair::Watch& watch,
             Environment& environment)
      : membership_(membership), arbiter_(arbiter), watch_(watch), environment_(environment) {}

  // What an earlier process has left. It stands until this one follows or reveals.
  void Recall(const pair::Revealed& note) { note_ = note; }
  // In each turn, before the arbiter is asked anything. `is_fed` if the node has applied facts of its primary's.
  void Step(bool is_fed);
  // The node has become the primary of a copy that ends at `reach`.
  void OnResumed(pair::LogStamp reach) { Write({}, reach); }
  // A primary's output is about to reveal the log up to `index`, which is of its own epoch.
  void OnCommitted(uint64_t index);
  // Nothing of `lineage` may ever be resumed.
  void OnEnded(const Lineage& lineage);

  const pair::Revealed& note() const { return note_; }

 private:
  void Write(pair::Incarnation mate, pair::LogStamp stamp);
  bool is_ours() const { return note_.self == membership_.self().incarnation; }
  pair::LogStamp our_stamp() const { return is_ours() ? note_.stamp : pair::LogStamp{}; }

  const pair::Membership& membership_;
  const pair::Arbiter& arbiter_;
  const pair::Watch& watch_;
  Environment& environment_;
  pair::Revealed note_;
};

}  // namespace hitless::log
