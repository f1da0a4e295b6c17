#pragma once

#include <utility>

#include "base/bytes.h"

namespace hitless {

// A few buffers that have been used, kept for their room. A steady load then allocates nothing, and writes to memory
// that is still in the cache.
template <typename Buffer>
class Spares {
 public:
  // Returns an empty one.
  Buffer Take() {
    if (spares_.empty()) return {};
    Buffer buffer = std::move(spares_.back());
    spares_.pop_back();
    return buffer;
  }

  void Give(Buffer buffer) {
    if (spares_.size() == kMost || buffer.capacity() > kLargest) return;
    buffer.clear();
    spares_.push_back(std::move(buffer));
  }

 private:
  static constexpr size_t kMost = 4;
  static constexpr size_t kLargest = kMiB;

  std::vector<Buffer> spares_;
};

using SpareBuffers = Spares<Bytes>;

// Takes the content of `open`, which is left with room for more. While little is `waiting` that costs no copy.
// Otherwise the result is of exactly its size, so that a long queue of small contents does not hold on to much more
// than them.
template <typename Buffer>
Buffer TakeContent(Buffer& open, Spares<Buffer>& spares, size_t waiting) {
  constexpr size_t kFewWaiting = 4;
  if (waiting < kFewWaiting || open.size() >= open.capacity() / 2) return std::exchange(open, spares.Take());
  Buffer exact = open;
  open.clear();
  return exact;
}

}  // namespace hitless
