#pragma once

#include "pair/context.h"

namespace hitless::pair {

// Keeps a node from ending a lineage that is alive.
//
// A node that has just started takes its predecessor for dead, and a mate that it cannot hear for silent. Both are
// wrong if it is a second machine with the same `node`, and then the arbiter is all that it shares with the pair. So it
// first knocks there: it writes the record again, with a mark. A live primary finds that at its next poll, and answers
// by writing the record without it. A follower knocks too: a record that stands still shows nothing, as the primary may
// have another standby, or the arbiter may have been away.
class Knock {
 public:
  explicit Knock(const Context& context) : context_(context) {}

  // At each step.
  void Listen();
  // Knocks if the primary is not heard, and has a standby or has long not written, so that a second machine learns
  // early.
  void KnockIfQuiet(Duration joining_for);
  // Knocks. Returns true once that has gone unanswered, or if the record names nobody.
  bool FindsNobody();
  // For a follower. Knocks in time for a cold start, and returns true once the primary is to be given up.
  bool OutwaitsPrimary(Duration following_for);

  // The primary has answered, and goes on naming another incarnation of our side.
  bool found_side_taken() const;

 private:
  void Forget();
  bool NamesAnybody() const;
  Duration WithoutNews(Duration listening_for) const;
  Duration answer_within() const { return context_.mate.shared().knock_timeout; }

  const Context context_;
  AwakeTime began_at_ = context_.watch.awake();
  bool has_knocked_ = false;
  bool knocked_late_ = false;  // so that the primary must have missed a predecessor of ours
  std::optional<Record> knocked_on_;
  std::optional<Instant> answered_at_;
};

}  // namespace hitless::pair
