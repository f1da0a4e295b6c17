#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::replication {

// Keeps the log's backlog to what the mate acknowledges in a short time, whatever the link's rate. So when the link is
// the limit, messages wait where they come from, and each commit is still quick; see journal/back-pressure.md.
//
// Applications' requests are held back first, at half of the limit, because they share a wait evenly and have no
// timers. Peers' packets are held back at the limit. If that lasts, their windows are closed step by step.
class BackPressure {
 public:
  struct Backlog {
    size_t bytes = 0;
    Duration delay{};  // of the oldest
  };

  explicit BackPressure(Instant now) : acknowledged_at_(now), judged_at_(now) {}

  void OnAcknowledged(Instant now, size_t bytes);
  // In every turn. Now and then it returns for how much longer the link has been the limit.
  Duration Note(Instant now, Backlog backlog, Duration round_trip);

  bool HoldsRequests(size_t backlog) const { return backlog >= Limit(0.5); }
  bool HoldsPackets(size_t backlog) const { return backlog >= Limit(1); }
  // The most that a peer should be offered.
  std::optional<size_t> window() const { return window_; }
  // How long a message may have waited for the link. A peer does not say, so it may be since its window was closed.
  Duration HeldBack(Instant now, Duration requests_wait) const;
  // When the link was last the limit for more than a hiccup.
  Instant lasted_until() const { return lasted_until_; }

 private:
  // A peer's round trip includes ours, and must stay under its least timeout, which may be 100 ms.
  static constexpr Duration kShortestPeriod = 60ms;

  size_t Limit(double share) const;
  Duration JudgeRequests(Instant began_at, Instant now);
  void JudgePackets(Instant began_at);

  Duration period_ = kShortestPeriod;  // in which the link should drain a full backlog
  double per_period_ = 0;              // bytes, lately acknowledged
  Instant acknowledged_at_;

  Instant judged_at_;
  bool held_requests_ = false;  // these two in this period
  bool held_packets_ = false;
  Instant pressed_since_ = kNever;
  Instant pressed_at_ = kLongAgo;
  Instant lasted_until_ = kLongAgo;
  std::optional<size_t> window_;
  Instant closed_since_ = kNever;
};

}  // namespace hitless::replication
