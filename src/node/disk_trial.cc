#include "node/disk_trial.h"

#include <fmt/core.h>

namespace hitless::node {
namespace {

constexpr Duration kBetweenDiskTrials = 1s;
// Traffic would wait for a disk that is merely late. This leaves a takeover room within the promised stall.
constexpr Duration kLongestDiskTrial = 2s;
constexpr int kSlowTrialsToFail = 3;
// A WAL grows to twice what it describes, and its successor is written before it is removed.
constexpr size_t kDiskPerByteHeld = 3;

}  // namespace

void DiskTrial::Step(size_t held) {
  const bool writes_no_wal = context_.config.pair.single && !context_.config.pair.wal_always;
  if (writes_no_wal || trying_ || context_.watch.AwakeSince(tried_at_) < kBetweenDiskTrials) return;
  trying_ = true;
  tried_at_ = context_.watch.awake();
  context_.environment.TryDisk(kDiskPerByteHeld * held + context_.config.wal_slack);
}

void DiskTrial::OnTried(std::optional<std::string_view> failure) {
  trying_ = false;
  context_.disk_wait.OnSynced(context_.watch.awake(), context_.watch.AwakeSince(tried_at_));
  slow_trials_ = is_overdue() ? std::min(slow_trials_ + 1, kSlowTrialsToFail) : 0;
  if (!failure && slow_trials_ == kSlowTrialsToFail) failure = "its syncs take longer than wal.slow_ms";
  passed_ = !failure;
  if (passed_) passed_at_ = context_.watch.awake();
  if (std::exchange(failure_reported_, !passed_) || passed_) return;
  context_.environment.Write(Severity::kAlarm, "disk_unfit",
                             fmt::format("The disk could not take a WAL: {}.", *failure));
}

pair::Finding DiskTrial::finding() const {
  if (context_.config.pair.wal_optional) return {};
  const Duration lasts = kBetweenDiskTrials + std::max(kLongestDiskTrial, context_.config.pair.slow_wal);
  return {fails() ? pair::Result::kFailed : pair::Result::kPassed, context_.watch.AwakeSince(passed_at_), lasts};
}

bool DiskTrial::fails() const {
  if (context_.config.pair.wal_optional) return false;
  const Duration limit = std::max(kLongestDiskTrial, context_.config.pair.slow_wal);
  return !passed_ || (trying_ && context_.watch.AwakeSince(tried_at_) > limit);
}

}  // namespace hitless::node
