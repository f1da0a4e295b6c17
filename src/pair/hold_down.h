#pragma once

#include "pair/config.h"
#include "pair/fitness.h"
#include "pair/watch.h"

namespace hitless::pair {

// With adoption, keeps the standby's address at the primary while the standby hears its segment but misses peers that
// the primary reaches. Those peers would take that address for dead, and with RFC 9260's timers they would still do so
// long after the cut, when the other address fails.
//
// Only from its own address can the standby find that the cut is over. So it is lent the address for a trial every few
// seconds, and more seldom where an address is slow to move.
class HoldDown {
 public:
  HoldDown(const Config& config, const Watch& watch) : config_(config), watch_(watch) {}

  // A new primary. If its mate has just given way, that was perhaps for want of the peers.
  void Begin(bool mate_gave_way);
  // `needs_mate` if the primary has a flaw itself. It can give way only to a standby that the peers answer.
  // `does_better` if it reaches a peer that the standby misses. Otherwise the standby's verdict is on peers that have
  // died since. To withhold the address then helps nobody, and only by probing can the standby wear that verdict off.
  void Step(bool is_on_segment, const PeerReach& standby, bool needs_mate, bool does_better);
  // For an operator who is waiting. A trial that is under way may have begun before the mend, so another follows it.
  void TryNow() { is_asked_ = true; }
  bool withholds() const { return state_ == State::kWithheld; }

 private:
  enum class State { kOnTrial, kLent, kWithheld };

  bool IsTrialOver(const PeerReach& standby) const;
  void Enter(State state);

  const Config& config_;
  const Watch& watch_;
  State state_ = State::kOnTrial;
  AwakeTime entered_at_ = kLongAgoAwake;
  AwakeTime reached_at_ = kLongAgoAwake;  // when the standby was last not cut off from every peer
  AwakeTime unanswered_at_ = kLongAgoAwake;
  AwakeTime on_segment_at_ = kLongAgoAwake;
  AwakeTime did_better_at_ = kLongAgoAwake;
  AwakeTime lent_at_ = kLongAgoAwake;        // after it was last withheld
  AwakeTime progressed_at_ = kLongAgoAwake;  // when the standby last missed fewer peers than before
  uint32_t missed_ = 0;
  bool missed_live_peers_ = false;  // at the last step
  bool is_asked_ = false;
  bool is_mates_own_word_ = false;  // It has just given way, on evidence that this machine's table may lack.
  Duration wait_{};
  bool has_arrived_ = false;  // the address, in this trial
  uint32_t lost_ever_ = 0, losses_ = 0;
  AwakeTime lost_at_ = kLongAgoAwake;
  uint64_t failed_paths_ = 0;
  AwakeTime path_failed_at_ = kLongAgoAwake;  // the first in a trial
};

}  // namespace hitless::pair
