// The peer's binary formats: schedule entries, records and payloads. All are little-endian. README.md explains them.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

namespace hitless::peer {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint32_t kEveryAssociation = 0xFFFFFFFF;  // In a record: none in particular, or a stranger.
inline constexpr uint32_t kSmallestMessage = 32;
inline constexpr uint32_t kLargestMessage = 1 << 20;

enum class Kind : uint8_t {
  // What a schedule or a command may ask for. All but kSend are also recorded when they are carried out.
  kSend = 1,
  kOpen = 2,
  kClose = 3,
  kAbort = 4,
  kStopReading = 5,
  kResumeReading = 6,
  kWake = 7,
  kQuit = 8,
  // What became of a message.
  kSent = 16,
  kNotOffered = 17,
  kDropped = 18,
  kSendFailed = 19,
  kReceived = 20,
  // What became of an association.
  kDialed = 32,
  kUp = 33,
  kRestarted = 34,
  kClosed = 35,
  kLost = 36,
  kDialFailed = 37,
  kShutdownReceived = 38,
  kPathChanged = 39,
  kRemoteError = 40,
  kPartialDeliveryAborted = 41,
  kOtherEvent = 42,
  // What became of the process.
  kLaunched = 48,
  kStarted = 49,
};

enum Flag : uint8_t {
  kUnordered = 1,
  kDormant = 2,       // kSend: offer it only after kWake.
  kWaited = 4,        // kSent: the stack had no room when it fell due.
  kCorrupt = 8,       // kReceived: not a valid payload.
  kMisrouted = 16,    // kReceived: the payload names another association, stream or ordering than it came with.
  kTransmitted = 32,  // kSendFailed: it had been on the wire.
  kEchoed = 64,       // Not from the schedule, but an echo.
};

struct Entry {
  int64_t due_ns;
  uint64_t id;
  uint32_t association;
  uint32_t size;
  uint32_t protocol;  // The payload protocol identifier, as a number.
  uint16_t stream;
  Kind kind;
  uint8_t flags;
};
static_assert(sizeof(Entry) == 32);

struct Record {
  int64_t time_ns;
  Entry entry;
};
static_assert(sizeof(Record) == 40);

struct PayloadHeader {
  uint64_t id;
  int64_t due_ns;
  uint32_t association;
  uint32_t size;
  uint16_t stream;
  uint16_t flags;  // kUnordered or 0.
  uint32_t check;
};
static_assert(sizeof(PayloadHeader) == kSmallestMessage);

inline constexpr uint64_t kPayloadStep = 0x9E3779B97F4A7C15;

inline uint64_t PayloadSeed(const PayloadHeader& header) {
  uint64_t seed = 0;
  for (const uint64_t word :
       {header.id, static_cast<uint64_t>(header.due_ns), header.association | uint64_t{header.size} << 32,
        header.stream | uint64_t{header.flags} << 16}) {
    seed = (seed + word + 1) * kPayloadStep;
    seed ^= seed >> 32;
  }
  return seed;
}

// Writes the `message.size` bytes of a message's payload.
inline void WritePayload(const Entry& message, uint8_t* out) {
  PayloadHeader header{message.id,
                       message.due_ns,
                       message.association,
                       message.size,
                       message.stream,
                       static_cast<uint16_t>(message.flags & kUnordered),
                       0};
  uint64_t word = PayloadSeed(header);
  header.check = static_cast<uint32_t>(word);
  std::memcpy(out, &header, sizeof header);
  size_t at = sizeof header;
  for (word += kPayloadStep; at + sizeof word <= message.size; at += sizeof word, word += kPayloadStep) {
    std::memcpy(out + at, &word, sizeof word);
  }
  std::memcpy(out + at, &word, message.size - at);
}

// Returns the header if every byte of the payload is right.
inline std::optional<PayloadHeader> CheckPayload(std::span<const uint8_t> payload) {
  PayloadHeader header;
  if (payload.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, payload.data(), sizeof header);
  uint64_t word = PayloadSeed(header);
  if (header.size != payload.size() || header.check != static_cast<uint32_t>(word)) return std::nullopt;
  size_t at = sizeof header;
  for (word += kPayloadStep; at + sizeof word <= payload.size(); at += sizeof word, word += kPayloadStep) {
    if (std::memcmp(payload.data() + at, &word, sizeof word) != 0) return std::nullopt;
  }
  if (std::memcmp(payload.data() + at, &word, payload.size() - at) != 0) return std::nullopt;
  return header;
}

}  // namespace hitless::peer
