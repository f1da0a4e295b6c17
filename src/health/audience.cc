#include "health/audience.h"

#include <utility>

namespace hitless::health {
namespace {

constexpr Duration kLongestAbsence = 250ms;  // TCP takes 200 ms to make good a lost segment.
constexpr Duration kVisitIsForgottenAfter = 1min;

}  // namespace

void Audience::Step(const pair::ApplicationSet& ours, const std::optional<pair::ApplicationSet>& mates) {
  const AwakeTime now = watch_.awake();
  const AwakeTime before = std::exchange(stepped_at_, now);
  if (mates && *mates != mates_) {
    for (size_t bit = 0; bit < mates_.size(); ++bit) {
      if ((*mates)[bit] && !mates_[bit]) timers_[bit].mate_gained_at = now;
    }
    mates_ = *mates;
  }
  const pair::ApplicationSet were_absent = std::exchange(absent_, mates ? *mates & ~ours : pair::ApplicationSet());
  missed_ = std::exchange(is_distrusted_, false) ? absent_ : missed_ & absent_;
  for (auto& [bit, timers] : timers_) {
    if (ours[bit]) timers.connecting_for = 0s;
    if (!absent_[bit]) continue;
    const bool is_new = now < timers.mate_gained_at + kTimeToConnect;
    if (!were_absent[bit]) {
      if (now >= timers.absent_since + kVisitIsForgottenAfter) timers.connecting_for = 0s;
      timers.absent_since = now;
    } else if (is_new) {
      timers.connecting_for += now - before;
    }
    const bool may_be_connecting = is_new && timers.connecting_for < kTimeToConnect;
    if (!may_be_connecting && now >= timers.absent_since + kLongestAbsence) missed_.set(bit);
  }
}

}  // namespace hitless::health
