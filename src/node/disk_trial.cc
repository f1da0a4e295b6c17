#include "node/disk_trial.h"

#include <fmt/core.h>

#include "base/promise.h"
#include "log/disk_budget.h"
#include "log/wal.h"

namespace hitless::node {
namespace {

constexpr Duration kBetweenDiskTrials = 1s;
// Traffic would wait for a disk that is merely late. This leaves a takeover room within the promised stall.
constexpr Duration kLongestDiskTrial = 2s;
constexpr int kSlowTrialsToFail = 3;
// Of slow_wal. A burst into a peer's small window takes dozens of round trips, and each of them waits for the disk.
constexpr int kLaggingFraction = 10;
constexpr int kSyncsPerWrite = 2;  // It waits for the one that is under way, and then for its own.
// So a disk that freezes every few seconds does not pass in between, and a mended one does within 5 s.
constexpr Duration kLatenessCountsFor = 4850ms;

// Peers are taken to have timers like those that we use towards them, unless the operator has declared shorter ones.
// Half of their patience is left for the takeover, and for the timeout that follows it.
Duration WaitBorneBy(const sctp::PeerGroup& group) {
  Duration until_abort{}, rto = group.rto_min;
  for (int sends = 0; sends <= group.association_max_retransmissions && until_abort < kPromisedStall; ++sends)
    until_abort += std::exchange(rto, std::min(2 * rto, group.rto_max));
  const Duration borne = std::min<Duration>(until_abort, kPromisedStall) / 2;
  return group.peer_failover > 0s ? std::min(borne, group.peer_failover) : borne;
}

Duration LongestWait(const Config& config) {
  Duration wait = config.pair.slow_wal;
  for (const sctp::Listener& listener : config.sctp.listeners) wait = std::min(wait, WaitBorneBy(listener.group));
  for (const sctp::Dial& dial : config.sctp.dials) wait = std::min(wait, WaitBorneBy(dial.group));
  for (const sctp::Permit& permit : config.sctp.permits) wait = std::min(wait, WaitBorneBy(permit.group));
  return wait;
}

}  // namespace

void DiskTrial::Step(size_t held) {
  const bool writes_no_wal = config_.pair.single && !config_.pair.wal_always;
  if (writes_no_wal || trying_ || watch_.AwakeSince(tried_at_) < kBetweenDiskTrials) return;
  longest_wait_ = LongestWait(config_);
  trying_ = true;
  tried_at_ = watch_.awake();
  environment_.TryDisk(log::DiskBudget::RoomToHold(held, config_.wal_slack));
}

void DiskTrial::Watch(const Wal* wal) {
  const Duration limit = config_.pair.slow_wal;
  const bool lags = lag_.Note(watch_.awake(), wal && wal->delay() > kSyncsPerWrite * limit / kLaggingFraction, limit);
  writes_wal_ = wal != nullptr;
  wal_must_fill_ = wal && wal->must_fill_first();
  const bool is_bad = wal && wal->delay() > longest_wait_;
  const bool was_stopped = std::exchange(wal_is_stopped_, wal && wal->is_stopped());
  if (wal_is_stopped_ ? !was_stopped && !wal->has_failed() : lags || is_bad) OnLate(wal->delay());
  const Duration trial = trying_ ? watch_.AwakeSince(tried_at_) : 0s;
  if (!wal && trial > longest_wait_) OnLate(trial);
  if (wal ? !wal->keeps_up() : trial > limit) waivable_at_ = watch_.awake();
}

void DiskTrial::JudgeAsSync(Duration trial) {
  const bool lags = trial > config_.pair.slow_wal / kLaggingFraction;
  lagging_trials_ = lags ? std::min(lagging_trials_ + 1, kSlowTrialsToFail) : 0;
  if (lagging_trials_ == kSlowTrialsToFail) OnLate(trial);
}

void DiskTrial::OnLate(Duration wait) {
  if (!was_late()) {
    environment_.Write(
        Severity::kAlarm, "disk_late",
        fmt::format("A sync has taken {:.0f} ms. This disk could not carry the traffic alone.", Milliseconds(wait)));
  }
  late_at_ = watch_.awake();
}

bool DiskTrial::was_late() const { return watch_.awake() < late_at_ + kLatenessCountsFor; }

void DiskTrial::OnTried(std::optional<std::string_view> failure) {
  trying_ = false;
  if (!writes_wal_) JudgeAsSync(watch_.AwakeSince(tried_at_));
  slow_trials_ = is_overdue() ? std::min(slow_trials_ + 1, kSlowTrialsToFail) : 0;
  if (!failure && slow_trials_ == kSlowTrialsToFail) failure = "its syncs take longer than wal.slow_ms";
  passed_ = !failure;
  if (passed_) passed_at_ = watch_.awake();
  if (std::exchange(failure_reported_, !passed_) || passed_) return;
  environment_.Write(Severity::kAlarm, "disk_unfit", fmt::format("The disk could not take a WAL: {}.", *failure));
}

pair::Finding DiskTrial::finding() const {
  const bool would_be_awaited = was_late() && late_at_ > waivable_at_ + config_.pair.slow_wal;
  if (config_.pair.wal_optional && !would_be_awaited) return {};
  const Duration lasts = kBetweenDiskTrials + std::max(kLongestDiskTrial, config_.pair.slow_wal);
  const bool failed = fails() || was_late() || wal_is_stopped_ || wal_must_fill_;
  return {failed ? pair::Result::kFailed : pair::Result::kPassed, watch_.AwakeSince(passed_at_), lasts};
}

bool DiskTrial::fails() const {
  if (config_.pair.wal_optional) return false;
  const Duration limit = std::max(kLongestDiskTrial, config_.pair.slow_wal);
  return !passed_ || (trying_ && watch_.AwakeSince(tried_at_) > limit);
}

}  // namespace hitless::node
