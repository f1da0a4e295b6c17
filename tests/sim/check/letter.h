#pragma once

#include <optional>

#include "base/bytes.h"

namespace hitless::sim {

// A message of the workload, so called to tell it from the library's and the engine's Message. Its payload begins with
// its number, which decides the other bytes.
struct Letter {
  static constexpr size_t kMinSize = sizeof(uint32_t);

  uint32_t number = 0;
  uint16_t stream = 0;
  bool unordered = false;
  size_t size = kMinSize;

  uint32_t protocol() const { return number * 2654435761u; }
  Bytes Payload() const;
};

// A message as somebody received it.
struct Arrival {
  ByteView payload;
  uint32_t protocol = 0;
  uint16_t stream = 0;
  bool unordered = false;

  std::optional<uint32_t> number() const;
  bool Matches(const Letter& letter) const;
};

}  // namespace hitless::sim
