#include "host/packets/gso_batches.h"

#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/assert.h"
#include "host/system/socket.h"
#include "sctp/types/packet_list.h"
#include "wire/packet.h"

namespace hitless::host {
namespace {

// So a GSO batch stays within one UDP datagram, and passes an ordinary network's MTU.
constexpr size_t kLargestInGsoBatch = 1472;

using Packets = std::span<const OutgoingPacket* const>;

// The ports (RFC 9260, 3.1). Not the tag as well: a new association's INIT must not overtake the old one's last words.
uint32_t AssociationOf(ByteView packet) {
  uint32_t ports = 0;
  std::memcpy(&ports, packet.data(), std::min(packet.size(), sizeof ports));
  return ports;
}

bool IsOverUdp(const OutgoingPacket* packet) { return packet->datagram.route.transport == sctp::Transport::kUdp; }

bool GoTheSameWay(const OutgoingPacket& a, const OutgoingPacket& b) {
  return a.datagram.route == b.datagram.route && a.mark == b.mark && a.datagram.dscp == b.datagram.dscp &&
         a.datagram.hop_limit == b.datagram.hop_limit;
}

size_t LengthOfGsoBatch(Packets packets) {
  const auto size_of = [&](size_t index) { return packets[index]->datagram.packet.size(); };
  if (!IsOverUdp(packets[0]) || size_of(0) > kLargestInGsoBatch) return 1;
  size_t length = 1;
  while (length < packets.size() && size_of(length - 1) == size_of(0) && size_of(length) <= size_of(0) &&
         GoTheSameWay(*packets[length], *packets[0])) {
    ++length;
  }
  return length;
}

// What a GSO batch's message header points to, but for the packets.
class MessageHeader {
 public:
  msghdr Describe(const OutgoingPacket& first, std::span<iovec> packets, uint32_t mark_of_socket) {
    const sctp::Datagram& envelope = first.datagram;
    const sctp::Route& route = envelope.route;
    destination_ = {route.remote, IsOverUdp(&first) ? route.remote_udp_port : uint16_t{0}};
    msghdr header = {.msg_name = destination_.raw(),
                     .msg_namelen = destination_.size(),
                     .msg_iov = packets.data(),
                     .msg_iovlen = packets.size(),
                     .msg_control = control_.data()};
    if (first.mark != mark_of_socket) Add(header, SOL_SOCKET, SO_MARK, first.mark);
    const bool ipv4 = destination_.family() == AF_INET;
    const int ip = ipv4 ? SOL_IP : SOL_IPV6;
    if (envelope.dscp != 0) Add(header, ip, ipv4 ? IP_TOS : IPV6_TCLASS, envelope.dscp << 2);
    if (envelope.hop_limit != 0) Add(header, ip, ipv4 ? IP_TTL : IPV6_HOPLIMIT, int{envelope.hop_limit});
    if (packets.size() > 1) Add(header, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(packets.front().iov_len));
    return header;
  }

 private:
  void Add(msghdr& header, int level, int type, auto value) {
    auto* const option = new (&control_[header.msg_controllen])
        cmsghdr{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
    std::memcpy(CMSG_DATA(option), &value, sizeof value);
    header.msg_controllen += CMSG_SPACE(sizeof value);
  }

  SocketAddress destination_;
  alignas(cmsghdr) std::array<uint8_t, 4 * CMSG_SPACE(sizeof(uint32_t))> control_;
};

// One system call. Returns how many packets the kernel took; if none, errno says why.
size_t HandToKernel(Packets packets, bool in_gso_batches, const std::function<bool()>& too_late,
                    uint32_t mark_of_socket) {
  std::array<iovec, kMaxPacketsAtOnce> contents;
  std::array<MessageHeader, kMaxPacketsAtOnce> message_headers;
  std::array<mmsghdr, kMaxPacketsAtOnce> headers;
  for (size_t i = 0; i < packets.size(); ++i) {
    const ByteView content = packets[i]->datagram.packet;
    contents[i] = {const_cast<uint8_t*>(content.data()), content.size()};
  }
  unsigned gso_batches = 0;
  for (size_t at = 0; at < packets.size(); ++gso_batches) {
    const size_t length = in_gso_batches ? LengthOfGsoBatch(packets.subspan(at)) : 1;
    headers[gso_batches].msg_hdr =
        message_headers[gso_batches].Describe(*packets[at], std::span(contents).subspan(at, length), mark_of_socket);
    at += length;
  }
  if (too_late()) return packets.size();
  const int sent = sendmmsg(packets.front()->socket, headers.data(), gso_batches, 0);
  size_t taken = 0;
  for (int i = 0; i < sent; ++i) taken += headers[i].msg_hdr.msg_iovlen;
  return taken;
}

// A peer may list addresses that are not meant for us, and with two networks each of our addresses reaches only some of
// the peer's. That is learned by trying, and a path that has worked is reported as down. But a handshake goes to an
// address that the operator has named or that has just written to us, and without a route it leaves no other trace.
bool IsWorthReporting(const sctp::Datagram& datagram, int error) {
  return error != ENETUNREACH || wire::SeemsToBeginWith(wire::ChunkType::kInit, datagram.packet) ||
         wire::SeemsToBeginWith(wire::ChunkType::kInitAck, datagram.packet);
}

}  // namespace

// Each packet's place is one integer, whose last byte is where it was. An address counts only by its last bytes, so a
// clash costs at most a shorter batch.
void SortForGsoBatches(std::span<const OutgoingPacket*> packets) {
  HITLESS_ASSERT(packets.size() <= kMaxPacketsAtOnce);
  if (packets.size() < 2 || std::ranges::none_of(packets, IsOverUdp)) return;
  std::array<const OutgoingPacket*, kMaxPacketsAtOnce> unsorted;
  std::array<uint32_t, kMaxPacketsAtOnce> associations;
  std::array<uint64_t, kMaxPacketsAtOnce> places;
  std::ranges::copy(packets, unsorted.begin());
  for (size_t index = 0; index < packets.size(); ++index)
    associations[index] = AssociationOf(packets[index]->datagram.packet);
  for (size_t index = 0; index < packets.size(); ++index) {
    const sctp::Datagram& datagram = packets[index]->datagram;
    const uint64_t round = std::count(associations.begin(), associations.begin() + index, associations[index]);
    const uint64_t peer = wire::Load32(datagram.route.remote.octets, sizeof(IpAddress::octets) - sizeof(uint32_t));
    places[index] = round << 56 | peer << 24 | (~datagram.packet.size() & UINT16_MAX) << 8 | index;
  }
  std::sort(places.begin(), places.begin() + packets.size());
  for (size_t index = 0; index < packets.size(); ++index) packets[index] = unsorted[places[index] & UINT8_MAX];
}

SendOutcome SendSome(Packets packets, bool in_gso_batches, const std::function<bool()>& too_late,
                     uint32_t mark_of_socket) {
  size_t count = 0;
  while (count < std::min(packets.size(), kMaxPacketsAtOnce) && packets[count]->socket == packets[0]->socket &&
         packets[count]->opening == packets[0]->opening) {
    ++count;
  }
  Packets left = packets.first(count);
  for (const OutgoingPacket* packet : left) sctp::PrefetchPacket(packet->datagram);
  SendOutcome outcome{.taken = left.size()};
  // A GSO batch is refused on a narrow path, where its packets need fragmenting, and by some cards.
  while (!left.empty()) {
    size_t taken = HandToKernel(left, in_gso_batches, too_late, mark_of_socket);
    if (taken == 0 && !std::exchange(in_gso_batches, false)) {
      if (const int error = errno; IsWorthReporting(left.front()->datagram, error)) {
        outcome = {outcome.taken, outcome.lost + 1, error, left.front()->datagram.route};
      }
      taken = 1;
    }
    left = left.subspan(taken);
  }
  return outcome;
}

}  // namespace hitless::host
