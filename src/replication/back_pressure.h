#pragma once

#include <optional>

#include "base/bytes.h"
#include "replication/request_queue.h"
#include "replication/shortfall.h"

namespace hitless::replication {

// Keeps the log's backlog to what the mate acknowledges in a short period, whatever the link's rate. So when the link
// is the limit, messages wait where they come from, and each commit is still quick; see journal/back-pressure.md.
//
// Applications' requests are held back first, at half of the limit, because they share a wait evenly and have no
// timers. Peers' packets are held back at the limit. If the peers alone are too much, their windows close step by step.
class BackPressure {
 public:
  struct Reading {
    size_t backlog = 0;
    Duration delay{};  // of its oldest batch
    Duration round_trip{};
    Duration requests_wait{};   // as their libraries tell
    Duration disk_wait{};       // the most that the mate may wait for its disk before it acknowledges
    bool gating = true;         // Otherwise the mate is catching up, at whatever rate the link has.
    bool link_is_limit = true;  // Otherwise whatever waits, waits for the mate itself.
    uint64_t carried = 0;       // by the link in all, while it was the limit
    double owed = 0;            // by the link, in bytes a second; see LinkCapacity
  };

  explicit BackPressure(AwakeTime awake) : acknowledged_at_(awake), judged_at_(awake) {}

  void OnAcknowledged(AwakeTime awake, size_t bytes);
  void OnRequestsRead(size_t bytes) { period_.request_bytes += bytes; }
  // A packet that the mate is to send. It takes room on the link, and is not acknowledged.
  void OnPacketSent(size_t bytes) { period_.packet_bytes += bytes; }
  size_t packets_sent() const { return period_.packet_bytes; }  // bytes, lately
  // In every turn. Now and then it returns for how much longer the link has been the limit.
  Duration Note(AwakeTime awake, const Reading& reading);

  bool HoldsRequests(size_t backlog) const { return backlog >= Limit(0.5); }
  bool HoldsPackets(size_t backlog) const { return backlog >= Limit(1); }
  // The most that a peer should be offered.
  std::optional<size_t> window() const { return window_; }
  // About how long a message has waited for the link.
  Duration HeldBack(AwakeTime awake) const;
  bool link_is_as_fast_as_ever() const { return shortfall_.is_negligible(); }
  // When the link was last the limit for more than a hiccup.
  AwakeTime lasted_until() const { return lasted_until_; }

 private:
  // A peer's round trip includes ours, and must stay under its least timeout, which may be 100 ms.
  static constexpr Duration kShortestPeriod = 60ms;

  struct Period {
    bool held_requests = false;
    bool held_packets = false;
    size_t request_bytes = 0;
    size_t acknowledged_bytes = 0;
    size_t packet_bytes = 0;
    bool gating = true;  // throughout
  };

  size_t Limit(double share) const;
  void JudgeRequests(AwakeTime began_at, AwakeTime awake, Duration requests_wait);
  void JudgeLink(Duration length, const Reading& reading);
  void JudgePackets(AwakeTime began_at);

  Duration period_length_ = kShortestPeriod;  // in which the link should drain a full backlog
  double acknowledged_per_period_ = 0;        // bytes
  AwakeTime acknowledged_at_;
  AwakeTime judged_at_;
  size_t judged_backlog_ = 0;
  uint64_t judged_carried_ = 0;
  size_t carried_ahead_ = 0;  // of what the mate has acknowledged, since messages began to wait
  Period period_;
  Shortfall shortfall_;

  std::optional<RequestQueue> spell_;
  double spell_bytes_ = 0;
  AwakeTime held_requests_at_ = kLongAgoAwake;
  AwakeTime lasted_until_ = kLongAgoAwake;

  double requests_per_period_ = 0;  // bytes
  std::optional<size_t> window_;
  AwakeTime closed_since_ = kNeverAwake;
};

}  // namespace hitless::replication
