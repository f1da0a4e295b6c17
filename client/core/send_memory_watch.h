#pragma once

#include "core/peer_budgets.h"

namespace hitless::client {

// Keeps peers that have stopped reading from holding up all others, once they hold all of the send memory.
//
// When the memory has been full for a while, it is *overdrawn*. A peer that holds some is then refused as itself, so
// that its own stall is told, and the others may go on with a little more. As in Stall, only the time counts in which
// the gateway answers.
class SendMemoryWatch {
 public:
  void SetLimit(size_t limit) { limit_ = limit; }

  // `held` is in units of sctp::Charge, like the limit.
  bool IsFull(size_t held) const { return held >= overdraft_limit_.value_or(limit_); }
  void Follow(size_t held) {
    if (held < limit_) overdraft_limit_.reset();
    if (!IsFull(held) || held + kProgress <= level_) {
      answered_at_.reset();
      stall_ = {};
    }
    if (!answered_at_) level_ = held;
  }
  void OnAnswer(Instant now, size_t held) {
    Follow(held);
    if (!IsFull(held)) return;
    stall_ += std::min(now - answered_at_.value_or(now), kLongestStep);
    answered_at_ = now;
    if (stall_ >= kOverdraftAfter && !overdraft_limit_) overdraft_limit_ = held + kOverdraft;
  }

  bool is_overdrawn() const { return overdraft_limit_.has_value(); }
  // For how long not even the overdraft has had room, while the peers took next to nothing.
  Duration stall() const { return is_overdrawn() ? stall_ : Duration{}; }

 private:
  static constexpr Duration kLongestStep = 250ms;
  static constexpr size_t kProgress = 64 * kKiB;

  size_t limit_ = SIZE_MAX;
  std::optional<size_t> overdraft_limit_;
  size_t level_ = 0;  // what was held when the stall began
  std::optional<Instant> answered_at_;
  Duration stall_{};
};

}  // namespace hitless::client
