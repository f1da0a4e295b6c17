#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

// M3UA's messages (RFC 4666, 3).
namespace m3ua {

using Bytes = std::vector<uint8_t>;

inline constexpr uint32_t kPayloadProtocol = 3;

// The class and the type together (3.1.2).
enum class Kind : uint16_t {
  kError = 0x0000,
  kData = 0x0101,
  kAspUp = 0x0301,
  kHeartbeat = 0x0303,
  kAspUpAck = 0x0304,
  kAspDownAck = 0x0305,
  kHeartbeatAck = 0x0306,
  kAspActive = 0x0401,
  kAspActiveAck = 0x0403,
  kAspInactiveAck = 0x0404,
};

// 3.2.
enum class Tag : uint16_t { kRoutingContext = 0x0006, kProtocolData = 0x0210 };

struct Message {
  static std::optional<Message> Parse(std::span<const uint8_t> bytes);
  Bytes Encode() const;

  Kind kind = Kind::kError;
  std::map<Tag, Bytes> parameters;
};

// Big-endian numbers of `size` bytes.
void Put(Bytes& out, uint64_t number, size_t size);
uint64_t Get(std::span<const uint8_t> bytes, size_t offset, size_t size);

}  // namespace m3ua
