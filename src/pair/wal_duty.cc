#include "pair/wal_duty.h"

#include <fmt/core.h>

#include "pair/backoff.h"

namespace hitless::pair {
namespace {

// Of sound service. Otherwise a few hiccups in a year would make each later one cost the longest rest.
constexpr Duration kForgetsDiskAfter = 60s;

}  // namespace

void WalDuty::Step(const std::optional<WalProgress>& wal, bool has_standby) {
  if (std::exchange(id_, named().id) != id_) {
    next_id_ = context_.random.Next();
    begun_ = false;
  }
  begun_ |= always();
  const Disks before = std::exchange(disks_, Judge(wal, has_standby));
  if (disks_ == before) return;
  if (disks_ == Disks::kWaived) OnWaived();
  if (disks_ == Disks::kAwaited) {
    context_.log.Write(Severity::kAlarm, "wal_awaited",
                       "No disk takes the log: each is full, failing, too slow or away. Traffic waits for one.");
  }
}

WalDuty::Disks WalDuty::Judge(const std::optional<WalProgress>& wal, bool has_standby) const {
  if (!wal) return Disks::kWorking;
  const Config& config = context_.config;
  const bool may_waive =
      config.wal_optional && !config.single && !indispensable_ && !(has_standby && mate_relies_on_it());
  if (waived() && may_waive) {
    return wal->is_sound && context_.watch.AwakeSince(waived_at_) >= rest_ ? Disks::kWorking : Disks::kWaived;
  }
  const bool stalls = wal->failed || wal->delay > config.slow_wal;
  if (!stalls) return Disks::kWorking;
  if (!may_waive) return Disks::kAwaited;
  // A swap that is unsettled may be one that lowers the mark.
  return named().is_waived() && !context_.arbiter.unsettled() ? Disks::kWaived : Disks::kToBeWaived;
}

void WalDuty::OnWaived() {
  if (context_.watch.AwakeSince(std::exchange(waived_at_, context_.watch.awake())) > rest_ + kForgetsDiskAfter)
    rest_ = 0s;
  rest_ = Doubled(rest_);
  context_.log.Write(Severity::kAlarm, "wal_given_up",
                     fmt::format("No disk takes the log. Going on without one for at least {:.0f} ms, as "
                                 "wal.optional allows.",
                                 Milliseconds(rest_)));
}

uint64_t WalDuty::Mark(const std::optional<WalProgress>& wal) const {
  if (!wal) return named().position;
  if (!named().is_waived()) return std::max(named().position, wal->position);
  return !asks_for_waiver() && wal->has_all_revealed ? wal->position : WalMark::kWaived;
}

std::optional<uint64_t> WalDuty::Wanted(bool has_standby) const {
  const bool needed = always() || begun_ || (!context_.config.single && !has_standby);
  return needed ? std::optional(named().id) : std::nullopt;
}

}  // namespace hitless::pair
