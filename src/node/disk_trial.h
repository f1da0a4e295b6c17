#pragma once

#include "node/context.h"
#include "pair/lag.h"

namespace hitless::node {

class Wal;

// Whether this machine's disk could carry the log alone, as it must when the other machine fails.
//
// It is judged by the WAL's own syncs. Every SACK of a lone primary waits for one, so none may take as long as
// wal.slow_ms, which is short of the silence that peers bear, and they may not all take a tenth of that. A small write
// once a second shows that there is room, and covers a WAL that is idle or is not written.
class DiskTrial {
 public:
  explicit DiskTrial(Context& context) : context_(context) {}

  // `held`: the bytes of messages that a WAL would have to describe.
  void Step(size_t held);
  void Watch(const Wal* wal);
  // With the reason, if it has failed.
  void OnTried(std::optional<std::string_view> failure);
  void OnWalFailed() { passed_ = false; }

  pair::Finding finding() const;
  bool fails() const;

 private:
  bool was_late() const;
  bool is_overdue() const { return context_.watch.AwakeSince(tried_at_) > context_.config.pair.slow_wal; }

  Context& context_;
  pair::Lag lag_{context_.watch.awake()};
  AwakeTime late_at_ = kLongAgoAwake;  // when the WAL was last seen too slow, or stopped
  bool trying_ = false;
  bool passed_ = false;
  int slow_trials_ = 0;  // in a row
  bool failure_reported_ = false;
  AwakeTime tried_at_ = kLongAgoAwake;
  AwakeTime passed_at_ = kLongAgoAwake;
};

}  // namespace hitless::node
