#pragma once

#include "host/loop/event_loop.h"
#include "host/loop/pool.h"
#include "host/streams/stream.h"

namespace hitless::host {

// A busy stream's carrier and cipher, while the pool has them. Its bytes then flow at the network's pace, and cost the
// loop one copy.
class Loan {
 public:
  // It rings `bell` when the stream has news for its owner. It reads only so often, unless it has left input. The
  // references must outlive it.
  Loan(Pool& pool, Duration patience, Stream& stream, Watch& bell, Duration between_reads = {});

  Pool::Job& job() { return job_; }
  const Pool::Job& job() const { return job_; }

 private:
  Instant Step();

  Stream& stream_;
  Watch& bell_;
  const Duration between_reads_;
  Instant read_due_ = kLongAgo;
  Instant busy_at_ = Now();
  Pool::Job job_;
};

}  // namespace hitless::host
