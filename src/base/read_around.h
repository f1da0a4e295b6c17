#pragma once

#include <algorithm>
#include <optional>

#include "base/parity.h"

namespace hitless {

struct PartialRead {
  size_t size = 0;  // less than was asked for only at the end of the file
  size_t unread_blocks = 0;
};

// Fills `bytes` from that offset of a file on. A bad sector spoils only its own block, which reads as zeros.
//
// `read` takes an offset and a buffer. It returns how much of that it has filled, or nothing after an error.
PartialRead ReadAround(uint64_t offset, std::span<uint8_t> bytes, auto&& read) {
  if (const std::optional<size_t> size = read(offset, bytes)) return {*size};
  PartialRead result;
  while (result.size < bytes.size()) {
    const uint64_t at = offset + result.size;
    const std::span block =
        bytes.subspan(result.size, std::min<size_t>(bytes.size() - result.size, kDiskBlockSize - at % kDiskBlockSize));
    const std::optional<size_t> size = read(at, block);
    if (!size) {
      std::ranges::fill(block, 0);
      ++result.unread_blocks;
    }
    result.size += size.value_or(block.size());
    if (size.value_or(block.size()) < block.size()) break;
  }
  return result;
}

}  // namespace hitless
