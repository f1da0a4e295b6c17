#include "host/system/huge_pages.h"

#include <fmt/core.h>
#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <cstring>
#include <memory>
#include <mutex>
#include <utility>

#include "base/bytes.h"

#pragma weak mallctl

namespace hitless::host {
namespace {

constexpr size_t kHugePage = 2 * kMiB;
constexpr size_t kReserveSize = 24 * kMiB;

// The hooks by which an arena of jemalloc gets memory and gives it back. Beyond the reserve they are the usual ones: a
// huge page that is faulted in under load can take milliseconds to find.
class HugePageReserve : public extent_hooks_t {
 public:
  HugePageReserve(extent_hooks_t* usual, void* memory) : extent_hooks_t(*usual), usual_(usual), start_(memory) {
    alloc = Allocate;
    dalloc = nullptr;  // Address space is kept, as jemalloc does by default.
    decommit = nullptr;
    purge_lazy = nullptr;
    purge_forced = Purge;
    merge = Merge;
  }

 private:
  static void* Allocate(extent_hooks_t* hooks, void* at, size_t size, size_t alignment, bool* zero, bool* commit,
                        unsigned arena) {
    auto& self = static_cast<HugePageReserve&>(*hooks);
    if (void* const taken = at ? nullptr : self.Take(size, alignment)) {
      *zero = *commit = true;
      return taken;
    }
    return self.usual_->alloc(self.usual_, at, size, alignment, zero, commit, arena);
  }

  // These two return true to refuse.
  static bool Purge(extent_hooks_t* hooks, void* range, size_t size, size_t offset, size_t length, unsigned arena) {
    auto& self = static_cast<HugePageReserve&>(*hooks);
    return self.Contains(range) || self.usual_->purge_forced(self.usual_, range, size, offset, length, arena);
  }
  static bool Merge(extent_hooks_t* hooks, void* first, size_t, void* second, size_t, bool, unsigned) {
    const auto& self = static_cast<HugePageReserve&>(*hooks);
    return self.Contains(first) != self.Contains(second);
  }

  void* Take(size_t size, size_t alignment) {
    const std::lock_guard lock(mutex_);
    if (!std::align(alignment, size, next_, left_)) return nullptr;
    left_ -= size;
    return std::exchange(next_, static_cast<char*>(next_) + size);
  }
  bool Contains(const void* address) const {
    return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(start_) < kReserveSize;
  }

  extent_hooks_t* const usual_;
  void* const start_;
  std::mutex mutex_;
  void* next_ = start_;
  size_t left_ = kReserveSize;
};

void* MapHugePages() {
  size_t size = kReserveSize + kHugePage;
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  std::align(kHugePage, kReserveSize, memory, size);
  if (madvise(memory, kReserveSize, MADV_HUGEPAGE) != 0) return nullptr;
  return std::memset(memory, 0, kReserveSize);
}

}  // namespace

void ReserveHugePagesForThisThread() {
  extent_hooks_t* hooks = nullptr;
  size_t size = sizeof hooks;
  if (!mallctl || mallctl("arena.0.extent_hooks", &hooks, &size, nullptr, 0) != 0) return;
  void* const memory = MapHugePages();
  if (!memory) return;

  hooks = new HugePageReserve(hooks, memory);  // An arena lasts as long as the process.
  unsigned arena = 0;
  size = sizeof arena;
  if (mallctl("arenas.create", &arena, &size, &hooks, sizeof hooks) != 0) return;
  size_t never = PTRDIFF_MAX;  // as in TuneAllocator
  mallctl(fmt::format("arena.{}.oversize_threshold", arena).c_str(), nullptr, nullptr, &never, sizeof never);
  mallctl("thread.arena", nullptr, nullptr, &arena, sizeof arena);
}

}  // namespace hitless::host
