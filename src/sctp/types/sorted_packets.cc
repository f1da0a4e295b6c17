#include "sctp/types/sorted_packets.h"

#include "base/assert.h"

namespace hitless::sctp {
namespace {

// Control chunks precede DATA (RFC 9260, 6.10), so it looks no further than the first.
bool SeemsPlain(ByteView packet) {
  using enum wire::ChunkType;
  constexpr size_t kFirst = wire::CommonHeader::kSize;
  if (packet.size() < kFirst + wire::kTlvHeaderSize) return false;
  if (!wire::SeemsToBeginWith(kSack, packet)) return wire::SeemsToBeginWith(kData, packet);
  const size_t second = kFirst + wire::Padded(wire::Load16(packet, kFirst + 2));
  return second >= packet.size() || wire::ChunkType{packet[second]} == kData;
}

}  // namespace

std::unique_ptr<SortedPackets> SortedPackets::Read(std::span<const Datagram> datagrams) {
  size_t room = 0;
  for (const Datagram& datagram : datagrams) room += datagram.packet.size();
  auto sorted = std::make_unique<SortedPackets>(room);
  for (Datagram datagram : datagrams) {
    datagram.checksum_verified = datagram.IsIntact();
    sorted->Add(datagram, Arrival::kDirect);
  }
  return sorted;
}

void SortedPackets::Add(const Datagram& datagram, Arrival arrival) {
  HITLESS_ASSERT(HasRoomFor(datagram));
  const ByteView packet = datagram.packet;
  const size_t index = datagrams_.size();
  const bool has_tag = packet.size() >= wire::CommonHeader::kSize;
  keys_.Put(index, has_tag ? ShardKey::Of(wire::CommonHeader::Read(packet).tag) : ShardKey{});
  arrivals_[index] = arrival;
  if (!SeemsPlain(packet)) unusual_ |= Only(index);
  uint8_t* const copy = bytes_.get() + std::exchange(used_, used_ + packet.size());
  std::copy(packet.begin(), packet.end(), copy);
  datagrams_.emplace_back(datagram).packet = {copy, packet.size()};
}

}  // namespace hitless::sctp
