#pragma once

#include <string>

#include "base/promise.h"
#include "transport/quality.h"

namespace hitless::node {

// Tells a link that has failed by slowing down from a load that has outgrown a sound one.
//
// Both make the peers' messages wait. Beyond the pair's capacity they may, and the standby stays. But one failure may
// stall them for only 3 s. A link is *choked* while it is full at under half of the rate that it was first measured to
// have, and the peers are held back for it. A closed window hides how long a message has waited, so that is taken to be
// the whole time. See journal/bug-choked-link-stalls-the-peers.md.
class Choke {
 public:
  // The rest is for noticing, for a peer's timeout, and for working off what has waited.
  static constexpr Duration kLongestWait = kPromisedStall * 2 / 3;

  // In every turn in which the log has a connection. `gating` if output waits for the mate.
  void Note(AwakeTime awake, const transport::Quality& link, bool holds_peers_back, bool gating);

  std::string Describe() const;
  bool costs_the_standby() const { return state_ == State::kTooLong; }
  // Otherwise nothing is to wait for the mate, or pass through it. So it returns only once the link carries the whole
  // load.
  bool is_borne() const { return state_ == State::kBorne; }

 private:
  enum class State : uint8_t { kBorne, kTooLong, kGivenUp };

  struct Period {
    AwakeTime began_at = kLongAgoAwake;
    uint64_t carried_before = 0;
    Duration full_for{};
    bool held_peers_back = false;
  };

  bool IsFull(const transport::Quality& link) const;

  State state_ = State::kBorne;
  double best_capacity_ = 0;
  double rate_ = 0;  // of the last period
  Period period_;
  AwakeTime noted_at_ = kLongAgoAwake;
  Duration choked_for_{};
};

}  // namespace hitless::node
