#pragma once

#include "base/strong.h"

// The numbers of RFC 9260, 3 and of the extensions that we speak.
namespace hitless::wire {

using Tsn = Serial<struct TsnTag, uint32_t>;
using Ssn = Serial<struct SsnTag, uint16_t>;
using AsconfSerial = Serial<struct AsconfSerialTag, uint32_t>;
using VerificationTag = Strong<struct VerificationTagTag, uint32_t>;

enum class ChunkType : uint8_t {
  kData = 0,
  kInit = 1,
  kInitAck = 2,
  kSack = 3,
  kHeartbeat = 4,
  kHeartbeatAck = 5,
  kAbort = 6,
  kShutdown = 7,
  kShutdownAck = 8,
  kError = 9,
  kCookieEcho = 10,
  kCookieAck = 11,
  kShutdownComplete = 14,
  kAuth = 15,         // RFC 4895
  kAsconfAck = 0x80,  // RFC 5061
  kPad = 0x84,        // RFC 4820
  kAsconf = 0xc1,
};

enum class ParameterType : uint16_t {
  kHeartbeatInfo = 1,
  kIpv4Address = 5,
  kIpv6Address = 6,
  kStateCookie = 7,
  kUnrecognized = 8,
  kCookiePreservative = 9,
  kHostName = 11,
  kSupportedAddressTypes = 12,
  kRandom = 0x8002,  // RFC 4895
  kChunkList = 0x8003,
  kHmacAlgorithms = 0x8004,
  kSupportedExtensions = 0x8008,  // RFC 5061
  kAddAddress = 0xc001,
  kDeleteAddress = 0xc002,
  kErrorIndication = 0xc003,
  kSetPrimary = 0xc004,
  kSuccessIndication = 0xc005,
};

enum class CauseCode : uint16_t {
  kInvalidStream = 1,
  kMissingParameter = 2,
  kStaleCookie = 3,
  kOutOfResource = 4,
  kUnresolvableAddress = 5,
  kUnrecognizedChunk = 6,
  kInvalidParameter = 7,
  kUnrecognizedParameters = 8,
  kNoUserData = 9,
  kCookieWhileShuttingDown = 10,
  kRestartWithNewAddresses = 11,
  kUserInitiatedAbort = 12,
  kProtocolViolation = 13,
  kDeleteLastAddress = 0xa0,  // RFC 5061
  kResourceShortage = 0xa1,
  kDeleteSourceAddress = 0xa2,
  kIllegalAsconfAck = 0xa3,
  kRequestRefused = 0xa4,
  kUnsupportedHmac = 0x105,  // RFC 4895
};

// The T bit of ABORT and SHUTDOWN COMPLETE: the packet carries the sender's own tag, not the receiver's.
inline constexpr uint8_t kTagReflected = 1;

// What the two high bits of a type tell a receiver that does not know it (RFC 9260, 3.2 and 3.2.1).
struct IfUnrecognized {
  bool carry_on;
  bool report;
};

constexpr IfUnrecognized ActionFor(ChunkType type) {
  const auto bits = static_cast<uint8_t>(type);
  return {.carry_on = (bits & 0x80) != 0, .report = (bits & 0x40) != 0};
}

constexpr IfUnrecognized ActionFor(ParameterType type) {
  const auto bits = static_cast<uint16_t>(type);
  return {.carry_on = (bits & 0x8000) != 0, .report = (bits & 0x4000) != 0};
}

}  // namespace hitless::wire
