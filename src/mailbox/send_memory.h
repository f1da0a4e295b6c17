#pragma once

#include <algorithm>
#include <cstddef>

#include "base/bytes.h"

namespace hitless::mailbox {

inline constexpr size_t kSendMemorySlack = 64 * kMiB;  // A library may go so far past what it is granted.

// How much of the send memory each application is told that it may use, and beyond what the gateway refuses it.
//
// The limit can fall below what is held, by a reload or by a takeover. A library repeats a request that is refused, and
// one stuck peer's backlog would leave the others nothing. So no grant of a term is taken back, and what is held beyond
// the limit is granted on top of it.
class SendMemory {
 public:
  explicit SendMemory(size_t inherited = 0) : most_allowed_(inherited) {}
  // Before each attachment.
  void Divide(size_t limit, size_t held, size_t applications) {
    most_allowed_ = std::max(most_allowed_, limit);
    const size_t excess = held > limit && most_allowed_ > limit ? std::min(held, most_allowed_)
                                                                : 0;  // Any one of them may be the holder.
    part_ = limit / applications + excess;
    largest_part_ = std::max(largest_part_, part_);
    granted_ = std::max(granted_, limit + excess * applications);
  }

  size_t part() const { return part_; }
  size_t largest_part() const { return largest_part_; }
  size_t granted() const { return granted_; }

 private:
  size_t most_allowed_;
  size_t part_ = 0;
  size_t largest_part_ = 0;
  size_t granted_ = 0;
};

}  // namespace hitless::mailbox
