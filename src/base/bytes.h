#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace hitless {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

inline constexpr size_t kKiB = 1024;
inline constexpr size_t kMiB = 1024 * kKiB;
inline constexpr size_t kCacheLine = 64;

// Asks the cache for a line. Without the empty statement, the compiler takes a function that only prefetches for one
// that does nothing, and removes the calls to it.
inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// The same, for a line that will be written. One that another core has would otherwise have to be asked for twice.
inline void PrefetchForWriting(const void* address) {
#ifdef __x86_64__
  asm volatile("prefetchw (%0)" : : "r"(address));  // Every such processor takes it, which the compiler does not know.
#else
  __builtin_prefetch(address, 1);
#endif
}

// Returns the end of the copy. std::ranges::copy would go byte by byte.
inline uint8_t* CopyBytes(ByteView from, uint8_t* to) {
  if (!from.empty()) __builtin_memcpy(to, from.data(), from.size());
  return to + from.size();
}

inline void Append(Bytes& to, ByteView from) { to.insert(to.end(), from.begin(), from.end()); }

// Makes `bytes` longer, and returns where the new ones are.
uint8_t* Extend(Bytes& bytes, size_t more);

inline ByteView AsBytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }

// The CRC of RFC 9260, appendix A. Pass an earlier result as `so_far` to continue it.
uint32_t Crc32c(ByteView bytes, uint32_t so_far = 0);
// The CRC of ECMA-182, likewise.
uint64_t Crc64(ByteView bytes, uint64_t so_far = 0);

}  // namespace hitless
