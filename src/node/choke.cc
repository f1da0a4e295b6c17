#include "node/choke.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace hitless::node {

// A queue that the sound link would have worked off at once may be no more than one batch of ours.
bool Choke::IsFull(const transport::Quality& link) const {
  constexpr double kLossOfAPolicer = 0.02;  // which has no queue
  constexpr double kLeastQueue = 32 * kKiB;
  const std::chrono::duration<double> wait = link.round_trip - link.least_round_trip;
  return (wait > 1ms && wait.count() * best_capacity_ > kLeastQueue) || link.loss > kLossOfAPolicer;
}

void Choke::Note(AwakeTime awake, const transport::Quality& link, bool holds_peers_back, bool gating) {
  constexpr Duration kPeriod = 200ms;

  if (state_ == State::kTooLong && !gating) state_ = State::kGivenUp;
  if (state_ == State::kGivenUp && gating) state_ = State::kBorne;
  best_capacity_ = std::max(best_capacity_, link.first_capacity);
  const AwakeTime before = std::exchange(noted_at_, awake);
  if (IsFull(link) && awake < before + kPeriod) period_.full_for += awake - before;
  period_.held_peers_back |= holds_peers_back;
  if (awake < period_.began_at + kPeriod) return;

  const Period period = std::exchange(period_, {.began_at = awake, .carried_before = link.carried_at_limit});
  const bool is_one_connection =
      link.carried_at_limit >= period.carried_before && awake < period.began_at + 2 * kPeriod;
  if (!is_one_connection) return;
  const Duration length = awake - period.began_at;
  rate_ = static_cast<double>(link.carried_at_limit - period.carried_before) /
          std::chrono::duration<double>(length).count();
  const bool has_slowed = rate_ < best_capacity_ / 2;
  const bool is_choked = period.full_for > length * 3 / 4 && period.held_peers_back && has_slowed && is_borne();
  choked_for_ = std::max<Duration>(choked_for_ + (is_choked ? length : -length), 0s);
  if (choked_for_ < kLongestWait) return;
  state_ = gating ? State::kTooLong : State::kGivenUp;
  choked_for_ = 0s;
}

std::string Choke::Describe() const {
  constexpr double kMegabit = 1e6 / 8;
  return fmt::format("The link carries {:.0f} Mbit/s where it had {:.0f}, and the peers can wait no longer.",
                     rate_ / kMegabit, best_capacity_ / kMegabit);
}

}  // namespace hitless::node
