#include "wire/train.h"

#include "wire/packet.h"

namespace hitless::wire {
namespace {

constexpr size_t kIpv4HeaderSize = 20;
constexpr size_t kIpv6HeaderSize = 40;
constexpr size_t kUdpHeaderSize = 8;
constexpr uint8_t kUdp = 17;

// Zero unless a packet ends, after some chunk, before the payload does.
size_t SizeOfFirstPacket(ByteView payload) {
  for (size_t end = CommonHeader::kSize; end + kTlvHeaderSize <= payload.size();) {
    end += std::max(Padded(Load16(payload, end + 2)), kTlvHeaderSize);
    if (end < payload.size() && HasValidChecksum(payload.first(end))) return end;
  }
  return 0;
}

void Store16(std::span<uint8_t> bytes, size_t at, size_t value) {
  bytes[at] = static_cast<uint8_t>(value >> 8);
  bytes[at + 1] = static_cast<uint8_t>(value);
}

// The UDP checksum is left to the card, as it is in every other frame that a capture sees leaving.
void MendHeaders(std::span<uint8_t> packet, size_t udp_at) {
  Store16(packet, udp_at + 4, packet.size() - udp_at);
  if (udp_at == kIpv6HeaderSize) return Store16(packet, 4, packet.size() - udp_at);
  Store16(packet, 2, packet.size());
  Store16(packet, 10, 0);
  uint32_t sum = 0;  // RFC 1071
  for (size_t at = 0; at < udp_at; at += 2) sum += Load16(packet, at);
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  Store16(packet, 10, ~sum);
}

}  // namespace

std::vector<Bytes> UncoupleTrain(ByteView frame, size_t ip_at) {
  if (frame.size() < ip_at + kIpv6HeaderSize + kUdpHeaderSize) return {};
  const ByteView ip = frame.subspan(ip_at);
  const bool is_ipv4 = ip[0] == 0x45 && ip[9] == kUdp;
  if (!is_ipv4 && (ip[0] >> 4 != 6 || ip[6] != kUdp)) return {};
  const size_t udp_at = is_ipv4 ? kIpv4HeaderSize : kIpv6HeaderSize;
  const ByteView headers = frame.first(ip_at + udp_at + kUdpHeaderSize);
  const ByteView payload = frame.subspan(headers.size());
  const size_t step = SizeOfFirstPacket(payload);

  std::vector<Bytes> frames;
  for (size_t at = 0; step != 0 && at < payload.size(); at += step) {
    Bytes& cut = frames.emplace_back(headers.begin(), headers.end());
    Append(cut, payload.subspan(at, std::min(step, payload.size() - at)));
    MendHeaders(std::span(cut).subspan(ip_at), udp_at);
  }
  return frames;
}

}  // namespace hitless::wire
