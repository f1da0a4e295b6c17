#include "host/system/huge_pages.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/bytes.h"
#include "host/system/allocator.h"

namespace hitless::host {
namespace {

constexpr size_t kHugePage = 2 * kMiB;
constexpr Duration kBetweenPasses = 500ms;
constexpr Duration kBetweenFactsUnderLoad = 8us;  // The rated load makes one in 12 µs.
constexpr int kRestPerMove = 8;                   // times as long as it took
// A move fills the gaps, so the process grows by a fifteenth at most.
constexpr double kLeastInUse = 15.0 / 16;
// Under a heavy load it may grow by 192 MiB more. No thread's stack is used so far.
constexpr double kLeastInUseUnderLoad = 0.25;
constexpr size_t kMostFilled = 128;

uintptr_t NextPlaceFrom(uintptr_t address) { return (address + kHugePage - 1) / kHugePage * kHugePage; }

// In the private, anonymous mappings.
std::vector<uintptr_t> PlacesForHugePages() {
  std::vector<uintptr_t> places;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    uintptr_t begin = 0, end = 0;
    char dash = 0;
    std::string access, offset, device, inode, name;
    std::istringstream(line) >> std::hex >> begin >> dash >> end >> access >> offset >> device >> inode >> name;
    if (access != "rw-p" || !name.empty()) continue;
    for (uintptr_t at = NextPlaceFrom(begin); at + kHugePage <= end; at += kHugePage) places.push_back(at);
  }
  return places;
}

void* PointerTo(uintptr_t place) { return reinterpret_cast<void*>(place); }  // NOLINT(performance-no-int-to-ptr)

// Of its pages, from 0 to 1.
double ShareInUse(uintptr_t place) {
  std::vector<uint8_t> pages(kHugePage / getpagesize());
  if (mincore(PointerTo(place), kHugePage, pages.data()) != 0) return 0;
  return static_cast<double>(std::ranges::count(pages, 1)) / static_cast<double>(pages.size());
}

// A virtual machine's host supplies fresh memory at the first touch, which takes five times as long as a move. So this
// touches a huge page and frees it, and the kernel hands that one out next.
void WarmUpHugePage() {
  void* const area = mmap(nullptr, 2 * kHugePage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (area == MAP_FAILED) return;
  void* const page = PointerTo(NextPlaceFrom(reinterpret_cast<uintptr_t>(area)));
  if (madvise(page, kHugePage, MADV_HUGEPAGE) == 0) *static_cast<volatile char*>(page) = 1;
  munmap(area, 2 * kHugePage);
}

}  // namespace

// The kernel would make a move even if the operator has said "never".
bool HugePages::AreAllowed() {
  std::string setting;
  std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled"), setting);
  return !setting.empty() && setting.find("[never]") == std::string::npos;
}

bool HugePages::IsWorthMoving(uintptr_t place) {
  const double in_use = ShareInUse(place);
  if (in_use >= kLeastInUse) return tried_.insert(place).second;
  if (!keeps_free_memory_) tried_.erase(place);  // The allocator has given some of it back.
  const bool may_fill = keeps_free_memory_ && (filled_.size() < kMostFilled || filled_.contains(place));
  if (!may_fill || in_use < kLeastInUseUnderLoad) return false;
  filled_.insert(place);
  return tried_.insert(place).second;
}

// A pass over gigabytes takes many seconds, and memory that is freed meanwhile must not be kept for so long.
void HugePages::Review(Instant now) {
  const uint64_t before = std::exchange(facts_before_, facts_);
  const Duration passed = now - std::exchange(reviewed_at_, now);
  const bool is_heavy = facts_before_ > before + static_cast<uint64_t>(passed / kBetweenFactsUnderLoad);
  const bool is_wanted = (is_heavy || associations_ >= kManyAssociations) && AreAllowed();
  const bool kept = std::exchange(keeps_free_memory_, KeepFreeMemory(is_heavy && is_wanted));
  if (keeps_free_memory_ && !kept) tried_.clear();  // The smallest purge may have split any of them.
  if (!is_wanted) unvisited_.clear();
  if (is_wanted && unvisited_.empty()) unvisited_ = PlacesForHugePages();
}

Instant HugePages::Step(Instant now) {
  if (unvisited_.empty() || now >= reviewed_at_ + kBetweenPasses) Review(now);
  while (!unvisited_.empty()) {
    const uintptr_t place = unvisited_.back();
    unvisited_.pop_back();
    if (!IsWorthMoving(place)) continue;
    WarmUpHugePage();
    const Instant began_at = Now();
    madvise(PointerTo(place), kHugePage, MADV_COLLAPSE);  // It fails if the kernel has none, which only costs speed.
    if (!unvisited_.empty()) return Now() + kRestPerMove * (Now() - began_at);
  }
  return now + kBetweenPasses;
}

}  // namespace hitless::host
