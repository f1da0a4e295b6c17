#include "sidecar/cadence.h"

#include <algorithm>

#include "base/assert.h"

namespace hitless::exec {
namespace {

constexpr Duration kFeedFor = 500us;
// Output and input wait so long for a thread that sleeps in the middle of a message, and so long for one that runs.
constexpr Duration kForSleepers = 2ms, kForRunners = 100ms;
// Only clean steps make a batch large. It takes longer, above all on a busy machine, and has more to put in doubt.
constexpr Duration kForEachOfBatch = 400us;
// A program that has not rested is fed without pause for the first time, and then held for at most the second.
constexpr Duration kRestlessFor = 100ms, kRetryFor = 5ms;
constexpr size_t kRestlessBatch = 256;
constexpr Duration kLongestQuickStep = 20ms;  // The batch grows no further, since peers wait for the whole of it.
// The longer the program has been quiet without resting, the more seldom it is looked at.
constexpr Duration kQuickestLook = 20us, kSlowestLook = 50ms;
constexpr Duration kToBeginReading = 200us;

}  // namespace

void Cadence::OnStir(Instant now) {
  stirred_ = now;
  next_look_ = std::min(next_look_, now + kQuickestLook);
  rest_seen_ = false;
}

void Cadence::OnRead(Instant now) {
  Open(now);
  OnStir(now);
  if (rests_between_effects_ && state_ == State::kHolding) entered_ = now;
}

void Cadence::OnFed(Instant now, size_t messages, bool more_waits) {
  OnRead(now);
  fed_ += messages;
  was_limited_ |= more_waits && fed_ >= batch_;
}

void Cadence::OnWait(size_t waiters) {
  if (state_ == State::kClear) return;
  ++waits_;
  most_waiters_ = std::max(most_waiters_, waiters);
}

void Cadence::Hold(Instant now) {
  if (state_ == State::kFeeding) Enter(State::kHolding, now);
}

void Cadence::Open(Instant now) {
  if (state_ != State::kClear) return;
  Enter(State::kFeeding, now);
  opened_ = now;
  next_look_ = now + kQuickestLook;
}

void Cadence::Enter(State state, Instant now) {
  state_ = state;
  entered_ = now;
  was_restless_ |= state == State::kRestless;
}

size_t Cadence::Allowance(Instant now) const {
  if (rest_seen_) return 0;
  switch (state_) {
    case State::kClear:
      return batch_;
    case State::kFeeding:
      return now < entered_ + kFeedFor ? batch_ - std::min(fed_, batch_) : 0;
    case State::kHolding:
      return 0;
    case State::kRestless:
      return rests_between_effects_ && waits_ != 0 ? batch_ : std::max(batch_, kRestlessBatch);
  }
  return 0;
}

Duration Cadence::PatienceWithRunners() const {
  const bool is_clean = !was_doubtful_ && !follows_waits_;
  return kForRunners + kForEachOfBatch * static_cast<int64_t>(is_clean ? batch_ - smallest_batch() : 0);
}

bool Cadence::IsOutOfPatience(Instant now, Activity activity) const {
  const Duration patience = activity == Activity::kRunning ? PatienceWithRunners() : kForRunners;
  if (now >= entered_ + (was_restless_ ? kRetryFor : patience)) return true;
  const bool could_take_input = activity == Activity::kSomeAtWork || activity == Activity::kAtRest;
  return now >= stirred_ + kForSleepers && (could_take_input || was_restless_);
}

Cadence::Decision Cadence::Decide(Instant now, const Pending& pending, Observer& program) {
  const bool is_overdue = now >= pending.deadline;
  // Without reads there is nothing to doubt, and nothing for output to wait for.
  if (state_ == State::kClear)
    return {pending.has_output || is_overdue ? Commit::kClean : Commit::kNone, pending.deadline};
  if (rest_seen_ && pending.may_rest) return {Commit::kClean};
  rest_seen_ = false;
  output_since_ = pending.has_output ? std::min(output_since_, now) : kNever;
  if (state_ == State::kFeeding && Allowance(now) == 0) Enter(State::kHolding, now);
  if (state_ == State::kRestless && now >= entered_ + kRestlessFor) Enter(State::kHolding, now);
  const bool commits = is_overdue || (pending.has_output && (was_restless_ || pending.awaits_pair));
  if (commits || pending.awaits_pair) {
    if (pending.is_pair_stalled && state_ == State::kHolding) entered_ = now;  // More input would only wait too.
    // No look is made while output cannot wait. A thread may go on so for ever, and must not starve the readers.
    const bool has_finished_batch = (!rests_between_effects_ || was_restless_) && now >= entered_ + kForSleepers &&
                                    !pending.has_unread && !program.HasThreadAtWork();
    if (state_ == State::kHolding && (has_finished_batch || IsOutOfPatience(now, Activity::kRunning))) {
      Enter(State::kRestless, now);
    }
    if (pending.awaits_pair) stirred_ = now;
    if (commits) return {Commit::kDoubtful, now + kQuickestLook};
    return {Commit::kNone, std::min(pending.deadline, is_restless() ? kNever : now + kForSleepers)};
  }
  if (now < next_look_) return {Commit::kNone, std::min(next_look_, pending.deadline)};

  // A look is dear, so it is saved while the answer is plain or would change nothing.
  const Duration quiet = now - stirred_;
  const bool is_early = quiet < kForSleepers;
  const bool is_busy = (pending.has_unread && quiet < kToBeginReading) ||
                       ((is_early || was_restless_) && (!pending.may_rest || program.HasThreadAtWork())) ||
                       (is_early && program.HasJustRun());
  const Activity activity = is_busy ? Activity::kRunning : program.Look();
  if (activity == Activity::kAtRest && pending.may_rest) {
    rest_seen_ = true;
    return {Commit::kNone, now};
  }
  const Duration slowest = state_ == State::kRestless ? kSlowestLook : kForSleepers / 2;
  next_look_ = now + std::clamp<Duration>(quiet / 4, kQuickestLook, slowest);
  const Instant due = std::min(next_look_, pending.deadline);
  if (activity == Activity::kDying) return {Commit::kNone, due};  // What it has done may yet be undone.

  if (state_ == State::kHolding && IsOutOfPatience(now, activity)) Enter(State::kRestless, now);
  const bool sleeps = activity != Activity::kRunning && !is_early;
  const bool releases = pending.has_output && (sleeps || was_restless_ || now >= output_since_ + PatienceWithRunners());
  return {releases ? Commit::kDoubtful : Commit::kNone, due};
}

size_t Cadence::NextBatch() const {
  const size_t waits_allowed = smallest_batch() * most_waiters_;
  const bool was_cheap = !was_doubtful_ || waits_ < waits_allowed || (waits_ != 0 && waits_ == most_waiters_);
  const bool grows = was_limited_ && was_cheap && stirred_ < opened_ + kLongestQuickStep;
  const size_t wanted = grows ? batch_ * 2 : was_doubtful_ ? batch_ / 2 : batch_;
  return std::clamp(std::max(wanted, waits_allowed), smallest_batch(), kLargestBatch);
}

void Cadence::OnCommitted(Commit commit) {
  HITLESS_ASSERT(commit != Commit::kNone);
  output_since_ = kNever;
  if (commit == Commit::kDoubtful) {
    was_doubtful_ = state_ != State::kClear;
    rest_seen_ = false;
    return;
  }
  if (state_ == State::kClear) return;
  HITLESS_ASSERT(rest_seen_);
  batch_ = NextBatch();
  follows_waits_ = waits_ != 0;
  state_ = State::kClear;
  opened_ = kNever;
  fed_ = waits_ = most_waiters_ = 0;
  rest_seen_ = was_limited_ = was_doubtful_ = was_restless_ = false;
}

}  // namespace hitless::exec
