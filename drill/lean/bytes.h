#pragma once

#include <cstdint>
#include <span>

// SCTP's numbers (RFC 9260, 3), and its byte order.
namespace hitless::lean {

using Bytes = std::span<const uint8_t>;

enum Chunk : uint8_t {
  kData = 0,
  kInit = 1,
  kInitAck = 2,
  kSack = 3,
  kHeartbeat = 4,
  kHeartbeatAck = 5,
  kAbort = 6,
  kCookieEcho = 10,
  kCookieAck = 11,
};

inline constexpr size_t kCommonHeader = 12;
inline constexpr size_t kDataHeader = 16;
inline constexpr size_t kLargestPacket = 1500 - 20 - 8;
inline constexpr size_t kLargestMessage = kLargestPacket - kCommonHeader - kDataHeader;
inline constexpr uint8_t kWholeMessage = 3;
inline constexpr uint8_t kSackAtOnce = 8;

constexpr size_t Padded(size_t size) { return (size + 3) & ~size_t{3}; }
constexpr bool IsBefore(uint32_t tsn, uint32_t other) { return static_cast<int32_t>(tsn - other) < 0; }

inline uint16_t Get16(Bytes bytes, size_t at) { return bytes[at] << 8 | bytes[at + 1]; }
inline uint32_t Get32(Bytes bytes, size_t at) { return uint32_t{Get16(bytes, at)} << 16 | Get16(bytes, at + 2); }

inline void Put16(uint8_t* at, size_t value) {
  at[0] = value >> 8;
  at[1] = value;
}

inline void Put32(uint8_t* at, uint32_t value) {
  Put16(at, value >> 16);
  Put16(at + 2, value);
}

// Chunks and parameters alike. `visit` gets each whole, with its four bytes of header.
void ForEachItem(Bytes bytes, auto&& visit) {
  while (bytes.size() >= 4 && Get16(bytes, 2) >= 4 && Get16(bytes, 2) <= bytes.size()) {
    visit(bytes.first(Get16(bytes, 2)));
    bytes = bytes.subspan(std::min(bytes.size(), Padded(Get16(bytes, 2))));
  }
}

}  // namespace hitless::lean
