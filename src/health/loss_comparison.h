#pragma once

#include <array>
#include <optional>

#include "base/names.h"
#include "pair/samples.h"
#include "pair/watch.h"

namespace hitless::health {

enum class Loss : uint8_t {
  kNone,
  kLight,  // twice the mate's, and over one in a thousand
  kHeavy,  // and over a quarter, with more than one peer if there are several
};

// Compares the two machines' scattered losses, in moving averages over 0.4 s to several hours.
//
// If the machines lost alike, each loss would fall to one of them in proportion to its probes. A machine is blamed when
// its share is too many standard deviations above that. Heavy loss shows in a short window, and light in a long one.
// What a machine misses while it is late counts against nobody. But it may be loss that both share, so it counts in
// favour of the mate.
//
// Heavy loss can pass for a cut, or for the loss of only the large packets, and one lucky answer would end either. So
// no blame ends without a run of answers from the peers that were missed.
class LossComparison {
 public:
  explicit LossComparison(const pair::Watch& watch) : watch_(watch) {}

  void Note(Side side, const pair::LossCounts& counts);
  // Again and again, while that machine misses some peers or all. `by_size`: small packets pass to most of them.
  void NoteCut(Side side, bool by_size = false);
  void NoteMiss(Side side);  // a round that the mate's have not shared, though it may be part of a cut
  void NoteAnswerOfMissedPeer(Side side);
  void Step();
  void Forget() { machines_ = {}; }  // The next counts may be those of another process.
  // The former primary found it heavy, and this node may have heard of one loss less.
  void Inherit(Side side);
  // The other machine's answers have been passing this one's port, and its losses were this one's: see HolderTrial.
  void BlameHolder(Side side);
  // Whether this machine is to send another of the probes that measure loss.
  // `is_blamed` by the primary, whose count may be a loss ahead of ours. Only many answers can clear us there.
  bool PollProbe(bool is_blamed);

  Loss of(Side side) const {
    return machines_[Index(side)].is_cut_by_size ? Loss::kHeavy : machines_[Index(side)].loss;
  }
  pair::LossCounts counts(Side side) const { return machines_[Index(side)].counts.value_or(pair::LossCounts{}); }
  // For which it is blamed, or else of the last minutes.
  double RateOf(Side side) const;
  bool LosesMuch(Side side) const;    // whatever the mate does, which may be unable to probe
  bool MayLoseMuch(Side side) const;  // likewise, though it may have been one spell
  bool is_wary() const { return watch_.AwakeSince(both_lost_at_) < 30s; }  // Both machines have lately lost much.
  // It has been answered since a cut, but not yet often enough to tell the cut's end from luck.
  bool IsMending(Side side) const { return IsMending(machines_[Index(side)]); }

 private:
  struct Window {
    double rate() const { return probes > 0 ? lost / probes : 0; }
    Window AtWorst() const { return {probes + excused, lost + excused, widespread, spells + excused}; }

    double probes = 0, lost = 0, widespread = 0;
    double spells = 0;  // tenths of a second in which it has lost any
    double excused = 0;
  };
  struct Machine {
    std::array<Window, 16> windows;  // Each is twice as long as the one before.
    std::optional<pair::LossCounts> counts;
    AwakeTime spell_began_at = kLongAgoAwake;
    AwakeTime lost_in_hurry_at = kLongAgoAwake;
    bool may_hurry = true;
    uint32_t answers = 0;       // since its last loss
    uint32_t owed_answers = 0;  // in a row, since a cut
    bool is_cut_by_size = false;
    AwakeTime cut_at = kLongAgoAwake;
    AwakeTime tested_at = kLongAgoAwake;  // when it last had an outcome while it owed some
    AwakeTime missed_peer_answered_at = kLongAgoAwake;
    Loss loss = Loss::kNone;
    double blamed_for = 0;  // the rate
  };

  Duration PauseBetweenProbes() const;
  bool IsMending(const Machine& machine) const;
  static bool Hurries(const Machine& machine);
  void Judge(Machine& machine, const Machine& mate);
  bool both_lose() const;

  const pair::Watch& watch_;
  std::array<Machine, 2> machines_;
  AwakeTime stepped_at_ = kLongAgoAwake;
  AwakeTime probed_at_ = kLongAgoAwake;
  AwakeTime gentle_at_ = kLongAgoAwake;    // when the next probe would keep to the gentle rate
  AwakeTime answered_at_ = kLongAgoAwake;  // to either machine
  AwakeTime hinted_at_ = kLongAgoAwake;    // when either last lost a probe, or had a retransmission
  AwakeTime both_lost_at_ = kLongAgoAwake;
  double retransmissions_ = 0;  // in the traffic, over the shortest window
};

}  // namespace hitless::health
