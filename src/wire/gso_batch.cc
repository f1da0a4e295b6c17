#include "wire/gso_batch.h"

#include "wire/ip.h"
#include "wire/packet.h"

namespace hitless::wire {
namespace {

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
void MendHeaders(std::span<uint8_t> packet, const IpHeaders& headers) {
  const size_t udp_size = packet.size() - headers.ip_size;
  Store16(packet, headers.ip_size + 4, udp_size);
  if (packet[0] >> 4 == 6) return Store16(packet, 4, udp_size);
  Store16(packet, 2, packet.size());
  Store16(packet, 10, 0);
  Store16(packet, 10, InternetChecksum(packet.first(headers.ip_size)));
}

}  // namespace

std::vector<Bytes> UncoupleGsoBatch(ByteView frame, size_t ip_at) {
  const auto ip = IpHeaders::Parse(frame.subspan(std::min(ip_at, frame.size())));
  if (!ip || !ip->udp) return {};
  const ByteView headers = frame.first(ip_at + ip->size());
  const ByteView payload = frame.subspan(headers.size());
  const size_t step = SizeOfFirstPacket(payload);

  std::vector<Bytes> frames;
  for (size_t at = 0; step != 0 && at < payload.size(); at += step) {
    Bytes& cut = frames.emplace_back(headers.begin(), headers.end());
    Append(cut, payload.subspan(at, std::min(step, payload.size() - at)));
    MendHeaders(std::span(cut).subspan(ip_at), *ip);
  }
  return frames;
}

}  // namespace hitless::wire
