#pragma once

#include <cstddef>

namespace hitless::sctp {

// With thousands of associations, each is cold when its packet comes. This asks for all of its cache lines at once,
// instead of waiting for one after another.
template <typename T>
void Prefetch(const T& object) {
  constexpr size_t kCacheLine = 64;
  for (size_t offset = 0; offset < sizeof object; offset += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + offset);
  }
}

}  // namespace hitless::sctp
