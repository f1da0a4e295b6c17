#pragma once

#include <absl/container/fixed_array.h>

#include "base/codec.h"

namespace hitless {

// A sink for FieldWalker that has each payload stand for its bytes by its checksum.
template <typename Function>
struct ChecksumsForPayloads : Function {
  static constexpr bool kTakesChecksums = true;
};

// The CRC of the encoding of `values`. It is the same in every process, and it reads no payload's bytes.
uint32_t ChecksumOf(const auto&... values) {
  size_t size = 0;
  const auto measure = [&](const void*, size_t more) { size += more; };
  FieldWalker{ChecksumsForPayloads<decltype(measure)>{measure}}(values...);

  absl::FixedArray<uint8_t, 128> encoded(size);
  uint8_t* to = encoded.data();
  const auto copy = [&](const void* from, size_t more) { std::memcpy(std::exchange(to, to + more), from, more); };
  FieldWalker{ChecksumsForPayloads<decltype(copy)>{copy}}(values...);
  return Crc32c({encoded.data(), size});
}

}  // namespace hitless
