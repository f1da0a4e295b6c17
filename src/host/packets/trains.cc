#include "host/packets/trains.h"

#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <tuple>

namespace hitless::host {
namespace {

constexpr size_t kMaxPacketsAtOnce = 40;
// So a train stays within one UDP datagram, and passes an ordinary network's MTU.
constexpr size_t kLargestInTrain = 1472;

using Packets = std::span<const OutgoingPacket>;

// The ports (RFC 9260, 3.1). Not the tag as well: a new association's INIT must not overtake the old one's last words.
uint32_t AssociationOf(ByteView packet) {
  uint32_t ports = 0;
  std::memcpy(&ports, packet.data(), std::min(packet.size(), sizeof ports));
  return ports;
}

// Returns the first packets that share a socket. If `sorted`: each association's first, from large to small, then each
// one's second.
Packets Marshal(const PacketList& list, bool sorted, std::span<OutgoingPacket, kMaxPacketsAtOnce> space) {
  struct Place {
    uint32_t association;
    size_t round;
    size_t size;
    size_t index;
  };
  std::array<Place, kMaxPacketsAtOnce> places;
  size_t count = 0;
  for (; count < std::min(list.size(), space.size()); ++count) {
    const OutgoingPacket packet = list[count];
    if (packet.envelope.socket != list[0].envelope.socket) break;
    Place& place = places[count] = {AssociationOf(packet.content), 0, packet.content.size(), count};
    for (size_t earlier = 0; earlier < count; ++earlier) {
      place.round += places[earlier].association == place.association;
    }
  }
  std::sort(places.begin(), places.begin() + (sorted ? count : 0), [](const Place& a, const Place& b) {
    return std::tie(a.round, b.size, a.index) < std::tie(b.round, a.size, b.index);
  });
  for (size_t i = 0; i < count; ++i) space[i] = list[places[i].index];
  return space.first(count);
}

size_t LengthOfTrain(Packets packets) {
  const OutgoingPacket& first = packets.front();
  const size_t size = first.content.size();
  const bool is_udp = first.envelope.destination.port() != 0;
  if (!is_udp || size > kLargestInTrain) return 1;
  size_t length = 1;
  while (length < packets.size() && packets[length].envelope == first.envelope &&
         packets[length - 1].content.size() == size && packets[length].content.size() <= size) {
    ++length;
  }
  return length;
}

// What a train's message header points to, but for the packets.
class Waybill {
 public:
  msghdr Describe(const Envelope& envelope, std::span<iovec> packets) {
    destination_ = envelope.destination;
    msghdr header = {.msg_name = destination_.raw(),
                     .msg_namelen = destination_.size(),
                     .msg_iov = packets.data(),
                     .msg_iovlen = packets.size(),
                     .msg_control = control_.data()};
    if (envelope.mark != 0) Add(header, SOL_SOCKET, SO_MARK, envelope.mark);
    const bool ipv4 = destination_.address().family() == Family::kIpv4;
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
size_t HandToKernel(Packets packets, bool in_trains, const std::function<bool()>& too_late) {
  std::array<iovec, kMaxPacketsAtOnce> contents;
  std::array<Waybill, kMaxPacketsAtOnce> waybills;
  std::array<mmsghdr, kMaxPacketsAtOnce> headers;
  for (size_t i = 0; i < packets.size(); ++i) {
    contents[i] = {const_cast<uint8_t*>(packets[i].content.data()), packets[i].content.size()};
  }
  unsigned trains = 0;
  for (size_t at = 0; at < packets.size(); ++trains) {
    const size_t length = in_trains ? LengthOfTrain(packets.subspan(at)) : 1;
    headers[trains].msg_hdr = waybills[trains].Describe(packets[at].envelope, std::span(contents).subspan(at, length));
    at += length;
  }
  if (too_late()) return packets.size();
  const int sent = sendmmsg(packets.front().envelope.socket, headers.data(), trains, 0);
  size_t taken = 0;
  for (int i = 0; i < sent; ++i) taken += headers[i].msg_hdr.msg_iovlen;
  return taken;
}

}  // namespace

SendOutcome SendSome(PacketList& packets, bool in_trains, const std::function<bool()>& too_late) {
  std::array<OutgoingPacket, kMaxPacketsAtOnce> space;
  Packets left = Marshal(packets, in_trains, space);
  SendOutcome outcome{.taken = left.size()};
  // A train is refused on a narrow path, where its packets need fragmenting, and by some cards.
  while (!left.empty()) {
    size_t taken = HandToKernel(left, in_trains, too_late);
    if (taken == 0 && !std::exchange(in_trains, false)) {
      outcome.error = errno;
      ++outcome.lost;
      taken = 1;
    }
    left = left.subspan(taken);
  }
  packets.DropFront(outcome.taken);
  return outcome;
}

}  // namespace hitless::host
