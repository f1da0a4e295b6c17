#include "pair/wal_duty.h"

#include <fmt/core.h>

#include "pair/backoff.h"

namespace hitless::pair {
namespace {

// Of slow_wal. A burst into a peer's small window takes dozens of round trips, and each of them waits for the disk.
constexpr int kLaggingFraction = 10;
// Of sound service. Otherwise a few hiccups in a year would make each later one cost the longest rest.
constexpr Duration kForgetsDiskAfter = 60s;

}  // namespace

void WalDuty::Step(const std::optional<WalProgress>& wal, bool has_standby, bool mate_in_doubt) {
  if (named_id() != id_) OnVoided();
  if (revoked() && (!has_standby || !CanSpare(has_standby))) revocation_ = Revocation::kWithNextWal;
  // A WAL that was needed during a rest is named, so it goes on when a standby returns.
  if (Wanted(has_standby)) rests_until_ = kLongAgoAwake;
  begun_ |= always() && !given_up();
  const Disk before = std::exchange(disk_, Judge(wal, has_standby));
  // A slow disk would hold up the erasure as long as the write, and one hiccup would cost the WAL for the whole outage.
  if (to_be_struck() && wal->failed && has_standby && !mate_in_doubt && context_.arbiter.lost()) Revoke();
  if (disk_ != Disk::kAwaited || before == Disk::kAwaited) return;
  context_.log.Write(
      Severity::kAlarm, "wal_awaited",
      "The disk is full, failing or too slow, and there is no standby. Traffic waits for one or the other.");
}

void WalDuty::Revoke() {
  revocation_ = Revocation::kWithoutWal;
  disk_ = Disk::kGood;
  context_.log.Write(Severity::kAlarm, "wal_given_up",
                     "The disk is full or failing. Erasing the WAL, to go on until the arbiter is back.");
}

void WalDuty::OnVoided() {
  revocation_ = Revocation::kNone;
  id_ = named_id();
  begun_ = false;
  next_id_ = context_.random.Next();
  if (disk_ != Disk::kToBeStruck) return;
  if (context_.watch.AwakeSince(std::exchange(struck_at_, context_.watch.awake())) > rest_ + kForgetsDiskAfter)
    rest_ = 0s;
  rest_ = Doubled(rest_);
  rests_until_ = context_.watch.awake() + rest_;
  context_.log.Write(Severity::kAlarm, "wal_given_up",
                     fmt::format("The disk is full, failing or too slow. Going on without the WAL for {:.0f} ms.",
                                 Milliseconds(rest_)));
}

WalDuty::Disk WalDuty::Judge(const std::optional<WalProgress>& wal, bool has_standby) {
  const Duration limit = context_.config.slow_wal;
  const bool current = wal && wal->durable.id == (revoked() ? next_id_ : id_);
  const bool bad = current && (wal->failed || wal->delay > limit);
  const bool lags = lag_.Note(context_.watch.awake(), current && wal->delay > limit / kLaggingFraction, limit);
  if ((bad || (lags && has_standby)) && CanSpare(has_standby) && !revoked()) return Disk::kToBeStruck;
  return bad ? Disk::kAwaited : Disk::kGood;
}

std::optional<uint64_t> WalDuty::Wanted(bool has_standby) const {
  if (revoked()) return revocation_ == Revocation::kWithNextWal ? std::optional(next_id_) : std::nullopt;
  const bool needed = always() || begun_ || (!context_.config.single && !has_standby);
  const bool resting = CanSpare(has_standby) && given_up();
  if (!needed || resting) return std::nullopt;
  return named_id();
}

}  // namespace hitless::pair
