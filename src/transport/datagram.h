#pragma once

#include <cstring>
#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::transport {

// What begins every datagram of the link. Numbers travel as their low 32 bits.
//
// It is not encrypted, as TCP's header is not. The stream inside is TLS, so a forger on the path can end a connection
// and do nothing more, and one who is not on the path would have to guess the token.
struct Header {
  // Tells these datagrams from the heartbeats on the same port, which begin with a length that is never so great.
  static constexpr uint16_t kMagic = 0x4c48;

  enum class Kind : uint8_t {
    kData,             // the body is a segment of the stream
    kAcknowledgement,  // the body is a bitmap of the segments that have arrived, from `acknowledged` on
    kPadding,          // these two are CapacityProbe's
    kPaddingReport,
  };

  uint16_t magic = kMagic;
  Kind kind = Kind::kData;
  uint8_t tells_of_gaps = false;  // whatever this does not acknowledge had not arrived
  uint32_t held_us = 0;           // from the arrival of `latest` until this left
  uint64_t token = 0;
  uint32_t number = 0;        // new for every datagram, even one that repeats a segment (RFC 9000, 12.3)
  uint32_t segment = 0;       // of the body
  uint32_t acknowledged = 0;  // every segment before this has arrived
  uint32_t latest = 0;        // the highest datagram that has
};
static_assert(sizeof(Header) == 32);

struct Datagram {
  // Nothing unless it is of the connection that has this token.
  static std::optional<Datagram> Parse(ByteView bytes, uint64_t token) {
    Header header;
    if (bytes.size() < sizeof header) return std::nullopt;
    std::memcpy(&header, bytes.data(), sizeof header);
    if (header.magic != Header::kMagic || header.token != token) return std::nullopt;
    return Datagram{header, bytes.subspan(sizeof header)};
  }
  void AppendTo(Bytes& out, uint64_t token) const {
    Header stamped = header;
    stamped.token = token;
    Append(out, {reinterpret_cast<const uint8_t*>(&stamped), sizeof stamped});
    Append(out, body);
  }
  size_t size() const { return sizeof header + body.size(); }

  Header header;
  ByteView body;
};

// Numbers begin here, so that none can be taken for one below zero, and every connection soon sees them wrap.
inline constexpr uint64_t kFirstNumber = (uint64_t{1} << 32) - 100;
// From the oldest segment that is not acknowledged to the newest. Their bitmap fits one datagram.
inline constexpr size_t kMaxSpan = 8192;
inline constexpr size_t kLargestDatagram = 8960;  // for jumbo frames
// Most acknowledgements find data to ride on within this.
inline constexpr Duration kAcknowledgementDelay = 1ms;

// The number nearest to `near` that has these low bits.
constexpr uint64_t Widen(uint32_t low, uint64_t near) {
  return near + static_cast<uint64_t>(static_cast<int32_t>(low - static_cast<uint32_t>(near)));
}

}  // namespace hitless::transport
