#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

// The simulated peer's own reading of RFC 9260, 3. It shares nothing with src/wire, so that the two check each other.
namespace hitless::sim {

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
  kAuth = 15,
  kAsconfAck = 0x80,
  kAsconf = 0xc1,
};

inline constexpr uint8_t kTagReflected = 1;
inline constexpr uint8_t kLastFragment = 1;
inline constexpr uint8_t kFirstFragment = 2;
inline constexpr uint8_t kUnordered = 4;
inline constexpr uint8_t kSackImmediately = 8;

// Reads big-endian numbers. Past the end it yields zeros, and ok() is false.
class Reader {
 public:
  explicit Reader(ByteView bytes) : bytes_(bytes) {}

  uint8_t U8() { return Number(1); }
  uint16_t U16() { return Number(2); }
  uint32_t U32() { return Number(4); }
  ByteView Take(size_t size);
  ByteView rest() const { return bytes_; }
  bool ok() const { return ok_; }

 private:
  uint32_t Number(size_t size);

  ByteView bytes_;
  bool ok_ = true;
};

struct Writer {
  Bytes bytes;

  Writer& U8(uint8_t value) {
    bytes.push_back(value);
    return *this;
  }
  Writer& U16(uint16_t value) { return U8(value >> 8).U8(value); }
  Writer& U32(uint32_t value) { return U16(value >> 16).U16(value); }
  // A parameter, or a chunk if `type` has the flags in its low byte.
  Writer& Tlv(uint16_t type, ByteView value);
};

struct Chunk {
  ChunkType type = ChunkType::kData;
  uint8_t flags = 0;
  Bytes value;

  size_t size() const { return 4 + (value.size() + 3) / 4 * 4; }
};

struct Parameter {
  uint16_t type = 0;
  ByteView value;
};
std::optional<std::vector<Parameter>> ParseParameters(ByteView bytes);

struct Packet {
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t tag = 0;
  std::vector<Chunk> chunks;

  static std::optional<Packet> Parse(ByteView bytes);
  Bytes Build() const;
  bool Has(ChunkType type) const;
  std::string ToString() const;
};

}  // namespace hitless::sim
