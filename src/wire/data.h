#pragma once

#include "wire/writer.h"

namespace hitless::wire {

// RFC 9260, 3.3.1.
struct Data {
  static constexpr size_t kHeaderSize = 16;

  Tsn tsn;
  uint16_t stream = 0;
  Ssn ssn;
  uint32_t payload_protocol = 0;
  bool beginning = true;
  bool ending = true;
  bool unordered = false;
  bool immediate = false;  // the I bit: do not delay the SACK
  ByteView payload;

  static std::optional<Data> Parse(const Chunk& chunk);
  void Write(Writer& writer) const;
};

}  // namespace hitless::wire
