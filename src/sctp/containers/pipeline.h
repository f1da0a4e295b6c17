#pragma once

#include <cstddef>

namespace hitless::sctp {

// With thousands of associations, each is cold when its turn comes, and is reached through several pointers. So each
// stage but the last asks the cache for what the next will read, for an item that is still a few places ahead. The
// memory is then fetched while the last stage works on earlier items. Nothing that it does depends on the others.
//
// Calls each stage with every index below `count`, in order, until the last stage returns false.
void Pipeline(size_t count, auto&& work, auto&&... hints) {
  constexpr size_t kApart = 2;
  constexpr size_t kLead = kApart * sizeof...(hints);
  for (size_t step = 0; count > 0 && step < count + kLead; ++step) {
    size_t index = step;  // It wraps, for a stage that has not begun.
    (((index < count ? hints(index) : void()), index -= kApart), ...);
    if (index < count && !work(index)) return;
  }
}

}  // namespace hitless::sctp
