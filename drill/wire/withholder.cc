#include "withholder.h"

#include <isa-l/crc.h>
#include <linux/if_ether.h>
#include <netinet/in.h>

#include <algorithm>

namespace hitless::drill {
namespace {

constexpr std::size_t kIp = ETH_HLEN;
constexpr std::size_t kIpv6Header = 40;
constexpr std::size_t kUdpHeader = 8;
constexpr std::size_t kSctpHeader = 12;
constexpr std::size_t kDataHeader = 16;
constexpr std::uint16_t kSctpOverUdpPort = 9899;  // RFC 6951
constexpr std::uint8_t kDataChunk = 0;

// Where the headers of a frame begin.
struct Layout {
  bool ipv6;
  std::size_t transport;
  std::size_t sctp;
};

std::uint64_t Read(const Frame& frame, std::size_t at, std::size_t bytes) {
  std::uint64_t value = 0;
  for (std::size_t i = 0; i < bytes; ++i) value = value << 8 | frame[at + i];
  return value;
}

void Write16(Frame& frame, std::size_t at, std::size_t value) {
  frame[at] = value >> 8;
  frame[at + 1] = value;
}

std::optional<Layout> Locate(const Frame& frame) {
  if (frame.size() < kIp + kIpv6Header + kUdpHeader) return std::nullopt;  // Too short to hold DATA.
  const bool ipv6 = Read(frame, kIp - 2, 2) == ETH_P_IPV6;
  const bool whole_ipv4 = Read(frame, kIp - 2, 2) == ETH_P_IP && (Read(frame, kIp + 6, 2) & 0x3FFF) == 0;
  if (!ipv6 && !whole_ipv4) return std::nullopt;
  const std::size_t transport = kIp + (ipv6 ? kIpv6Header : (frame[kIp] & 0x0F) * 4);
  const std::uint8_t protocol = frame[kIp + (ipv6 ? 6 : 9)];
  if (transport + kUdpHeader + kSctpHeader > frame.size()) return std::nullopt;
  if (protocol == IPPROTO_SCTP) return Layout{ipv6, transport, transport};
  if (protocol != IPPROTO_UDP || Read(frame, transport + 2, 2) != kSctpOverUdpPort) return std::nullopt;
  return Layout{ipv6, transport, transport + kUdpHeader};
}

// RFC 1071. Every range here has an even length.
std::uint32_t Sum(const Frame& frame, std::size_t begin, std::size_t end) {
  std::uint32_t sum = 0;
  for (std::size_t at = begin; at + 1 < end; at += 2) sum += Read(frame, at, 2);
  return sum;
}

std::uint16_t Complement(std::uint32_t sum) {
  while (sum > 0xFFFF) sum = (sum & 0xFFFF) + (sum >> 16);
  return sum == 0xFFFF ? 0xFFFF : ~sum;  // RFC 768: 0 would mean that there is no checksum.
}

// Mends the lengths and checksums of a frame that has shrunk.
void Reseal(Frame& frame, const Layout& layout) {
  std::fill_n(&frame[layout.sctp + 8], 4, 0);
  const std::uint32_t crc = ~crc32_iscsi(&frame[layout.sctp], static_cast<int>(frame.size() - layout.sctp), ~0U);
  for (int i = 0; i < 4; ++i) frame[layout.sctp + 8 + i] = crc >> 8 * i;

  const std::size_t length = frame.size() - layout.transport;
  if (layout.ipv6) {
    Write16(frame, kIp + 4, length);
  } else {
    Write16(frame, kIp + 2, frame.size() - kIp);
    Write16(frame, kIp + 10, 0);
    Write16(frame, kIp + 10, Complement(Sum(frame, kIp, layout.transport)));
  }
  if (layout.sctp == layout.transport) return;
  Write16(frame, layout.transport + 4, length);
  Write16(frame, layout.transport + 6, 0);
  const std::uint32_t addresses = layout.ipv6 ? Sum(frame, kIp + 8, kIp + 40) : Sum(frame, kIp + 12, kIp + 20);
  Write16(frame, layout.transport + 6,
          Complement(addresses + IPPROTO_UDP + length + Sum(frame, layout.transport, frame.size())));
}

}  // namespace

bool Withholder::Filter(Frame& frame, unsigned round) {
  const std::optional<Layout> layout = Locate(frame);
  if (!layout) return true;
  const std::size_t size_before = frame.size();
  for (std::size_t at = layout->sctp + kSctpHeader; at + kDataHeader <= frame.size();) {
    const std::size_t length = std::min<std::size_t>((Read(frame, at + 2, 2) + 3) / 4 * 4, frame.size() - at);
    if (length == 0) break;
    if (frame[at] == kDataChunk &&
        Withholds(associations_[Read(frame, layout->sctp, 8)], Read(frame, at + 4, 4), round)) {
      frame.erase(frame.begin() + at, frame.begin() + at + length);
    } else {
      at += length;
    }
  }
  if (frame.size() == size_before) return true;
  Reseal(frame, *layout);
  return frame.size() > layout->sctp + kSctpHeader;
}

bool Withholder::Withholds(Association& association, std::uint32_t tsn, unsigned round) {
  // Only a chunk that has never passed leaves a gap.
  if (!association.highest_tsn || static_cast<std::int32_t>(tsn - *association.highest_tsn) > 0) {
    association.highest_tsn = tsn;
    if (association.round != round) association.withheld_tsn = tsn;
    association.round = round;
  }
  return round != 0 && association.round == round && association.withheld_tsn == tsn;
}

}  // namespace hitless::drill
