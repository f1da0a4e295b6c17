#include "host/system/allocator.h"

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <utility>

// journal/event-loop.md says why it is jemalloc, and journal/held-state.md what each setting cured.
extern "C" {

const char* malloc_conf =
    "max_background_threads:1,"
    // A free slab under 16 KB is not merged with its neighbours at once. No other size can use it, and the purge later
    // merges all of them under a lock that the loop needs. The sizes that are not listed have slabs of 5 or 7 pages.
    "slab_sizes:32-512:6|768-768:6|1024-1024:6|1536-1536:6|2048-2048:6|3072-3072:6|4096-4096:6|"
    "6144-6144:6|8192-8192:6|12288-12288:6,"
    // A turn frees and makes payloads by the thousand. The thread's cache keeps 32 slabs' worth of each size, not 2.
    "tcache_nslots_small_max:2048,lg_tcache_nslots_mul:5,"
    // At the default of 64 KiB it would give back between two turns what the second needs.
    "tcache_gc_incr_bytes:1048576,"
    // However large a free range has become, it is used before fresh memory is.
    "lg_extent_max_active_fit:64";

[[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value, size_t new_size);
}

namespace hitless::host {
namespace {

template <typename T = size_t>
T ReadAllocator(const char* name) {
  T value = 0;
  size_t size = sizeof value;
  mallctl(name, &value, &size, nullptr, 0);
  return value;
}

void SetAllocator(const std::string& name, auto value) {
  mallctl(name.c_str(), nullptr, nullptr, &value, sizeof value);
}

void RefreshStatistics() { SetAllocator("epoch", uint64_t{1}); }

}  // namespace

void TuneAllocator() {
  if (!mallctl) return;
  SetAllocator("background_thread", true);
  // A free range above this is purged by whoever freed last. The main thread's arena ignores the option of that name.
  SetAllocator("arena.0.oversize_threshold", size_t{PTRDIFF_MAX});
}

bool KeepFreeMemory(bool keeps) {
  constexpr size_t kMostKept = size_t{128} << 20;
  static bool kept = false;
  if (!mallctl) return keeps;
  if (keeps) RefreshStatistics();
  keeps = keeps && ReadAllocator("stats.arenas.4096.pdirty") * getpagesize() < kMostKept;  // 4096 stands for all.
  if (std::exchange(kept, keeps) == keeps) return keeps;
  const ssize_t decay_ms = keeps ? -1 : ReadAllocator<ssize_t>("opt.dirty_decay_ms");
  SetAllocator("arenas.dirty_decay_ms", decay_ms);
  for (unsigned arena = ReadAllocator<unsigned>("arenas.narenas"); arena-- > 0;)
    SetAllocator("arena." + std::to_string(arena) + ".dirty_decay_ms", decay_ms);
  return keeps;
}

size_t WastedMemory() {
  if (!mallctl) return 0;
  RefreshStatistics();
  const size_t active = ReadAllocator("stats.active");
  return active - std::min(active, ReadAllocator("stats.allocated"));
}

}  // namespace hitless::host
