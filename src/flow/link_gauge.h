#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::flow {

// Measures the log's backlog against what the mate acknowledges in a short period, whatever the link's rate. The Policy
// keeps it under that, so messages wait where they come from, and each commit is quick; see journal/back-pressure.md.
// For that it does not ask whether the load has grown or the link has slowed down.
class LinkGauge {
 public:
  struct Reading {
    size_t backlog = 0;
    Duration delay{};  // of its oldest batch
    Duration round_trip{};
    bool awaits_admission = false;  // The mate has its snapshot, but output does not wait for it.
  };

  // A peer's round trip includes ours, and must stay under its least timeout, which may be 100 ms.
  static constexpr Duration kShortestPeriod = 60ms;

  explicit LinkGauge(AwakeTime awake) : acknowledged_at_(awake), judged_at_(awake) {}

  void OnAcknowledged(AwakeTime awake, size_t bytes);
  // A packet that the mate is to send. It takes room on the link, and is not acknowledged.
  void OnPacketSent(size_t bytes) { period_.packet_bytes += bytes; }
  // In every turn. Now and then it returns for how much longer the link has been the limit.
  Duration Note(AwakeTime awake, const Reading& reading);

  // The Policy begins to hold back at a half, and stops the peers' packets at one.
  // A mate is admitted by its delay, and on a thin link the least limit in bytes is longer than that.
  double Fill(size_t backlog) const { return std::max(FillByBytes(backlog), lag_); }
  double FillByBytes(size_t backlog) const;
  // For one more that the mate is to send, if `queued` bytes of those wait for the link already.
  bool HasRoomForPacket(size_t queued) const;

  // For how long the link has been the limit.
  Duration pressed_for() const { return judged_at_ - std::min(pressed_since_, judged_at_); }
  // For how long it has held back the peers' packets, but for one large commit, which has a limit of its own.
  Duration full_for() const;
  // How much of the wait of the peers' packets shows that the link cannot carry them. Large commits do not.
  Duration Blame(Duration packets_wait) const { return std::clamp<Duration>(packets_wait - excused(), 0s, full_for()); }
  // While the link has been the limit, the mate has taken more than it had to before, and more than the rated load.
  // Whatever waits meanwhile is then a surplus.
  bool carries_usual_load() const;
  // When the link was last the limit for more than a hiccup.
  AwakeTime lasted_until() const { return lasted_until_; }

 private:
  struct Period {
    bool pressed = false;
    bool full = false;
    size_t packet_bytes = 0;
    size_t acknowledged_bytes = 0;
  };

  void NoteRate(Duration length, const Period& period);
  Duration excused() const { return std::max<Duration>(longest_commit_ - period_length_, 0s); }

  Duration period_length_ = kShortestPeriod;  // in which the link should drain a full backlog
  double acknowledged_per_period_ = 0;        // bytes
  double lag_ = 0;                            // in periods, of a mate that awaits admission
  AwakeTime acknowledged_at_;
  AwakeTime judged_at_;
  Period period_;

  AwakeTime pressed_since_ = kNeverAwake;
  AwakeTime pressed_until_ = kLongAgoAwake;
  double usual_bytes_per_ms_ = 0;  // before that
  double bytes_while_pressed_ = 0;
  AwakeTime full_since_ = kNeverAwake;
  Duration longest_commit_{};  // since then
  AwakeTime lasted_until_ = kLongAgoAwake;
};

}  // namespace hitless::flow
