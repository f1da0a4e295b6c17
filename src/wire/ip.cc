#include "wire/ip.h"

#include "wire/tlv.h"

namespace hitless::wire {

std::optional<IpHeaders> IpHeaders::Parse(ByteView packet) {
  constexpr uint8_t kUdp = 17;
  const auto address = [&](size_t at, size_t size) { return *IpAddress::FromBytes(packet.subspan(at, size)); };
  IpHeaders headers;
  if (packet.size() >= kIpv4HeaderSize && packet[0] >> 4 == 4) {
    headers = {address(12, 4), address(16, 4), (packet[0] & 0xfu) * size_t{4}, packet[9] == kUdp};
  } else if (packet.size() >= kIpv6HeaderSize && packet[0] >> 4 == 6) {
    headers = {address(8, 16), address(24, 16), kIpv6HeaderSize, packet[6] == kUdp};
  }
  if (headers.ip_size < kIpv4HeaderSize || headers.size() > packet.size()) return std::nullopt;
  return headers;
}

uint16_t InternetChecksum(ByteView bytes) {
  uint32_t sum = 0;
  for (size_t at = 0; at < bytes.size(); at += 2) sum += Load16(bytes, at);
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16);
  return static_cast<uint16_t>(~sum);
}

}  // namespace hitless::wire
