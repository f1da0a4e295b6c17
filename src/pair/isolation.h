#pragma once

#include "pair/context.h"

namespace hitless::pair {

// An arbiter that was put back from a backup confirms a record that the pair has left behind. A node that has been in
// touch all along would have seen the later one. One that has long heard nobody would not: its mate may have gone on
// alone, and failed. So that node changes a record which names them both only on its mate's word.
//
// This assumes that nobody restores an arbiter in less time than the limit, which is 13.5 s by default.
class Isolation {
 public:
  explicit Isolation(const Context& context) : context_(context) {}

  // `mate_vouches` if the mate's process would have told us of any later record.
  void Step(bool mate_vouches) {
    const Instant now = context_.watch.now();
    needs_mates_word_ |= heard_at_ < now - limit();
    const bool mate_answers = context_.mate.HasAnsweredSince(now - context_.config.longest_silence());
    heard_at_ = mate_answers ? now : std::max(heard_at_, context_.arbiter.confirmed_at());
    if (mate_answers && mate_vouches) needs_mates_word_ = false;
  }

  bool needs_mates_word() const { return needs_mates_word_; }

 private:
  // As long as the mate waits before it knocks to end the lineage, but never what an ordinary takeover may last.
  Duration limit() const {
    const Duration knock = context_.config.knock_timeout();
    return std::max(context_.mate.cold_start_after() - knock, context_.mate.deaf_to_successor_for() + knock);
  }

  const Context context_;
  Instant heard_at_ = context_.watch.now();  // the mate or the arbiter
  bool needs_mates_word_ = false;
};

}  // namespace hitless::pair
