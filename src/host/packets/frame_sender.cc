#include "host/packets/frame_sender.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include "host/system/clock.h"
#include "host/system/errors.h"
#include "host/system/secure_random.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

uint32_t Word(const IpAddress& address) {
  uint32_t word;
  std::memcpy(&word, address.bytes().data(), sizeof word);
  return word;
}

// RFC 1071. Only the last part may be of an odd size.
uint16_t InternetChecksum(std::initializer_list<ByteView> parts) {
  uint64_t sum = 0;
  for (ByteView part : parts) {
    for (uint32_t word = 0; part.size() >= sizeof word; part = part.subspan(sizeof word)) {
      std::memcpy(&word, part.data(), sizeof word);
      sum += word;
    }
    uint32_t rest = 0;
    std::copy(part.begin(), part.end(), reinterpret_cast<uint8_t*>(&rest));
    sum += rest;
  }
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(~sum);
}

ByteView InMemory(const auto& object) { return {reinterpret_cast<const uint8_t*>(&object), sizeof object}; }

struct FrameHeaders {
  iphdr ip;
  udphdr udp;
};

// Returns the size of those that the transport has. `id` matters to a router that must fragment the packet.
size_t WriteHeaders(const sctp::Datagram& datagram, uint16_t udp_port, uint16_t id, FrameHeaders& headers) {
  constexpr uint8_t kUsualHopLimit = 64;
  const bool udp = datagram.route.transport == sctp::Transport::kUdp;
  const size_t size = sizeof(iphdr) + (udp ? sizeof(udphdr) : 0);
  iphdr& ip = headers.ip = {.ihl = 5,
                            .version = 4,
                            .tos = static_cast<uint8_t>(datagram.dscp << 2),
                            .tot_len = htons(size + datagram.packet.size()),
                            .id = id,
                            .ttl = datagram.hop_limit ? datagram.hop_limit : kUsualHopLimit,
                            .protocol = static_cast<uint8_t>(udp ? IPPROTO_UDP : IPPROTO_SCTP),
                            .saddr = Word(datagram.route.local),
                            .daddr = Word(datagram.route.remote)};
  ip.check = InternetChecksum({InMemory(ip)});
  if (!udp) return size;
  const uint16_t length = htons(sizeof(udphdr) + datagram.packet.size());
  headers.udp.source = htons(udp_port);
  headers.udp.dest = htons(datagram.route.remote_udp_port);
  headers.udp.len = length;
  headers.udp.check = 0;
  const std::array<uint32_t, 4> pseudo_header = {ip.saddr, ip.daddr, htons(IPPROTO_UDP), length};
  const uint16_t checksum = InternetChecksum({InMemory(pseudo_header), InMemory(headers.udp), datagram.packet});
  headers.udp.check = checksum == 0 ? 0xffff : checksum;  // RFC 768
  return size;
}

}  // namespace

absl::StatusOr<std::unique_ptr<FrameSender>> FrameSender::Open(const std::string& interface, uint16_t udp_port) {
  auto sender = std::make_unique<FrameSender>();
  sender->socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sender->inquiries_ = FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  if (!sender->socket_.valid() || ioctl(sender->inquiries_.get(), SIOCGIFMTU, &request) != 0) {
    return SystemError("open a packet socket on " + interface);
  }
  SetOption(sender->socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, 64 * kMiB);
  sender->interface_ = interface;
  sender->FollowInterface();
  sender->mtu_ = request.ifr_mtu;
  sender->udp_port_ = udp_port;
  sender->last_id_ = static_cast<uint16_t>(RandomNumber());
  return sender;
}

void FrameSender::FollowInterface() { index_ = static_cast<int>(if_nametoindex(interface_.c_str())); }

// The kernel's table is the authority. The packet that brings on a look at it goes through a socket, so that the kernel
// sees that the entry is in use, and verifies it.
const FrameSender::Mac* FrameSender::Resolve(const IpAddress& address, Instant now, bool may_ask) {
  constexpr Duration kLookAgainAfter = 100ms;
  constexpr size_t kMostNeighbours = 4096;  // Handshakes are answered whatever their source.
  if (neighbours_.size() >= kMostNeighbours) neighbours_.clear();
  Neighbour& neighbour = neighbours_[address];
  if (now - neighbour.asked_at < kLookAgainAfter) return neighbour.mac ? &*neighbour.mac : nullptr;
  if (!may_ask) return nullptr;
  arpreq request{};
  std::memcpy(&request.arp_pa, SocketAddress(address, 0).raw(), sizeof(sockaddr_in));
  interface_.copy(request.arp_dev, sizeof request.arp_dev - 1);
  neighbour = {.asked_at = now};
  if (ioctl(inquiries_.get(), SIOCGARP, &request) == 0 && (request.arp_flags & ATF_COM)) {
    std::memcpy(neighbour.mac.emplace().data(), request.arp_ha.sa_data, ETH_ALEN);
  }
  return nullptr;
}

size_t FrameSender::Send(std::span<const OutgoingPacket* const> packets) {
  struct Frame {
    FrameHeaders headers;
    sockaddr_ll to;
    std::array<iovec, 2> parts;
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint32_t))> control;
  };
  std::array<Frame, kMaxPacketsAtOnce> frames;
  std::array<mmsghdr, kMaxPacketsAtOnce> messages;
  const Instant now = Now();
  unsigned count = 0;
  for (; count < std::min(packets.size(), frames.size()); ++count) {
    const sctp::Datagram& datagram = packets[count]->datagram;
    const Mac* const mac = Resolve(datagram.route.remote, now, /*may_ask=*/count == 0);
    if (!mac || sizeof(FrameHeaders) + datagram.packet.size() > mtu_) break;
    Frame& frame = frames[count];
    const size_t headers = WriteHeaders(datagram, udp_port_, ++last_id_, frame.headers);
    frame.to = {.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP), .sll_ifindex = index_, .sll_halen = ETH_ALEN};
    std::copy(mac->begin(), mac->end(), frame.to.sll_addr);
    frame.parts = {{{&frame.headers, headers}, {const_cast<uint8_t*>(datagram.packet.data()), datagram.packet.size()}}};
    auto* const mark = new (frame.control.data()) cmsghdr{CMSG_LEN(sizeof(uint32_t)), SOL_SOCKET, SO_MARK};
    std::memcpy(CMSG_DATA(mark), &packets[count]->mark, sizeof(uint32_t));
    messages[count].msg_hdr = {&frame.to, sizeof frame.to,     frame.parts.data(), frame.parts.size(),
                               mark,      frame.control.size()};
  }
  return count == 0 ? 0 : std::max(0, sendmmsg(socket_.get(), messages.data(), count, 0));
}

}  // namespace hitless::host
