#pragma once

#include <optional>

#include "pair/fitness.h"
#include "pair/watch.h"

namespace hitless::pair {

// A peer whose only association has ended is likely to open another, through the same broken port.
inline constexpr Duration kVerdictOutlastsPeer = 10s;

// Finds out whether this machine has lost the peers' network while its mate has not. It is the same on both.
//
// A cut can be silent, and can be in one direction only, so nothing counts but the answer to a probe. When one is
// overdue, an inquiry begins: both nodes probe briskly, and this one is cut off if only the mate is answered.
class ReachabilityProbe {
 public:
  explicit ReachabilityProbe(const Watch& watch) : watch_(watch) {}

  // Returns how many peers to probe now. `extra_timeout` is for a network that stalls.
  size_t Poll(const Fitness& mate, Duration extra_timeout);
  // In place of Poll, while answers may lie unread or probes unsent.
  void Suspend();
  void ProbeNow() { hurried_ = true; }
  // What it has found holds no longer, unless that was good. One that has `stepped_down` stays cut off until answered.
  void Retest(bool stepped_down);
  void Forget() { reach_ = Reach::kUntested; }

  void OnAnswer(Instant asked_at);
  void OnNobodyToAsk(Duration since_association);
  // A checked packet has come straight from a peer.
  void OnPacket();
  // With shadowing both nodes get every packet, and the standby answers none. One that only it gets is a warning.
  void CompareShadows(const Fitness& mate);
  // The pair has sent the peers this many packets. The busier it is, the more often it may probe.
  void OnTraffic(uint64_t packets);

  void FillIn(Fitness& fitness) const;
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
  void JudgeRound(bool mate_was_answered);
  Duration Pause(const Fitness& mate) const;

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
  uint32_t mate_answers_ = 0;
  AwakeTime spell_began_at_ = kLongAgoAwake;
  uint32_t spells_ = 0;
  uint32_t mate_spells_ = 0;

  // Of the inquiry.
  int rounds_ = 0;
  int rounds_answered_to_mate_ = 0;
  bool receiving_ = false;
};

}  // namespace hitless::pair
