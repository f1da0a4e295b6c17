#include "pair/wal_duty.h"

#include <fmt/core.h>

#include "pair/backoff.h"

namespace hitless::pair {
namespace {

// Of slow_wal. A burst into a peer's small window takes dozens of round trips, and each of them waits for the disk.
constexpr int kLaggingFraction = 10;
// Of sound service. Otherwise a few hiccups in a year would make each later one cost the longest rest.
constexpr Duration kForgetsDiskAfter = 60s;
// Times slow_wal. A disk that is too slow for the load may well finish the snapshot before it is given up again.
constexpr int kTryLasts = 3;

}  // namespace

void WalDuty::Step(const Progress& progress, bool has_standby, bool mate_in_doubt) {
  if (named_id() != id_) OnVoided();
  // A try that hangs stops output for good if the arbiter fails or is reset meanwhile. So none is made while syncs are
  // known to be slow, if the arbiter is away already or one has failed before.
  const bool failed_again = has_standby && given_up_again();
  if (failed_again) failing_at_ = context_.watch.awake();
  if ((revoked_ || failed_again) && (progress.erasing_wal || progress.disk_is_slow))
    rests_until_ = std::max(rests_until_, context_.watch.awake() + Doubled(0s));
  // A WAL that was needed during a rest is named, so it goes on when a standby returns.
  if (Wanted(has_standby)) {
    rests_until_ = kLongAgoAwake;
    revoked_ = false;
  }
  begun_ |= always() && !given_up();
  const Disk before = std::exchange(disk_, Judge(progress.wal, has_standby));
  if (to_be_struck() && has_standby && !mate_in_doubt && context_.arbiter.lost()) {
    revoked_ = true;
    GiveUp();
  }
  if (disk_ != Disk::kAwaited || before == Disk::kAwaited) return;
  context_.log.Write(
      Severity::kAlarm, "wal_awaited",
      "The disk is full, failing or too slow, and there is no standby. Traffic waits for one or the other.");
}

bool WalDuty::given_up_again() const { return given_up() && rest_ > Doubled(0s); }

bool WalDuty::keeps_failing() const {
  if (context_.config.wal_optional) return false;
  return given_up_again() || context_.watch.awake() < failing_at_ + kTryLasts * context_.config.slow_wal;
}

void WalDuty::OnVoided() {
  id_ = named_id();
  next_id_ = context_.random.Next();
  begun_ = revoked_ = false;
  if (to_be_struck()) GiveUp();
}

void WalDuty::GiveUp() {
  disk_ = Disk::kGood;
  begun_ = false;
  if (context_.watch.AwakeSince(std::exchange(given_up_at_, context_.watch.awake())) > rest_ + kForgetsDiskAfter)
    rest_ = 0s;
  rest_ = Doubled(rest_);
  rests_until_ = context_.watch.awake() + rest_;
  context_.log.Write(Severity::kAlarm, "wal_given_up",
                     fmt::format("The disk is full, failing or too slow. Going on without the WAL for {:.0f} ms.",
                                 Milliseconds(rest_)));
}

WalDuty::Disk WalDuty::Judge(const std::optional<WalProgress>& wal, bool has_standby) {
  const Duration limit = context_.config.slow_wal;
  const bool current = wal && wal->durable.id == id_;
  const bool bad = current && (wal->failed || wal->delay > limit);
  const bool lags = lag_.Note(context_.watch.awake(), current && wal->delay > limit / kLaggingFraction, limit);
  if ((bad || (lags && has_standby)) && CanSpare(has_standby)) return Disk::kToBeStruck;
  return bad ? Disk::kAwaited : Disk::kGood;
}

std::optional<uint64_t> WalDuty::Wanted(bool has_standby) const {
  const bool needed = always() || begun_ || (!context_.config.single && !has_standby);
  const bool resting = CanSpare(has_standby) && given_up();
  if (!needed || resting) return std::nullopt;
  return named_id();
}

}  // namespace hitless::pair
