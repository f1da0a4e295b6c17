#pragma once

#include "node/context.h"

namespace hitless::node {

// Whether this machine's disk would take a WAL. Whichever machine survives needs one at once, and serves nobody
// without it, but a protected pair may not have written to either disk for months.
class DiskTrial {
 public:
  explicit DiskTrial(Context& context) : context_(context) {}

  // `held`: the bytes of messages that a WAL would have to describe.
  void Step(size_t held);
  // With the reason, if it has failed.
  void OnTried(std::optional<std::string_view> failure);
  void OnWalFailed() { passed_ = false; }

  pair::Finding finding() const;
  bool fails() const;
  bool is_slow() const { return slow_trials_ > 0 || (trying_ && is_overdue()); }

 private:
  bool is_overdue() const { return context_.watch.AwakeSince(tried_at_) > context_.config.pair.slow_wal; }

  Context& context_;
  bool trying_ = false;
  bool passed_ = false;
  int slow_trials_ = 0;  // in a row
  bool failure_reported_ = false;
  AwakeTime tried_at_ = kLongAgoAwake;
  AwakeTime passed_at_ = kLongAgoAwake;
};

}  // namespace hitless::node
