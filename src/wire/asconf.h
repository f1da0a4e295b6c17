#pragma once

#include "wire/tlv.h"

// The chunks of address reconfiguration, and of the authentication that it requires.
namespace hitless::wire {

// RFC 4895, 4.1.
struct Auth {
  static constexpr size_t kHeaderSize = 8;

  uint16_t key_id = 0;
  uint16_t hmac_id = 0;
  ByteView hmac;

  static std::optional<Auth> Parse(const Chunk& chunk);
};

// ASCONF or ASCONF ACK (RFC 5061, 4.1). The first parameter of an ASCONF is an address of its sender.
struct Asconf {
  AsconfSerial serial;
  Parameters parameters;

  static std::optional<Asconf> Parse(const Chunk& chunk);
};

// A request in an ASCONF or a response in an ASCONF ACK (RFC 5061, 4.2).
struct AsconfParameter {
  uint32_t correlation = 0;
  ByteView body;  // an address parameter, or error causes

  static std::optional<AsconfParameter> Parse(const Parameter& parameter);
};

}  // namespace hitless::wire
