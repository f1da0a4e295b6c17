#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <utility>

namespace hitless {

// A bit for each of the bytes that is one of `width` values from `first` on. The compiler compares many at once.
inline uint64_t MarksOfRange(const std::array<uint8_t, 64>& bytes, uint8_t first, uint8_t width) {
  std::array<uint8_t, 64> are_in{};
  for (size_t place = 0; place < bytes.size(); ++place)
    are_in[place] = static_cast<uint8_t>(bytes[place] - first) < width;
  constexpr uint64_t kGathersLowBits = 0x0102040810204080;  // of eight bytes, into the highest
  uint64_t marks = 0;
  size_t at = 0;
  for (const uint64_t eight : std::bit_cast<std::array<uint64_t, 8>>(are_in))
    marks |= (eight * kGathersLowBits >> 56) << std::exchange(at, at + 8);
  return marks;
}

}  // namespace hitless
