#include "host/system/huge_pages.h"

#include <gtest/gtest.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <algorithm>

#include "base/bytes.h"

namespace hitless::host {
namespace {

// A move shows in that it fills the gaps.
TEST(HugePages, TakeDenseMemoryAndSparseMemoryOnlyUnderLoad) {
  constexpr size_t kHugePage = 2 * kMiB, kSize = 4 * kHugePage;
  const size_t page = getpagesize(), pages = kHugePage / page;
  void* const area = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  void* aligned = area;
  size_t room = kSize;
  // They are visited from the highest address down.
  auto* const dense = static_cast<uint8_t*>(std::align(kHugePage, 3 * kHugePage, aligned, room));
  uint8_t *const sparse = dense + kHugePage, *const control = sparse + kHugePage;
  const auto pages_in_use = [&](uint8_t* place) {
    Bytes states(pages);
    mincore(place, kHugePage, states.data());
    return static_cast<size_t>(std::ranges::count(states, 1));
  };
  std::fill_n(dense, kHugePage - page, 7);
  std::fill_n(sparse, kHugePage / 2, 7);
  *control = 7;
  if (pages_in_use(sparse) == pages || !HugePages::AreAllowed() || madvise(control, kHugePage, MADV_COLLAPSE) != 0)
    GTEST_SKIP() << "this kernel gives huge pages unasked, or not at all";
  {
    HugePages mover;
    mover.Note(HugePages::kManyAssociations, /*facts=*/0);
    for (const Instant limit = Now() + 60s; pages_in_use(dense) < pages && Now() < limit;)
      std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(pages_in_use(dense), pages);
  EXPECT_EQ(pages_in_use(sparse), pages / 2);
  {
    HugePages mover;
    uint64_t facts = 0;
    for (const Instant limit = Now() + 60s; pages_in_use(sparse) < pages && Now() < limit;) {
      mover.Note(/*associations=*/1, facts += 1'000'000);
      std::this_thread::sleep_for(10ms);
    }
  }
  EXPECT_EQ(pages_in_use(sparse), pages);
  munmap(area, kSize);
}

}  // namespace
}  // namespace hitless::host
