#pragma once

#include <algorithm>

#include "host/system/clock.h"

namespace hitless::host {

// How long a source of input has gone without being read to its end.
class Arrears {
 public:
  // After each helping.
  void Note(bool read_to_end) { since_ = read_to_end ? kNever : std::min(since_, Now()); }
  Duration age(Instant now) const { return now - std::min(since_, now); }

 private:
  Instant since_ = kNever;
};

}  // namespace hitless::host
