#include "host/packets/packet_source.h"

namespace hitless::host {
namespace {

// Not a power of two, or the heads of all packets would compete for the same few cache lines.
constexpr size_t kSlotSize = 64 * kKiB + 448;

}  // namespace

ReceiveSpace::ReceiveSpace() : bytes_(std::make_unique_for_overwrite<uint8_t[]>(kSlots * kSlotSize)) {
  for (size_t i = 0; i < kSlots; ++i) {
    slots_[i] = {&bytes_[i * kSlotSize], kSlotSize};
    messages_[i].msg_hdr = {
        .msg_name = senders_[i].raw(), .msg_namelen = sizeof(SocketAddress), .msg_iov = &slots_[i], .msg_iovlen = 1};
  }
}

size_t ReceiveSpace::Fill(int socket) {
  const auto filled = static_cast<size_t>(std::max(0, recvmmsg(socket, messages_.data(), kSlots, 0, nullptr)));
  for (size_t i = 0; i < filled; ++i) messages_[i].msg_hdr.msg_namelen = sizeof(SocketAddress);
  return filled;
}

}  // namespace hitless::host
