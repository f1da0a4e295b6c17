#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace hitless {

// Asks the cache for a buffer ahead of its parser. Each record's place follows from the one before, so the parser by
// itself would wait for them one at a time.
class Readahead {
 public:
  explicit Readahead(ByteView bytes) : unfetched_(bytes.size()) { Follow(bytes); }

  // `rest` is what the parser has yet to read.
  void Follow(ByteView rest) {
    const uint8_t* const end = rest.data() + rest.size();
    for (unfetched_ = std::min(unfetched_, rest.size()); unfetched_ > 0 && rest.size() - unfetched_ < kDistance;) {
      PrefetchLine(end - unfetched_);
      unfetched_ -= std::min(unfetched_, kCacheLine);
    }
  }

 private:
  static constexpr size_t kDistance = 2 * kKiB;

  size_t unfetched_;  // at the buffer's end
};

}  // namespace hitless
