#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "sctp/state/tombstones.h"

namespace hitless::sctp {

// The associations that were shut down so lately that packets of theirs may still be on their way.
class RecentShutdowns {
 public:
  static constexpr Duration kLately = 2s;

  explicit RecentShutdowns(Instant started) : started_(started) {}

  void Add(uint64_t identity_key, Instant now) {
    while (!order_.empty() && (order_.size() == Tombstones::kLimit || now - order_.front().first >= kLately)) {
      closed_at_.erase(order_.front().second);
      order_.pop_front();
    }
    order_.emplace_back(now, identity_key);
    closed_at_[identity_key] = now;
  }

  // When a predecessor closed one is not known, so it counts as closed when this engine started.
  bool Contains(const Tombstone& tombstone, Instant now) const {
    const auto found = closed_at_.find(tombstone.key);
    return tombstone.graceful && now - (found == closed_at_.end() ? started_ : found->second) < kLately;
  }

 private:
  Instant started_;
  std::deque<std::pair<Instant, uint64_t>> order_;
  absl::flat_hash_map<uint64_t, Instant> closed_at_;
};

}  // namespace hitless::sctp
