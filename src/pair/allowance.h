#pragma once

#include <array>

#include "base/time.h"

namespace hitless::pair {

// How much longer than configured to wait for the mate, because the network has been seen to hold heartbeats up.
//
// Only delay teaches it anything. A pause, a cut or a late loop is a silence too, but it says nothing about the next
// one, and must not slow down the next takeover. They are told apart by the sender's stamps: after a delay, heartbeats
// arrive that were made while we were waiting in vain. It takes two such, since the sender may be held up between
// stamping one and sending it.
class Allowance {
 public:
  explicit Allowance(Duration most) : most_(most) {}

  // Everything that has arrived has been read, and the mate's latest heartbeat came `silence` ago.
  void OnSilence(Duration silence) { waited_ = silence; }
  // `sent_at` is by the mate's clock.
  void OnHeartbeat(Instant now, Instant sent_at);
  // The mate has restarted, so its clock is another.
  void ForgetStamps() { sent_at_ = {kLongAgo, kLongAgo}; }
  void RaiseTo(Instant now, Duration allowance);

  // In whole milliseconds, rounded down: two nodes that raise each other's cannot keep it from fading.
  Duration At(Instant now) const;

 private:
  Duration most_;
  Instant gone_at_ = kLongAgo;

  std::array<Instant, 2> sent_at_{kLongAgo, kLongAgo};  // of the last two heartbeats, the older first
  Duration waited_between_{};                           // those two
  Duration waited_{};                                   // since the later
};

}  // namespace hitless::pair
