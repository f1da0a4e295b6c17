#pragma once

#include "base/bytes.h"

// With thousands of associations, each is cold when its packet comes, and the engine's time goes on waiting for memory,
// one pointer after another. So it looks ahead over a few dozen, one step for all of them before the next, and the
// waits overlap. Nothing that it does depends on this.
namespace hitless::sctp {

inline constexpr size_t kLookAhead = 32;

template <typename T>
void Prefetch(const T& object) {
  for (size_t offset = 0; offset < sizeof object; offset += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
}

}  // namespace hitless::sctp
