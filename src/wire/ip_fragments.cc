#include "wire/ip_fragments.h"

#include <algorithm>

#include "base/assert.h"
#include "wire/ip.h"
#include "wire/writer.h"

namespace hitless::wire {
namespace {

enum class IpProtocol : uint8_t { kUdp = 17, kIpv6Fragment = 44, kSctp = 132 };

constexpr size_t kFragmentHeaderSize = 8;
constexpr size_t kFragmentUnit = 8;

struct Fragment {
  size_t offset = 0;
  size_t size = 0;
  bool is_last = false;
};

uint8_t ProtocolOf(const IpEnvelope& envelope) {
  return static_cast<uint8_t>(envelope.udp ? IpProtocol::kUdp : IpProtocol::kSctp);
}

void StoreChecksum(Bytes& bytes, size_t at, uint16_t checksum) {
  bytes[at] = checksum >> 8;
  bytes[at + 1] = checksum & 0xff;
}

// RFC 768. Both families' pseudo-headers add up to the addresses, the protocol and the length.
Bytes WithUdpHeader(const IpEnvelope& envelope, IpEnvelope::UdpPorts ports, ByteView packet) {
  constexpr size_t kChecksumAt = 6;
  const auto length = static_cast<uint16_t>(kUdpHeaderSize + packet.size());
  Bytes datagram;
  Writer writer(datagram);
  for (const uint16_t field : {ports.source, ports.destination, length, uint16_t{0}}) writer.Put16(field);
  Append(datagram, packet);

  Bytes summed;
  Writer(summed).Put32(uint32_t{ProtocolOf(envelope)} << 16 | length);
  for (const ByteView part : {envelope.source.bytes(), envelope.destination.bytes(), ByteView(datagram)}) {
    Append(summed, part);
  }
  summed.resize(summed.size() + summed.size() % 2, 0);
  const uint16_t checksum = InternetChecksum(summed);
  StoreChecksum(datagram, kChecksumAt, checksum == 0 ? UINT16_MAX : checksum);
  return datagram;
}

Bytes Ipv4HeaderOf(const IpEnvelope& envelope, const Fragment& fragment) {
  constexpr uint16_t kVersionAndSize = 0x4500, kMoreFragments = 0x2000;
  constexpr size_t kChecksumAt = 10;
  Bytes header;
  Writer writer(header);
  writer.Put16(kVersionAndSize | envelope.dscp << 2);
  writer.Put16(kIpv4HeaderSize + fragment.size);
  writer.Put16(std::max<uint16_t>(envelope.identification & 0xffff, 1));  // Linux would number each zero anew.
  writer.Put16((fragment.is_last ? 0 : kMoreFragments) | fragment.offset / kFragmentUnit);
  writer.Put16(envelope.hop_limit << 8 | ProtocolOf(envelope));
  writer.Put16(0);
  Append(header, envelope.source.bytes());
  Append(header, envelope.destination.bytes());
  StoreChecksum(header, kChecksumAt, InternetChecksum(header));
  return header;
}

Bytes Ipv6HeadersOf(const IpEnvelope& envelope, const Fragment& fragment) {
  constexpr uint32_t kVersion = 6 << 28;
  Bytes headers;
  Writer writer(headers);
  writer.Put32(kVersion | uint32_t{envelope.dscp} << 22);
  const bool is_whole = fragment.offset == 0 && fragment.is_last;  // Such a fragment may be dropped (RFC 8021).
  const uint8_t next_header = is_whole ? ProtocolOf(envelope) : static_cast<uint8_t>(IpProtocol::kIpv6Fragment);
  writer.Put16((is_whole ? 0 : kFragmentHeaderSize) + fragment.size);
  writer.Put16(next_header << 8 | envelope.hop_limit);
  Append(headers, envelope.source.bytes());
  Append(headers, envelope.destination.bytes());
  if (is_whole) return headers;
  writer.Put16(ProtocolOf(envelope) << 8);
  writer.Put16(fragment.offset | (fragment.is_last ? 0 : 1));
  writer.Put32(envelope.identification);
  return headers;
}

}  // namespace

std::vector<Bytes> CutIntoFragments(const IpEnvelope& envelope, ByteView packet, size_t mtu) {
  const bool is_ipv4 = envelope.source.family() == Family::kIpv4;
  const size_t headers_size = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize + kFragmentHeaderSize;
  HITLESS_ASSERT(mtu >= headers_size + kFragmentUnit);
  const Bytes whole =
      envelope.udp ? WithUdpHeader(envelope, *envelope.udp, packet) : Bytes(packet.begin(), packet.end());
  const bool fits = (is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize) + whole.size() <= mtu;
  const size_t most = fits ? whole.size() : (mtu - headers_size) / kFragmentUnit * kFragmentUnit;
  std::vector<Bytes> fragments;
  for (size_t offset = 0; offset < whole.size(); offset += most) {
    const Fragment fragment{offset, std::min(most, whole.size() - offset), offset + most >= whole.size()};
    fragments.push_back(is_ipv4 ? Ipv4HeaderOf(envelope, fragment) : Ipv6HeadersOf(envelope, fragment));
    Append(fragments.back(), ByteView(whole).subspan(offset, fragment.size));
  }
  return fragments;
}

}  // namespace hitless::wire
