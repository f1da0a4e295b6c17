#pragma once

#include "base/address.h"
#include "wire/writer.h"

namespace hitless::wire {

// INIT or INIT ACK (RFC 9260, 3.3.2 and 3.3.3).
struct Init {
  static constexpr size_t kHeaderSize = 20;

  VerificationTag initiate_tag;
  uint32_t window = 0;
  uint16_t outbound_streams = 0;
  uint16_t inbound_streams = 0;
  Tsn initial_tsn;
  Parameters parameters;

  static std::optional<Init> Parse(const Chunk& chunk);
  // For use inside Writer::NestChunk, where the caller adds the parameters.
  void WriteFixedFields(Writer& writer) const;
};

// RFC 9260, 3.3.2.1.1 and 3.3.2.1.2. Returns nothing for any other parameter.
std::optional<IpAddress> ParseAddress(const Parameter& parameter);
void WriteAddress(Writer& writer, const IpAddress& address);

}  // namespace hitless::wire
