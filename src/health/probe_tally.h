#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "pair/samples.h"
#include "pair/watch.h"

namespace hitless::health {

// Follows this machine's rounds of probes of one peer or address, until each has an outcome.
class ProbeTally {
 public:
  void OnSent(const pair::Watch& watch, Duration extra_timeout) {
    was_excused_ = false;
    if (!pending_.empty() && pending_.back().sent_at == watch.now()) return;  // another probe of the same round
    pending_.push_back({watch.now(), watch.awake() + timeout() + extra_timeout});
  }

  // Returns whether the answer is new proof, however late it is. A peer may repeat an answer for ever.
  // `is_walled`: no other way can show meanwhile that the peer is there, so a longer silence may still be loss.
  bool OnAnswer(const pair::Watch& watch, Instant asked_at, bool full_size, pair::LossCounts& counts,
                bool is_walled = false) {
    const auto round = std::ranges::find(pending_, asked_at, &Pending::sent_at);
    if (!full_size && round != pending_.end()) round->outcome = pair::Outcome::kOnlySmall;
    if (full_size && round != pending_.end()) {
      pending_.erase(round);
      ++counts.answered;
    }
    if (!full_size || asked_at <= proven_at_ || asked_at > watch.now()) return false;
    if (has_answered() && failing_since_ > ended_at_ && asked_at > failed_at_ &&
        asked_at - failing_since_ <= (is_walled ? kShortestCutBehindWall : kShortestCut))
      counts.scattered += failures_;
    failures_ = 0;
    proven_at_ = asked_at;
    round_trip_ = std::min(watch.now() - asked_at, timeout());
    return true;
  }

  // The outcome of the next round that is overdue. One that left by `excused_until` has none, because its answer may
  // lie unread in this machine or have gone to the other. It is to be made again.
  std::optional<pair::Outcome> PollFailure(const pair::Watch& watch, Instant excused_until, pair::LossCounts& counts) {
    while (!pending_.empty() && watch.awake() >= pending_.front().overdue_at) {
      const Pending round = pending_.front();
      pending_.erase(pending_.begin());
      was_excused_ = round.sent_at <= excused_until;
      counts.missed_while_late += was_excused_ && failures_ == 0 ? 1 : 0;
      if (was_excused_) continue;
      if (round.sent_at < proven_at_) {
        counts.scattered += round.sent_at > ended_at_ ? 1 : 0;
        continue;
      }
      if (failures_++ == 0) failing_since_ = round.sent_at;
      failed_at_ = round.sent_at;
      return round.outcome;
    }
    return std::nullopt;
  }

  // The peer may have ignored the last probes for that, and one that leaves now may overtake our COOKIE ACK.
  void OnAssociationChanged(const pair::Watch& watch) { ended_at_ = watch.now(); }

  bool was_excused() const { return was_excused_; }  // the last round
  bool has_answered() const { return proven_at_ != kLongAgo; }
  uint32_t failures() const { return failures_; }

 private:
  static constexpr Duration kShortestCut = 300ms;
  static constexpr Duration kShortestCutBehindWall = 1s;
  static constexpr Duration kLeastTimeout = 50ms;

  struct Pending {
    Instant sent_at;
    AwakeTime overdue_at;
    pair::Outcome outcome = pair::Outcome::kSilent;
  };

  Duration timeout() const { return kLeastTimeout + 2 * round_trip_; }

  std::vector<Pending> pending_;
  Instant proven_at_ = kLongAgo;      // when the latest round that was answered had left
  Instant failed_at_ = kLongAgo;      // and the latest that has failed
  Instant failing_since_ = kLongAgo;  // and the first of those in a row
  uint32_t failures_ = 0;             // in a row
  bool was_excused_ = false;
  Instant ended_at_ = kLongAgo;
  Duration round_trip_{};
};

}  // namespace hitless::health
