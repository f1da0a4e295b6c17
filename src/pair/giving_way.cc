#include "pair/giving_way.h"

namespace hitless::pair {
namespace {

constexpr Duration kFirstPauseForApplication = 1min;
constexpr Duration kFirstPauseForSomePeers = 10min;

}  // namespace

bool GivingWay::IsDue(const Verdict& verdict, bool adopts, ApplicationSet heard, ApplicationSet missed) {
  const auto calls_for_it = [&](Check check) {
    return verdict.Fails(verdict.primary(), check) && RulesOf(check).lack > verdict.LackOf(verdict.standby());
  };
  if (calls_for_it(Check::kPeers) || calls_for_it(Check::kLoss)) return true;
  if (calls_for_it(Check::kApplication) && heard == 0) return true;

  Causes causes = calls_for_it(Check::kApplication) ? missed : 0;
  causes[kSomePeers] = adopts && calls_for_it(Check::kSomePeers);
  for (size_t cause = 0; causes.any() && cause < kCauses; ++cause) {
    if (watch_.awake() < pauses_[cause].until) causes.reset(cause);
  }
  asked_for_ |= causes;
  return causes.any();
}

void GivingWay::OnGaveWay() {
  for (size_t cause = 0; cause < kCauses; ++cause) {
    if (!asked_for_[cause]) continue;
    Pause& pause = pauses_[cause];
    pause.length =
        std::max(2 * pause.length, cause == kSomePeers ? kFirstPauseForSomePeers : kFirstPauseForApplication);
    pause.until = watch_.awake() + pause.length;
  }
  asked_for_.reset();
}

}  // namespace hitless::pair
