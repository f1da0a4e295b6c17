#pragma once

#include <vector>

#include "base/time.h"
#include "channel.h"

namespace hitless::exec {

// Tells which reads the program still has *in hand*, whether or not it has answered them. An answer does not show that
// the rest of the work is done, such as the record that follows it.
//
// - A thread has in hand the batch that it has read since it last offered to wait for input. In a program that has
//   had no effect yet it has only its last read, since nothing but the answers is known to follow.
// - A program that has effects in threads which are not at work passes its messages on, by a queue or a pipe. While
//   such a *helper* is busy, the program has in hand all that it has read since it was last idle.
class Hands {
 public:
  struct Read {
    uint64_t number = 0;  // of all reads, from 1
    uint64_t serial = 0;  // of its record
  };

  // No more of the latest reads count as in hand. Earlier ones are only retained.
  static constexpr uint64_t kMostInHand = 16384;

  explicit Hands(const Commons& commons) : commons_(commons) {}

  Read OnRead(uint64_t serial) { return {++reads_, serial}; }
  void OnEffect(Instant now, size_t waiters);  // So many threads now wait for the pair.
  void AssumeEffects() { has_effects_ = true; }
  void OnStillWaiting(Instant now);
  void OnSleeper(Instant now);
  bool OnIdle();  // Returns whether helpers had any in hand.
  void Forget() { idle_through_ = forgotten_through_ = reads_; }

  // The answers of Has hold as of the last look, for the reads that had been collected by then.
  void Look(Instant now);
  bool Has(Read read, uint32_t socket) const;
  bool HasHelperJustActed(Instant now) const;
  bool has_helpers() const { return has_helpers_; }
  bool may_have_helpers() const { return has_helpers_ && idle_through_ != reads_; }  // with work left
  bool are_helpers_busy() const { return are_helpers_busy_ && idle_through_ != reads_; }

 private:
  const Commons& commons_;
  std::vector<uint64_t> batches_;  // of the threads at work, sorted
  uint64_t reads_ = 0;
  uint64_t idle_through_ = 0;
  uint64_t forgotten_through_ = 0;
  Instant helper_acted_at_ = kLongAgo;
  Instant helpers_busy_until_ = kLongAgo;
  bool has_effects_ = false;
  bool has_helpers_ = false;
  bool are_helpers_busy_ = false;
};

}  // namespace hitless::exec
