#include "sidecar/succession.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace hitless::exec {
namespace {

// A program must have acted on its replays before it is given data. It has once it has read them, has been silent for
// so long, and has nothing left to run. One that never rests is given data after the longer time.
constexpr Duration kSilenceAfterReplays = 10ms, kLongestAfterReplays = 1s;
// A sidecar that drains takes a step each millisecond. What a step takes beyond the first is a stall, and up to the
// second of those are not counted in one restart.
constexpr Duration kLongestStep = 15ms, kMostDiscounted = 10s;
// A restart waits for so long a silence. Writes that come more often than that are no heartbeat.
constexpr Duration kSilence = 30ms, kLongestBetweenParts = 1s;

bool IsRunning(Observer& program) {
  const Activity activity = program.Look();
  return activity == Activity::kRunning || activity == Activity::kDying;
}

}  // namespace

void Replaying::OnReplayStep(bool has_replayed) {
  has_replayed_ |= has_replayed;
  deadline_ = kNever;
}

// Data waits for every replay that has begun, until that is done or has failed. But a program that has been offered all
// its links may serve one before it accepts the next. That time starts again with each step of a replay.
Replaying::Decision Replaying::Step(Instant now, const Facts& facts, Observer& program) {
  if (facts.is_caught_up && facts.are_all_offered) deadline_ = std::min(deadline_, now + claim_within_ / 2);
  if (facts.awaited != 0) return {now >= deadline_, deadline_};
  deadline_ = std::min(deadline_, now + kLongestAfterReplays);
  const bool is_silent = !facts.has_input && now >= facts.last_stir + kSilenceAfterReplays;
  return {!has_replayed_ || now >= deadline_ || (is_silent && !IsRunning(program)), now + 1ms};
}

void Draining::Count(Instant now, const Facts& facts) {
  const Duration step = now - std::exchange(last_step_, now);
  const Duration stall = facts.is_pair_stalled ? step : step - kLongestStep;
  const Duration discount = std::clamp<Duration>(stall, 0s, kMostDiscounted - discounted_);
  discounted_ += discount;
  spent_ += step - discount;
  silence_ = facts.last_stir > last_stir_ ? 0s : silence_ + step - discount;
  last_stir_ = std::max(last_stir_, facts.last_stir);
  since_part_ = facts.last_part > last_part_ ? std::max<Duration>(now - discount - facts.last_part, 0s)
                                             : since_part_ + step - discount;
  last_part_ = facts.last_part;
}

bool Draining::is_silent() const {
  return silence_ >= kSilence && since_part_ >= std::min(finish_within_ / 4, kLongestBetweenParts);
}

Draining::Stage Draining::Step(Instant now, const Facts& facts, Observer& program) {
  HITLESS_ASSERT(stage_ < Stage::kFinished);
  Count(now, facts);
  if (spent_ >= finish_within_ / 2) half_time_ = std::min(half_time_, now);
  // A sender that waits needs the reserve, which a backlog would use up. But a relay still needs its answers.
  if (stage_ == Stage::kBacklog && (is_late() || (facts.sender_waits && !facts.has_open_requests))) {
    silence_ = 0s;
    return stage_ = Stage::kWithheld;
  }
  const bool has_work = facts.sender_waits || facts.has_unfinished || (facts.has_input && stage_ == Stage::kBacklog);
  // A read may slip past the withholding of what is in its sockets, and only a rest shows that none has. One that needs
  // no receipt, such as a heartbeat, is given a moment for its answer.
  const bool has_stopped_reading = !facts.has_input && (facts.is_clear || now >= facts.last_read + kSilence);
  if (!has_work && facts.has_contract && has_stopped_reading) return stage_ = Stage::kFinished;
  if (!has_work && facts.is_clear && is_silent() && program.Look() == Activity::kAtRest)
    return stage_ = Stage::kFinished;
  if (stage_ == Stage::kLastCall && spent_ >= finish_within_ + kSilence) return stage_ = Stage::kOutOfTime;
  if (spent_ >= finish_within_ * 3 / 4) stage_ = Stage::kLastCall;
  return stage_;
}

bool Draining::IsStream(Instant now, size_t late_writes) const {
  return is_late() && late_writes * kSilence >= std::max(finish_within_ / 4, now - half_time_);
}

}  // namespace hitless::exec
