#pragma once

#include "judge/evidence/run.h"

namespace hitless::judge {

// The longest that an association with messages waiting delivered none. A backlog may take long, but it must move.
class Gaps {
 public:
  struct Gap {
    uint32_t association = 0;
    Time begin{};
    Duration length{0};
  };

  // Time during one of the `blocking` faults, which are in the order of their beginnings, is not counted.
  Gaps(size_t associations, std::vector<const Fault*> blocking);

  // Each association's messages must come in the order in which they were delivered.
  void Add(uint32_t association, Time due, Time delivered);

  const Gap& longest() const { return longest_; }

 private:
  struct Silence {
    Time begin;
    Time end;
  };
  struct History {
    Time last_delivery{};
    // Only a later message can show that something was waiting during these. None is shorter than `longest_` was.
    std::vector<Silence> silences;
  };

  void Count(uint32_t association, Silence silence);

  std::vector<History> histories_;
  std::vector<const Fault*> blocking_;
  Gap longest_;
};

}  // namespace hitless::judge
