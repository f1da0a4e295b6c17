#include "pair/arbiter_move.h"

namespace hitless::pair {

void ArbiterMove::Recall(uint64_t store, bool elsewhere) {
  recalled_ = store;
  if (elsewhere) former_ = store;
}

// A former arbiter that is gone protects nobody, and may be the reason for the move.
bool ArbiterMove::PollSwitch() {
  if (!offered_) return false;
  const Arbiter& arbiter = context_.arbiter;
  const bool stays = *offered_ == arbiter.reading().arbiter || !arbiter.record();
  const bool agreed =
      context_.mate.alive() && (context_.mate.node_status().other_store == offered_ || MateHasComeTo(*offered_));
  if (!stays && !agreed && arbiter.lost_for() < context_.config.knock_timeout()) return false;
  if (!arbiter.record() && offered_ != recalled_) former_ = recalled_;
  moved_to_ = stays ? std::nullopt : offered_;
  moved_at_ = context_.watch.now();
  offered_.reset();
  context_.arbiter.ReadSoon();
  return true;
}

void ArbiterMove::Step() {
  const Duration passed = context_.watch.AwakeSince(std::exchange(stepped_at_, context_.watch.awake()));
  const Arbiter& arbiter = context_.arbiter;
  if (!arbiter.record() || arbiter.confirmed_at() > moved_at_) moved_to_.reset();
  if (arbiter.record()) lacks_past_ = false;
  const bool mate_is_here =
      context_.mate.alive() && context_.mate.node_status().reading.arbiter == arbiter.reading().arbiter;
  if (HasShownRecord() && mate_is_here) former_.reset();
  if (former_ == arbiter.reading().arbiter && !arbiter.unconfirmed() && !arbiter.after_reset()) former_.reset();
  if (!arbiter.record() || HasShownRecord()) contradicted_for_ = 0s;
  if (!arbiter.after_reset() || context_.mate.silence() > 2 * context_.mate.shared().heartbeat_interval) return;

  const NodeStatus& mate = context_.mate.node_status();
  if (MateHasComeTo(arbiter.after_reset()->arbiter)) {
    contradicted_for_ = 0s;
  } else if (!mate.arbiter_lost) {
    contradicted_for_ += passed;
  }
}

bool ArbiterMove::HasShownRecord() const {
  const Arbiter& arbiter = context_.arbiter;
  return arbiter.record() && !arbiter.unconfirmed() && !arbiter.after_reset();
}

// A mate that has just started too may have had no answer from its own store yet.
bool ArbiterMove::must_hear_mate() const {
  const Arbiter& arbiter = context_.arbiter;
  const bool has_told = arbiter.record() || context_.mate.node_status().reading.arbiter == arbiter.reading().arbiter;
  return (former_ || lacks_past_) && !(context_.mate.alive() && has_told);
}

bool ArbiterMove::NamesakeMayRestore() const {
  const Arbiter& arbiter = context_.arbiter;
  return lacks_past_ && arbiter.reading().revision != 0 &&
         arbiter.unchanged_for() < 2 * context_.config.knock_timeout();
}

bool ArbiterMove::settled() const { return HasShownRecord() && !offered_ && !moved_to_ && !former_; }

uint64_t ArbiterMove::other_store() const {
  const std::optional<Reading>& after_reset = context_.arbiter.after_reset();
  return offered_.value_or(after_reset ? after_reset->arbiter : moved_to_.value_or(0));
}

bool ArbiterMove::MateHasComeTo(uint64_t store) const {
  const NodeStatus& mate = context_.mate.node_status();
  return mate.reading.arbiter == store || (mate.arbiter_was_reset && mate.other_store == store);
}

// A mate that asks the same store finds its reset, or fails to reach it, within the time that a knock is given. Its
// last word before a pause, and before its death, each count for two heartbeats.
bool ArbiterMove::MateMayAskAnother() const {
  if (MateHasComeTo(context_.arbiter.after_reset()->arbiter)) return false;
  const Settings shared = context_.mate.shared();
  return moved_to_ || former_ || contradicted_for_ > shared.knock_timeout + 4 * shared.heartbeat_interval;
}

}  // namespace hitless::pair
