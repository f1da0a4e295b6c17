// The capture's file format: a run of 40-byte sightings, in the order in which the frames entered the switch.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace hitless::judge {

// The port through which a frame entered the switch.
enum class Origin : uint8_t { kMachineA = 0, kMachineB = 1, kPeers = 2 };  // The spares follow.

// In the order of Origin.
inline constexpr std::array<std::string_view, 12> kMachineNames{"a",  "b",  "",   "s1", "s2", "s3",
                                                                "s4", "s5", "s6", "s7", "s8", "s9"};

inline std::optional<Origin> MachineCalled(std::string_view name) {
  const auto found = std::find(kMachineNames.begin(), kMachineNames.end(), name);
  if (name.empty() || found == kMachineNames.end()) return std::nullopt;
  return static_cast<Origin>(found - kMachineNames.begin());
}

// RFC 9260, 3.2. The other types are recorded too, but nothing depends on them.
enum class ChunkType : uint8_t {
  kData = 0,
  kInit = 1,
  kInitAck = 2,
  kSack = 3,
  kAbort = 6,
  kShutdown = 7,
  kShutdownAck = 8,
  kCookieEcho = 10,
  kCookieAck = 11,
  kShutdownComplete = 14,
};

inline constexpr uint8_t kLastFragment = 1;   // RFC 9260, 3.3.1.
inline constexpr uint8_t kFirstFragment = 2;  // RFC 9260, 3.3.1.
inline constexpr uint8_t kTagReflected = 1;   // RFC 9260, 3.3.7 and 3.3.13.

// A follower sends its primary's packets with a hop limit of 255 - 8 * (epoch mod 16). All others have less than 128.
inline constexpr unsigned kEpochResidues = 16;

using IpAddress = std::array<uint8_t, 16>;  // IPv4 is mapped, as in RFC 4291, 2.5.5.2.

struct Sighting {
  enum class Kind : uint8_t {
    kFirstChunk = 1,   // Of a packet.
    kNextChunk = 2,    // Or the next three gap blocks of a long SACK.
    kAddress = 3,      // From here on, the number `source` stands for `address`.
    kUnreachable = 4,  // An ICMP or ICMPv6 destination unreachable.
    kUndecodable = 5,  // A fragment, or UDP or SCTP that is not a well-formed SCTP packet.
    kDropped = 6,      // The ring was full for `dropped` frames.
    kEnd = 7,          // The capture ended in order.
    kForwarded = 8,    // The next packet says that it was sent for the mate, in an epoch with the residue `flags`.
  };
  struct Data {
    uint32_t tsn;
    uint32_t digest;       // Of all that a retransmission must repeat: flags, stream, number, protocol and payload.
    uint32_t association;  // The message's identity, if this is its first fragment.
    uint32_t id;
  };
  struct Gap {
    uint16_t start;  // 0 in an unused block.
    uint16_t end;
  };
  struct Acknowledgement {  // SACK or SHUTDOWN.
    uint32_t cumulative_tsn;
    std::array<Gap, 3> gaps;
  };
  struct Initiation {  // INIT or INIT-ACK.
    uint32_t tag;
    uint32_t initial_tsn;
  };

  int64_t time_ns;
  uint32_t tag;
  uint16_t source;
  uint16_t destination;
  uint16_t source_port;
  uint16_t destination_port;
  Kind kind;
  Origin origin;
  ChunkType type;
  uint8_t flags;
  union {
    Data data;
    Acknowledgement acknowledgement;
    Initiation initiation;
    IpAddress address;
    uint64_t dropped;
  };
};
static_assert(sizeof(Sighting) == 40);

}  // namespace hitless::judge
