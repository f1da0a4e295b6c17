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
  if (packet.size() >= wire::CommonHeader::kSize) keys_[index] = ShardKey::Of(wire::CommonHeader::Read(packet).tag);
  arrivals_[index] = arrival;
  if (!SeemsPlain(packet)) unusual_ |= Only(index);
  uint8_t* const copy = bytes_.get() + std::exchange(used_, used_ + packet.size());
  std::copy(packet.begin(), packet.end(), copy);
  datagrams_.emplace_back(datagram).packet = {copy, packet.size()};
}

SortedPackets::Set SortedPackets::OfShard(size_t shard, size_t shards) const {
  // A shard has a range of keys, and the compiler compares many at once.
  const auto first_of = [&](size_t number) { return (number * ShardKey::kValues + shards - 1) / shards; };
  const auto first = static_cast<uint8_t>(first_of(shard)), width = static_cast<uint8_t>(first_of(shard + 1) - first);
  std::array<uint8_t, kMostPackets> are_ours{};
  for (size_t index = 0; index < kMostPackets; ++index)
    are_ours[index] = static_cast<uint8_t>(keys_[index].value - first) < width;
  constexpr uint64_t kGathersLowBits = 0x0102040810204080;  // of eight bytes, into the highest
  Set set = 0;
  size_t at = 0;
  for (const uint64_t eight : std::bit_cast<std::array<uint64_t, kMostPackets / 8>>(are_ours))
    set |= (eight * kGathersLowBits >> 56) << std::exchange(at, at + 8);
  return datagrams_.size() == kMostPackets ? set : set & (Only(datagrams_.size()) - 1);
}

}  // namespace hitless::sctp
