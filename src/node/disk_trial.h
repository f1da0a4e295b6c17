#pragma once

#include "node/config.h"
#include "node/environment.h"
#include "pair/lag.h"
#include "pair/watch.h"

namespace hitless::log {
class Wal;
}

namespace hitless::node {

// Whether this machine's disk could carry the log alone, as it must when the other machine fails.
//
// It is judged by the WAL's own syncs. Every SACK of a lone primary waits for one, so none may take as long as
// wal.slow_ms, or longer than the peers' timers bear, and they may not all take a tenth of wal.slow_ms. A small write
// once a second shows that there is room. Where no WAL is written, it is judged in place of the WAL's syncs.
//
// With wal.optional a primary goes on without a disk that fails or exceeds wal.slow_ms. It still waits for one that is
// less slow, so only such a disk is a flaw.
class DiskTrial {
 public:
  DiskTrial(const Config& config, const pair::Watch& watch, Environment& environment)
      : config_(config), watch_(watch), environment_(environment) {}

  // `held`: the bytes of messages that a WAL would have to describe.
  void Step(size_t held);
  void Watch(const Wal* wal);
  // With the reason, if it has failed.
  void OnTried(std::optional<std::string_view> failure);
  void OnWalFailed() { passed_ = false; }

  pair::Finding finding() const;
  bool fails() const;

 private:
  void JudgeAsSync(Duration trial);
  void OnLate(Duration wait);
  bool was_late() const;
  bool is_overdue() const { return watch_.AwakeSince(tried_at_) > config_.pair.slow_wal; }

  const Config& config_;
  const pair::Watch& watch_;
  Environment& environment_;
  pair::Lag lag_{watch_.awake()};
  AwakeTime late_at_ = kLongAgoAwake;  // when the WAL was last seen too slow, or stopped
  AwakeTime waivable_at_ = kLongAgoAwake;
  Duration longest_wait_ = config_.pair.slow_wal;
  bool writes_wal_ = false;
  bool wal_must_fill_ = false;
  bool wal_is_stopped_ = false;
  bool trying_ = false;
  bool passed_ = false;
  int slow_trials_ = 0;     // in a row
  int lagging_trials_ = 0;  // likewise
  bool failure_reported_ = false;
  AwakeTime tried_at_ = kLongAgoAwake;
  AwakeTime passed_at_ = kLongAgoAwake;
};

}  // namespace hitless::node
