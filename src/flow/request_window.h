#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::flow {

// How many bytes of sends one library may have on their way to us, unread.
//
// A commit must not overtake the sends before it: its process could die, and they would be lost with their causes
// consumed. So it is kept from waiting by keeping few sends ahead of it. There is no limit while we keep up, so a burst
// or a takeover has the library's whole buffer. Once requests have queued for a while, it is what we read in kQueue.
class RequestWindow {
 public:
  static constexpr Duration kQueue = 150ms;  // The library learns what we have read only every 50 ms.
  static constexpr size_t kLeast = 64 * kKiB;

  void OnRead(size_t bytes) { read_ += bytes; }

  // `wait` is how long the latest requests had waited.
  void Look(Instant now, Duration wait) {
    const Duration elapsed = now - std::exchange(looked_at_, now);
    const size_t read = std::exchange(read_, 0);
    queued_since_ = wait >= kLongWait ? std::min(queued_since_, now) : kNever;
    const bool has_lasted = queued_since_ != kNever && now - queued_since_ >= kPatience;
    // What has piled up in a pause or a takeover waits ever less. Only an overload's wait goes on growing.
    rises_ = wait >= std::exchange(last_wait_, wait) + kRise ? rises_ + 1 : 0;
    if (has_lasted || rises_ >= kRisesInOverload || (size_ && wait >= kLongWait / 4)) limited_until_ = now + kMemory;
    const auto in_time =
        static_cast<size_t>(kQueue / 1ms) * read / static_cast<size_t>(std::max<int64_t>(elapsed / 1ms, 1));
    // Requests are read in spurts, so one interval says little.
    lately_in_time_ = (3 * lately_in_time_ + in_time) / 4;
    size_ = now < limited_until_ ? std::optional(std::max(kLeast, lately_in_time_)) : std::nullopt;
  }

  std::optional<uint64_t> size() const { return size_; }

 private:
  static constexpr Duration kLongWait = 100ms;
  static constexpr Duration kPatience = 200ms;
  static constexpr Duration kRise = 15ms;
  static constexpr int kRisesInOverload = 3;
  static constexpr Duration kMemory = 1s;

  size_t read_ = 0;
  size_t lately_in_time_ = 0;
  Instant looked_at_{};
  Duration last_wait_{};
  int rises_ = 0;  // of that, in a row
  Instant queued_since_ = kNever;
  Instant limited_until_ = kLongAgo;
  std::optional<uint64_t> size_;
};

}  // namespace hitless::flow
