#include "host/packets/outgoing_batch.h"

#include <algorithm>
#include <cstring>

#include "base/assert.h"
#include "host/packets/uring.h"

namespace hitless::host {
namespace {

constexpr size_t kUsualPacketSize = 384;

// A control message that gives one packet its SO_MARK.
struct alignas(cmsghdr) MarkMessage {
  std::array<uint8_t, CMSG_SPACE(sizeof(uint32_t))> space;

  void Attach(uint32_t mark, msghdr& message) {
    message.msg_control = space.data();
    message.msg_controllen = space.size();
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {.cmsg_len = CMSG_LEN(sizeof mark), .cmsg_level = SOL_SOCKET, .cmsg_type = SO_MARK};
    std::memcpy(CMSG_DATA(header), &mark, sizeof mark);
  }
};

}  // namespace

OutgoingBatch::OutgoingBatch() {
  packets_.reserve(kCapacity);
  bytes_.reserve(kCapacity * kUsualPacketSize);
}

void OutgoingBatch::Add(int socket, const sctp::Datagram& datagram, uint32_t mark) {
  HITLESS_ASSERT(!full());
  const sctp::Route& route = datagram.route;
  // By peer, not by association: two threads that deliver to one peer's socket only wait for each other.
  packets_.push_back({.socket = socket,
                      .mark = mark,
                      .flow = Crc32c(route.remote.octets),
                      .offset = static_cast<uint32_t>(bytes_.size()),
                      .size = static_cast<uint32_t>(datagram.packet.size()),
                      .destination = SocketAddress(
                          route.remote, route.transport == sctp::Transport::kUdp ? route.remote_udp_port : 0)});
  Append(bytes_, datagram.packet);
}

OutgoingBatch::Losses OutgoingBatch::Send(Share share) const {
  std::array<const Packet*, kCapacity> chosen;
  auto end = chosen.begin();
  for (const Packet& packet : packets_) {
    if (packet.flow % share.count == share.index) *end++ = &packet;
  }
  Losses losses;
  for (auto first = chosen.begin(); first != end;) {
    const int socket = (*first)->socket;
    const auto on_socket = [&](const Packet* packet) { return packet->socket == socket; };
    const auto last = std::all_of(first, end, on_socket) ? end : std::stable_partition(first, end, on_socket);
    SendFrom(socket, {first, last}, losses);
    first = last;
  }
  return losses;
}

void OutgoingBatch::SendFrom(int socket, std::span<const Packet* const> packets, Losses& losses) const {
  std::array<mmsghdr, kCapacity> messages;
  std::array<iovec, kCapacity> contents;
  std::array<MarkMessage, kCapacity> marks;
  for (size_t i = 0; i < packets.size(); ++i) {
    const Packet& packet = *packets[i];
    contents[i] = {const_cast<uint8_t*>(bytes_.data() + packet.offset), packet.size};
    messages[i].msg_hdr = {.msg_name = const_cast<sockaddr*>(packet.destination.raw()),
                           .msg_namelen = packet.destination.size(),
                           .msg_iov = &contents[i],
                           .msg_iovlen = 1};
    if (packet.mark != 0) marks[i].Attach(packet.mark, messages[i].msg_hdr);
  }
  if (kUseRings) {
    const size_t failures = SendThroughRing(socket, std::span(messages).first(packets.size()));
    if (failures > 0) losses = {losses.packets + failures, errno};
    return;
  }
  for (size_t done = 0; done < packets.size();) {
    const int sent = sendmmsg(socket, &messages[done], static_cast<unsigned>(packets.size() - done), 0);
    if (sent < 0) losses = {losses.packets + 1, errno};
    done += static_cast<size_t>(std::max(sent, 1));
  }
}

}  // namespace hitless::host
