#pragma once

#include "node/context.h"

namespace hitless::node {

// Tests the way to this machine from the peers that take only its mate's address (see Wall).
//
// Such a peer sends this machine nothing until a takeover, so a filter on that way would show too late. The machine
// therefore borrows the address for a *trial*, which lasts until each of those peers has answered it directly.
//
// It also makes one trial whenever such a peer falls silent, since it may be the mate that drops the peer's packets.
//
// A hook may leave an address with neither machine for seconds, so there is no trial where one moves it.
class WayInCheck {
 public:
  explicit WayInCheck(Context& context) : context_(context), table_(context.peers) {}

  // `may_try`: this machine probes the peers, and nothing else shows that their packets would not reach it.
  void Step(bool may_try, Duration round_trip);
  void Doubt() { table_.came_in_since = believed_since_ = context_.watch.awake(); }  // for an operator

  bool HasTrials() const;
  bool wants_loan() const { return state_ != State::kIdle; }
  bool MateDiverts() const;  // For its own trial, so the answers to our probes may be going there.
  pair::Finding finding() const;

 private:
  enum class State : uint8_t { kIdle, kAsking, kOnTrial };

  void EndTrial(bool has_passed);
  bool is_proven() const;  // or there is no such peer
  AwakeTime proven_at() const { return table_.found().came_in_at; }

  const Context& context_;
  PeerTable& table_;
  State state_ = State::kIdle;
  AwakeTime searched_at_ = kLongAgoAwake;  // for a lost peer, in a trial that began then
  AwakeTime next_trial_at_ = kLongAgoAwake;
  AwakeTime believed_since_ = kLongAgoAwake;  // Older proofs do not count.
  AwakeTime protected_at_ = kLongAgoAwake;    // with every such way proven
  bool has_failed_ = false;                   // the last trial
};

}  // namespace hitless::node
