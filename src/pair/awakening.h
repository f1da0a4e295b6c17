#pragma once

#include "pair/context.h"

namespace hitless::pair {

// A lone primary leases to itself, so nothing tells it that its mate has given up on it while it slept. If it then
// dialled, the peers would take that for a restart of its successor's associations. So after a pause it asks the
// arbiter, and shows the peers nothing until that has answered or timed out.
class Awakening {
 public:
  explicit Awakening(const Context& context) : context_(context) {}

  // `may_be_superseded` says that the node's role has long gone unconfirmed.
  void Step(bool may_be_superseded) {
    const Duration gap = context_.watch.now() - std::exchange(stepped_at_, context_.watch.now());
    const bool was_paused = gap > 2 * context_.config.heartbeat_interval + context_.config.arbiter_timeout;
    if (was_paused && may_be_superseded) question_ = {context_.arbiter.AskNow(), context_.watch.awake()};
    if (!question_) return;
    const bool timed_out = context_.watch.AwakeSince(question_->asked_at) >= context_.config.arbiter_timeout;
    if (timed_out || context_.arbiter.HasAnswered(question_->id)) return question_.reset();
    context_.arbiter.Insist();
  }

  bool in_doubt() const { return question_.has_value(); }

 private:
  struct Question {
    Arbiter::Question id;
    AwakeTime asked_at;
  };

  const Context context_;
  Instant stepped_at_ = context_.watch.now();
  std::optional<Question> question_;
};

}  // namespace hitless::pair
