#include "node/disk_trial.h"

#include <fmt/core.h>

#include "node/wal.h"

namespace hitless::node {
namespace {

constexpr Duration kBetweenDiskTrials = 1s;
// Traffic would wait for a disk that is merely late. This leaves a takeover room within the promised stall.
constexpr Duration kLongestDiskTrial = 2s;
constexpr int kSlowTrialsToFail = 3;
// A WAL grows to twice what it describes, and its successor is written before it is removed.
constexpr size_t kDiskPerByteHeld = 3;
// Of slow_wal. A burst into a peer's small window takes dozens of round trips, and each of them waits for the disk.
constexpr int kLaggingFraction = 10;
constexpr int kSyncsPerWrite = 2;  // It waits for the one that is under way, and then for its own.
// So a disk that freezes every few seconds does not pass in between.
constexpr Duration kLatenessCountsFor = 6s;

}  // namespace

void DiskTrial::Step(size_t held) {
  const bool writes_no_wal = context_.config.pair.single && !context_.config.pair.wal_always;
  if (writes_no_wal || trying_ || context_.watch.AwakeSince(tried_at_) < kBetweenDiskTrials) return;
  trying_ = true;
  tried_at_ = context_.watch.awake();
  context_.environment.TryDisk(kDiskPerByteHeld * held + context_.config.wal_slack);
}

void DiskTrial::Watch(const Wal* wal) {
  const Duration limit = context_.config.pair.slow_wal;
  const bool lags =
      lag_.Note(context_.watch.awake(), wal && wal->delay() > kSyncsPerWrite * limit / kLaggingFraction, limit);
  const bool is_bad = wal && !wal->keeps_up();
  if (!lags && !is_bad) return;
  if (!was_late() && !wal->has_failed()) {
    context_.environment.Write(Severity::kAlarm, "disk_late",
                               fmt::format("A sync of the WAL has taken {:.0f} ms. This disk could not carry the "
                                           "traffic alone.",
                                           Milliseconds(wal->delay())));
  }
  late_at_ = context_.watch.awake();
}

bool DiskTrial::was_late() const { return context_.watch.awake() < late_at_ + kLatenessCountsFor; }

void DiskTrial::OnTried(std::optional<std::string_view> failure) {
  trying_ = false;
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
  const bool failed = fails() || was_late();
  return {failed ? pair::Result::kFailed : pair::Result::kPassed, context_.watch.AwakeSince(passed_at_), lasts};
}

bool DiskTrial::fails() const {
  if (context_.config.pair.wal_optional) return false;
  const Duration limit = std::max(kLongestDiskTrial, context_.config.pair.slow_wal);
  return !passed_ || (trying_ && context_.watch.AwakeSince(tried_at_) > limit);
}

}  // namespace hitless::node
