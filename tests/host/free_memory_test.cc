#include "host/system/free_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/bytes.h"

namespace hitless::host {
namespace {

// A move into a huge page would show in that it fills the gap.
TEST(FreeMemory, IsKeptOnlyUnderLoadAndNoMemoryIsMoved) {
  constexpr size_t kHugePage = 2 * kMiB, kSize = 2 * kHugePage;
  const size_t page = getpagesize();
  void* const area = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  void* aligned = area;
  size_t room = kSize;
  auto* const dense = static_cast<uint8_t*>(std::align(kHugePage, kHugePage, aligned, room));
  const auto pages_in_use = [&] {
    Bytes states(kHugePage / page);
    mincore(dense, kHugePage, states.data());
    return std::ranges::count(states, 1);
  };
  std::fill_n(dense, kHugePage - page, 7);
  const auto pages_before = pages_in_use();

  FreeMemory memory;
  uint64_t facts = 0;
  for (const bool is_heavy : {true, false}) {
    for (const Instant limit = Now() + 60s; memory.is_kept() != is_heavy && Now() < limit;) {
      memory.Note(facts += is_heavy ? 1'000'000 : 0);
      std::this_thread::sleep_for(10ms);
    }
    EXPECT_EQ(memory.is_kept(), is_heavy);
  }
  EXPECT_EQ(pages_in_use(), pages_before);
  munmap(area, kSize);
}

}  // namespace
}  // namespace hitless::host
