#include "node/choke.h"

#include <algorithm>
#include <utility>

namespace hitless::node {

void Choke::Note(AwakeTime awake, const transport::Quality& link, bool holds_peers_back, bool gating) {
  constexpr Duration kPeriod = 200ms;
  constexpr double kLossOfAPolicer = 0.02;  // which has no queue

  if (state_ == State::kTooLong && !gating) state_ = State::kGivenUp;
  if (state_ == State::kGivenUp && gating) state_ = State::kBorne;
  best_capacity_ = std::max(best_capacity_, link.capacity);
  period_.was_full |= link.queue_stands || link.loss > kLossOfAPolicer;
  period_.held_peers_back |= holds_peers_back;
  if (awake < period_.began_at + kPeriod) return;

  const Period period = std::exchange(period_, {.began_at = awake, .carried_before = link.carried_at_limit});
  const bool is_one_connection =
      link.carried_at_limit >= period.carried_before && awake < period.began_at + 2 * kPeriod;
  if (!is_one_connection) return;
  const Duration length = awake - period.began_at;
  const double could_carry = best_capacity_ * std::chrono::duration<double>(length).count();
  const bool has_slowed = static_cast<double>(link.carried_at_limit - period.carried_before) < could_carry / 2;
  const bool is_choked = period.was_full && period.held_peers_back && has_slowed && is_borne();
  choked_for_ = std::max<Duration>(choked_for_ + (is_choked ? length : -length), 0s);
  if (choked_for_ < kLongestWait) return;
  state_ = gating ? State::kTooLong : State::kGivenUp;
  choked_for_ = 0s;
}

}  // namespace hitless::node
