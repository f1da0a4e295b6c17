#pragma once

#include "pair/context.h"
#include "pair/progress.h"
#include "pair/standstill.h"

namespace hitless::pair {

// Moves a log that stands still to the other network, well before that would cost the standby. Heartbeats may get
// through where the log does not: they are small, rare and of another class of traffic.
//
// The primary names the network to avoid in its heartbeats, and the follower dials the other. After a while the
// network is tried again, and each time that fails the while is twice as long.
class Detour {
 public:
  explicit Detour(const Context& context) : context_(context), excused_at_(context.watch.awake()) {}

  // `gating` if output waits for the follower.
  void Step(const std::optional<FollowerProgress>& follower, bool gating);
  std::optional<Network> avoided() const { return state_ == State::kDirect ? std::nullopt : std::optional(stuck_on_); }

 private:
  enum class State {
    kDirect,
    kMoving,  // the log has not yet flowed over the other network
    kMoved,
  };

  Duration StandsStillFor(const std::optional<FollowerProgress>& follower);
  void Avoid(Network network);

  const Context context_;
  State state_ = State::kDirect;
  Network stuck_on_ = Network::kLink;
  Standstill standstill_;
  bool dialling_ = false;  // until the log flows over the new connection
  AwakeTime excused_at_;   // no standstill before this counts against the present network
  AwakeTime began_at_ = kLongAgoAwake;
  Duration length_{};
};

}  // namespace hitless::pair
