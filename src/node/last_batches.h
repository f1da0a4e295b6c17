#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"

namespace hitless::node {

// Where the last few milliseconds of the log begin. A primary that fails takes their output with it: that was still in
// its gate, or on its way to the kernel.
class LastBatches {
 public:
  // Before a batch is applied. Its output leaves within `output_lag`, if the primary lives.
  void Add(AwakeTime now, uint64_t touch_count, size_t bytes, Duration output_lag) {
    batches_.push_back({now, touch_count, bytes});
    bytes_ += bytes;
    for (; batches_.front().arrived_at < now - output_lag; batches_.pop_front()) bytes_ -= batches_.front().bytes;
  }

  // What sctp::TcbTable::touch_count was before them.
  uint64_t touch_count() const { return batches_.empty() ? 0 : batches_.front().touch_count; }
  // As they came in. A packet brings about three facts, with those of the send that matches it.
  double packets_per_second() const {
    constexpr double kTouchesPerPacket = 3;
    constexpr Duration kShortestSpan = 5ms;
    if (batches_.empty()) return 0;
    const Duration span = std::max<Duration>(batches_.back().arrived_at - batches_.front().arrived_at, kShortestSpan);
    return (batches_.back().touch_count - batches_.front().touch_count) / kTouchesPerPacket * 1000 / Milliseconds(span);
  }
  size_t bytes() const { return bytes_; }
  AwakeTime ended_at() const { return batches_.empty() ? kNeverAwake : batches_.back().arrived_at; }

 private:
  struct Batch {
    AwakeTime arrived_at;
    uint64_t touch_count;
    size_t bytes;
  };

  std::deque<Batch> batches_;
  size_t bytes_ = 0;
};

}  // namespace hitless::node
