#include "health/giving_way.h"

#include <utility>

namespace hitless::health {
namespace {

constexpr Duration kFirstPauseForApplication = 1min;
constexpr Duration kFirstPauseForSomePeers = 10min;
// Longer than it takes to blame the new primary for a cause that has only followed the role.
constexpr Duration kRepairCountsAfter = 1s;

}  // namespace

bool GivingWay::IsDue(const Verdict& verdict, bool adopts, const pair::ApplicationSet& heard,
                      const pair::ApplicationSet& missed, bool misses_network) {
  const auto calls_for_it = [&](Check check) {
    return verdict.Fails(verdict.primary(), check) && RulesOf(check).lack > verdict.LackOf(verdict.standby());
  };
  if (calls_for_it(Check::kPeers) || calls_for_it(Check::kLoss)) return true;
  bool is_due = adopts && calls_for_it(Check::kSomePeers) && (misses_network || Ask(kSomePeers));
  if (!calls_for_it(Check::kApplication)) return is_due;
  if (heard.none()) return true;
  for (size_t bit = 0; bit < missed.size(); ++bit) is_due |= missed[bit] && Ask(bit);
  return is_due;
}

bool GivingWay::Ask(size_t cause) {
  Pause& pause = pauses_[cause];
  if (watch_.awake() < pause.until) return false;
  pause.is_asked_for = true;
  return true;
}

void GivingWay::OnGaveWay() {
  for (auto& [cause, pause] : pauses_) {
    if (!std::exchange(pause.is_asked_for, false)) continue;
    pause.length =
        std::max(2 * pause.length, cause == kSomePeers ? kFirstPauseForSomePeers : kFirstPauseForApplication);
    pause.until = watch_.awake() + pause.length;
    pause.unrepaired_at = watch_.awake();
  }
}

void GivingWay::NoteRepairs(const Verdict& verdict, const pair::ApplicationSet& heard_by_standby_alone,
                            bool primary_does_better) {
  const bool reaches_peers =
      verdict.ReachesAllPeers(verdict.primary()) && (primary_does_better || verdict.ReachesAllPeers(verdict.standby()));
  for (auto& [cause, pause] : pauses_) {
    const bool is_gone = cause == kSomePeers ? reaches_peers : !heard_by_standby_alone[cause];
    if (!is_gone || !verdict.in_sync()) pause.unrepaired_at = watch_.awake();
    if (watch_.AwakeSince(pause.unrepaired_at) <= kRepairCountsAfter) continue;
    pause.until = kLongAgoAwake;
    pause.length = 0s;
  }
}

}  // namespace hitless::health
