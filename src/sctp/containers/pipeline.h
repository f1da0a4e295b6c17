#pragma once

#include <cstddef>

namespace hitless::sctp {

// With thousands of associations, each is cold when its turn comes, and is reached through several pointers. So each
// hint asks the cache for what the next will read, for an item that is still a few places ahead. The memory is then
// fetched during the work on earlier items.
//
// For each index below `count` it calls the hints in their order and then `work`, until that returns false.
void Pipeline(size_t count, auto&& work, auto&&... hints) {
  constexpr size_t kApart = 1;
  constexpr size_t kLead = kApart * sizeof...(hints);
  for (size_t step = 0; count > 0 && step < count + kLead; ++step) {
    size_t index = step;  // It wraps, for a stage that has not begun.
    (((index < count ? hints(index) : void()), index -= kApart), ...);
    if (index < count && !work(index)) return;
  }
}

}  // namespace hitless::sctp
