#include "pair/detour.h"

#include <fmt/core.h>

namespace hitless::pair {
namespace {

constexpr int kShareOfMaxTimeout = 5;  // The rest is for dialling, and for what the log then lacks.
constexpr int kRoundTripsToMendLosses = 3;
constexpr Duration kStandstillWhileCatchingUp = 1s;  // Nothing waits, and a snapshot's batches are long.
constexpr Duration kShortestDetour = 1s;
constexpr Duration kLongestDetour = 60s;

// Of a mate that runs. A patient pair must not wait to suspect it, for by then the standby is dropped.
Duration LongestGapInHeartbeats(const Settings& shared) {
  return std::min(shared.suspect_after, 4 * shared.heartbeat_interval);
}

// A move needs this long, however impatient the pair is. With less, the log would only go back and forth.
Duration TimeForMove(const Config& config) { return std::max(config.max_timeout, kOrdinaryLateness); }

Duration Bearable(const Config& config, Duration round_trip, bool dialling) {
  const Duration share = TimeForMove(config) / kShareOfMaxTimeout;
  // A handshake, as on the way back to a long link, takes several round trips.
  return std::max(share + kRoundTripsToMendLosses * round_trip, dialling ? TimeForMove(config) - 2 * share : 0s);
}

}  // namespace

void Detour::Step(const std::optional<FollowerProgress>& follower, bool gating) {
  const Config& config = context_.config;
  const Duration still = StandsStillFor(follower);
  const Duration since_move = context_.watch.AwakeSince(began_at_);
  const std::optional<Network> in_use = follower && follower->network ? follower->network : context_.mate.LogNetwork();
  const Duration bearable =
      gating && follower ? Bearable(config, follower->round_trip, dialling_) : kStandstillWhileCatchingUp;
  if (state_ == State::kMoving) {
    const bool flows = follower && follower->delay < since_move;
    if (!flows && since_move < TimeForMove(config)) return;
    state_ = State::kMoved;
    excused_at_ = context_.watch.awake();
  } else if (still > std::max(bearable, LongestGapInHeartbeats(context_.mate.shared())) && config.link_fallback &&
             in_use && context_.mate.WorksBothWays(Other(*in_use))) {
    Avoid(*in_use);
  } else if (since_move > length_) {
    state_ = State::kDirect;
  }
}

// It is the network's fault only while the mate's loop runs, and means to follow us.
Duration Detour::StandsStillFor(const std::optional<FollowerProgress>& follower) {
  const AwakeTime awake = context_.watch.awake();
  const Role role = context_.mate.node_status().role;
  const bool follows = role == Role::kCatchingUp || role == Role::kStandby;
  const bool runs = context_.mate.silence() <= LongestGapInHeartbeats(context_.mate.shared());
  const bool connected = follower && follower->network;
  const Duration still = follower ? standstill_.Note(awake, follower->delay) : 0s;
  dialling_ = !connected || (dialling_ && still > 0s);
  if (!follows || !runs) excused_at_ = awake;
  // A large batch may cross the other network sooner. But each move starts it again, so it gets only one.
  if (connected)
    excused_at_ = std::max(excused_at_, awake - (avoided() ? std::min(still, follower->lateness()) : still));
  return awake - excused_at_;
}

void Detour::Avoid(Network network) {
  const bool again = context_.watch.AwakeSince(began_at_) < length_ + kLongestDetour;
  length_ = again ? std::min(2 * length_, kLongestDetour) : kShortestDetour;
  began_at_ = context_.watch.awake();
  stuck_on_ = network;
  state_ = State::kMoving;
  context_.log.Write(Severity::kWarning, "log_moved",
                     fmt::format("The log stands still on the {}, though heartbeats pass. Moving it.",
                                 network == Network::kLink ? "link" : "management network"));
}

}  // namespace hitless::pair
