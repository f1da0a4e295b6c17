#pragma once

#include <deque>

#include "base/time.h"

namespace hitless::exec {

// The seconds of one run whose copies the pair keeps. The oldest go once they have had their time, and the later ones
// have enough bytes. Nothing about the program itself has a say.
class Ring {
 public:
  struct Copies {
    uint64_t bytes = 0;
    uint64_t without_receipt = 0;
  };

  void OnCopied(uint32_t second, Copies copies);
  // `awake` is the clock by which the seconds are counted. Returns how many reads without a receipt have left.
  uint64_t Release(Duration awake, Duration keep_for, uint64_t keep_bytes);

  uint32_t released_before() const { return released_before_; }
  bool empty() const { return seconds_.empty(); }

 private:
  struct Second {
    uint32_t number = 0;
    Copies copies;
  };

  std::deque<Second> seconds_;
  uint64_t bytes_ = 0;
  uint32_t released_before_ = 0;
};

}  // namespace hitless::exec
