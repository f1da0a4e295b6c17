#pragma once

#include <deque>
#include <functional>

#include "judge/capture/ring.h"

namespace hitless::judge {

// Several rings, read as one. Senders that shared a single ring would spend a tenth of their time on its lock.
//
// A frame is read only once no ring can still show an earlier one. Whatever a frame causes is stamped after that frame
// is in its ring. So a SACK always comes after the DATA that it answers, and two machines' packets come in the order
// in which they left.
class Rings {
 public:
  Rings(Vantage vantage, size_t mebibytes);

  // Hands over some frames. It waits a while if none is ready.
  void Read(const std::function<void(const Frame&)>& take);
  // All frames from before this time have been handed over.
  int64_t read_until_ns() const { return read_until_ns_; }
  uint32_t TakeDropCount();

 private:
  const Vantage vantage_;
  std::deque<Ring> rings_;
  std::vector<int64_t> next_ns_;  // for each ring: no later than its next frame
  int64_t read_until_ns_ = 0;
};

int64_t NowNs();

}  // namespace hitless::judge
