#include "host/packets/packet_list.h"

namespace hitless::host {

void PacketList::Add(const OutgoingPacket& packet) {
  entries_.push_back({packet.envelope, static_cast<uint32_t>(packet.content.size()), bytes_.size()});
  Append(bytes_, packet.content);
}

void PacketList::TakeAll(PacketList& others) {
  if (empty()) return std::swap(*this, others);
  for (size_t i = 0; i < others.size(); ++i) Add(others[i]);
  others.DropFront(others.size());
}

void PacketList::DropFront(size_t count) {
  constexpr size_t kMaxIdleCapacity = 64 * kKiB;
  first_ += count;
  if (!empty()) return;
  if (bytes_.capacity() > kMaxIdleCapacity) *this = {};
  entries_.clear();
  bytes_.clear();
  first_ = 0;
}

OutgoingPacket PacketList::operator[](size_t index) const {
  const Entry& entry = entries_[first_ + index];
  return {entry.envelope, ByteView(bytes_).subspan(entry.offset, entry.size)};
}

}  // namespace hitless::host
