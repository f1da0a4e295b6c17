#pragma once

#include "formats.h"
#include "judge/evidence/bins.h"
#include "judge/messages/gaps.h"
#include "judge/messages/histogram.h"

namespace hitless::judge {

// How long the messages of one direction took, from due to delivered.
class Waits {
 public:
  struct Longest {
    Duration wait{0};
    peer::Entry message{};
    Time delivered{};
  };
  struct Bin {
    uint32_t delivered = 0;
    CoarseHistogram waits;     // Of the messages that fell due in it and waited behind no fault.
    Duration behind_fault{0};  // The longest of the others.
  };

  Waits(const Run& run, Direction direction);

  void Add(const peer::Entry& message, Time delivered);

  Histogram All() const;
  const std::vector<Histogram>& by_profile() const { return by_profile_; }
  const Histogram& behind_faults() const { return behind_faults_; }
  const Histogram& others() const { return others_; }
  const Histogram& beside_hot() const { return beside_hot_; }
  uint64_t delivered_under_load() const { return delivered_under_load_; }
  const Longest& longest() const { return longest_; }
  const Gaps::Gap& longest_gap() const { return gaps_.longest(); }
  const std::vector<Bin>& series() const { return series_; }
  // For each fault, the longest wait that ended after it struck and before a later one did.
  const std::vector<Duration>& after_fault() const { return after_fault_; }

 private:
  const Run& run_;
  Bins bins_;
  std::vector<Time> releases_;  // The ends of the faults that block this direction, in order.
  std::vector<Histogram> by_profile_;
  Histogram behind_faults_;
  Histogram others_;
  Histogram beside_hot_;  // Of every association but the hot one, if there is one.
  uint64_t delivered_under_load_ = 0;
  Longest longest_;
  Gaps gaps_;
  std::vector<Bin> series_;
  std::vector<Duration> after_fault_;
};

}  // namespace hitless::judge
