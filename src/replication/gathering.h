#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::replication {

// When the facts so far are sealed as a batch, which costs each disk a sync.
//
// A sync writes two blocks however little it brings. So a small batch stays open until `interval` has passed since the
// last. That only pays while facts come regardless of our output. If none join late, their sources are waiting for this
// very batch, and the next ones leave at once. See journal/gathering-syncs.md.
class Gathering {
 public:
  explicit Gathering(Duration interval) : interval_(interval) {}

  // For each turn, with the size of the open batch. Returns when to seal it, and takes it that this is done then.
  Instant SealAt(Instant now, size_t size) {
    const size_t held = std::exchange(size_, size);
    if (size == 0) return now;
    if (size > held) grown_at_ = now;
    const Instant due = sealed_at_ + interval_;
    const bool is_small = size < kWorthASync;
    if (is_small && now >= rests_until_ && now < due) return due;
    if (is_small && held > 0) {
      waits_in_vain_ = grown_at_ >= due - interval_ / 3 ? 0 : waits_in_vain_ + 1;
      if (waits_in_vain_ >= kMostWaitsInVain) rests_until_ = now + kRest;
    }
    size_ = 0;
    return sealed_at_ = now;
  }

 private:
  static constexpr size_t kWorthASync = 8 * kKiB;
  static constexpr int kMostWaitsInVain = 6;
  static constexpr Duration kRest = 100ms;

  const Duration interval_;
  size_t size_ = 0;  // of the batch that is held
  Instant grown_at_;
  Instant sealed_at_ = kLongAgo;
  int waits_in_vain_ = 0;  // in a row
  Instant rests_until_ = kLongAgo;
};

}  // namespace hitless::replication
