#pragma once

#include <optional>

#include "pair/fitness.h"
#include "pair/probe_counts.h"
#include "pair/watch.h"

namespace hitless::pair {

// Asks a few peers at a time, with small probes, whether anybody answers this machine at all. It only measures.
//
// A cut can be silent, and can be in one direction only, so nothing counts but the answer to a probe. When one is
// overdue, an inquiry begins: both nodes probe briskly, so that PeerChecks soon has enough rounds to compare.
class ReachabilityProbe {
 public:
  explicit ReachabilityProbe(const Watch& watch) : watch_(watch) {}

  // Returns how many peers to probe now. `extra_timeout` is for a network that stalls. An inquiry ends once the
  // verdict is that this machine `is_cut_off`.
  size_t Poll(const Fitness& mate, Duration extra_timeout, bool is_cut_off);
  // In place of Poll, while answers may lie unread or probes unsent.
  void Suspend();
  void ProbeNow() { hurried_ = true; }
  // What it has found holds no longer, unless that was good.
  void Retest();
  void Forget() { reach_ = Reach::kUntested; }

  void OnAnswer(Instant asked_at);
  void OnNobodyToAsk();
  // A checked packet has come straight from a peer.
  void OnPacket();
  // With shadowing both nodes get every packet, and the standby answers none. One that only it gets is a warning.
  void CompareShadows(const Fitness& mate);
  // The pair has sent the peers this many packets. The busier it is, the more often it may probe.
  void OnTraffic(uint64_t packets);

  void FillIn(Fitness& fitness, ProbeCounts& counts) const;
  // When the latest probe that has been answered was sent.
  Instant proven_at() const { return proven_at_; }
  Duration round_trip() const { return round_trip_; }
  bool just_answered() const;
  bool inquiring() const { return phase_ == Phase::kInquiry; }
  // Several rounds in a row have had no answer.
  bool long_overdue() const { return phase_ == Phase::kInquiry && rounds_ >= 2; }
  Duration unanswered_for() const { return unanswered_since_ ? watch_.AwakeSince(*unanswered_since_) : 0s; }

 private:
  enum class Phase { kRoutine, kInquiry, kRest };

  void BeginInquiry();
  Duration Pause(const Fitness& mate, bool is_cut_off) const;

  const Watch& watch_;
  Reach reach_ = Reach::kUntested;
  Phase phase_ = Phase::kRoutine;
  bool hurried_ = false;
  uint64_t traffic_ = 0;  // packets that have not yet paid for a probe

  AwakeTime probed_at_ = kLongAgoAwake;
  std::optional<AwakeTime> unanswered_since_;
  AwakeTime answered_at_ = kLongAgoAwake;
  Instant proven_at_ = kLongAgo;
  Duration round_trip_{};
  uint32_t answers_ = 0;
  uint32_t silent_rounds_ = 0;
  uint32_t mate_answers_ = 0;
  AwakeTime spell_began_at_ = kLongAgoAwake;
  uint32_t spells_ = 0;
  uint32_t mate_spells_ = 0;

  // Of the inquiry.
  int rounds_ = 0;
  bool receiving_ = false;
};

}  // namespace hitless::pair
