#pragma once

#include <array>
#include <deque>

#include "base/names.h"
#include "pair/probe_counts.h"
#include "pair/watch.h"

namespace hitless::pair {

enum class Loss : uint8_t {
  kNone,
  kLight,  // clearly more than the mate's, and over 2%
  kHeavy,  // and over a quarter, with more than one peer if there are several
};

// Compares the two machines' scattered losses, over sliding windows of half a second to three minutes.
//
// If the machines lost alike, each loss would fall to one of them in proportion to its probes. A machine is blamed when
// its share is too many standard deviations above that. Heavy loss shows in a short window, and light in a long one.
class LossComparison {
 public:
  explicit LossComparison(const Watch& watch) : watch_(watch) {}

  // `counts` are by Side.
  void Step(const std::array<LossCounts, 2>& counts);
  // The next counts may be those of another process.
  void Forget();
  // The former primary found it heavy, and this node may have heard of one loss less.
  void Inherit(Side side);

  // Whether this machine is to send another of the probes that measure loss.
  bool PollProbe();

  Loss of(Side side) const { return blames_[Index(side)].loss; }
  // Whatever the mate does, which may be unable to probe.
  bool LosesMuch(Side side) const;

 private:
  struct Totals {
    double probes() const { return answered + lost; }
    double rate() const { return lost > 0 ? lost / probes() : 0; }

    uint32_t answered = 0;
    uint32_t lost = 0;
    uint32_t widespread = 0;
    uint32_t spells = 0;  // samples in which it has lost any
  };
  struct Blame {
    Loss loss = Loss::kNone;
    uint32_t answers_to_clear = 0;  // in a row
    uint32_t answered_at_last_loss = 0;
  };

  Totals InLast(size_t samples, Side side) const;
  Duration PauseBetweenProbes() const;
  void Judge(Side side);
  void Set(Side side, Loss loss, double rate);
  bool both_lose() const;

  const Watch& watch_;
  std::deque<std::array<Totals, 2>> samples_;  // ten a second; the last is of the present
  AwakeTime probed_at_ = kLongAgoAwake;
  AwakeTime gentle_at_ = kLongAgoAwake;  // when the next probe would keep to the gentle rate
  AwakeTime sampled_at_ = kLongAgoAwake;
  AwakeTime answered_at_ = kLongAgoAwake;  // to either machine
  AwakeTime both_lost_at_ = kLongAgoAwake;
  std::array<uint8_t, 2> retransmissions_{};
  AwakeTime retransmitted_at_ = kLongAgoAwake;
  std::array<Blame, 2> blames_;
};

}  // namespace hitless::pair
