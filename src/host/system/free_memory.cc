#include "host/system/free_memory.h"

#include <utility>

#include "host/system/allocator.h"

namespace hitless::host {

Instant FreeMemory::Review(Instant now) {
  constexpr Duration kBetweenReviews = 500ms;
  constexpr Duration kBetweenFactsUnderLoad = 8us;  // The rated load makes one in 12 µs.
  const uint64_t before = std::exchange(facts_before_, facts_);
  const Duration passed = now - std::exchange(reviewed_at_, now);
  is_kept_ = KeepFreeMemory(facts_before_ > before + static_cast<uint64_t>(passed / kBetweenFactsUnderLoad));
  return now + kBetweenReviews;
}

}  // namespace hitless::host
