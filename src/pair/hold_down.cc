#include "pair/hold_down.h"

namespace hitless::pair {
namespace {

constexpr Duration kFirstWait = 2s;
constexpr Duration kLongestWait = 60s;
constexpr int kWaitPerTrial = 3;
constexpr Duration kLongestTrial = 6s;  // A hook may take 5 s to move the address.
// A standby that has lost the whole segment is another matter, and says so within these.
constexpr Duration kCutOffFor = 300ms;
constexpr Duration kOffSegmentFor = 100ms;

}  // namespace

void HoldDown::Begin(bool mate_gave_way) {
  wait_ = kFirstWait;
  reached_at_ = on_segment_at_ = watch_.awake();
  Enter(mate_gave_way ? State::kWithheld : State::kUnproven);
}

void HoldDown::Step(const Stance& mate, bool needs_mate) {
  const Fitness& fitness = mate.fitness;
  if (mate.hears_segment && mate.role == Role::kStandby) on_segment_at_ = watch_.awake();
  if (fitness.reach != Reach::kCutOff) reached_at_ = watch_.awake();
  if (watch_.AwakeSince(on_segment_at_) >= kOffSegmentFor) return Enter(State::kUnproven);

  const bool misses_peers =
      fitness.coverage.misses_peers || fitness.coverage.half_works || watch_.AwakeSince(reached_at_) >= kCutOffFor;
  const Duration in_state = watch_.AwakeSince(entered_at_);
  if (fitness.reach == Reach::kAnswered && !misses_peers) {
    wait_ = kFirstWait;
    Enter(State::kLent);
  } else if (state_ == State::kWithheld) {
    if (needs_mate || in_state >= wait_) Enter(State::kOnTrial);
  } else if (state_ == State::kUnproven) {
    if (fitness.reach == Reach::kAnswered) Enter(State::kLent);
  } else if (misses_peers && !needs_mate && state_ == State::kLent) {
    Enter(State::kWithheld);
  } else if (misses_peers && !needs_mate && in_state >= std::min(wait_ / kWaitPerTrial, kLongestTrial)) {
    wait_ = std::min(2 * wait_, kLongestWait);
    Enter(State::kWithheld);
  }
}

void HoldDown::Enter(State state) {
  state_ = state;
  entered_at_ = watch_.awake();
}

}  // namespace hitless::pair
