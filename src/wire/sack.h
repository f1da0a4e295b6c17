#pragma once

#include <absl/container/inlined_vector.h>

#include "wire/writer.h"

namespace hitless::wire {

// Offsets from the cumulative TSN, both inclusive.
struct GapBlock {
  uint16_t start = 0;
  uint16_t end = 0;

  friend bool operator==(const GapBlock&, const GapBlock&) = default;
};

// RFC 9260, 3.3.4.
struct Sack {
  static constexpr size_t kHeaderSize = 16;
  static constexpr size_t kEntrySize = 4;

  Tsn cumulative;
  uint32_t window = 0;
  absl::InlinedVector<GapBlock, 16> gaps;
  absl::InlinedVector<Tsn, 4> duplicates;

  static std::optional<Sack> Parse(const Chunk& chunk);
  void Write(Writer& writer) const;
  size_t size() const { return kHeaderSize + kEntrySize * (gaps.size() + duplicates.size()); }
};

// RFC 9260, 3.3.8.
struct Shutdown {
  static constexpr size_t kSize = 8;

  Tsn cumulative;

  static std::optional<Shutdown> Parse(const Chunk& chunk);
  void Write(Writer& writer) const;
};

}  // namespace hitless::wire
