#include "host/packets/packet_ring.h"

#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <nftables/libnftables.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <atomic>

#include "host/system/clock.h"
#include "host/system/errors.h"
#include "host/system/secure_random.h"
#include "wire/packet.h"

namespace hitless::host {
namespace {

constexpr unsigned kRingSlotSize = 2048, kRingSlots = 8192, kRingBlockSize = 128 * kKiB;
constexpr unsigned kLargestInRing = 1900;

uint32_t Word(const IpAddress& address) {
  uint32_t word;
  std::memcpy(&word, address.bytes().data(), sizeof word);
  return word;
}

// It must take exactly what the rule below drops.
bool AttachRingFilter(int socket, const IpAddress& local, bool udp, uint16_t udp_port) {
  std::vector<sock_filter> code;
  const auto demand = [&](uint16_t size, uint32_t offset, uint16_t test, uint32_t value, bool holds) {
    code.push_back(BPF_STMT(BPF_LD | size | BPF_ABS, offset));
    code.push_back(BPF_JUMP(BPF_JMP | test | BPF_K, value, holds, !holds));
    code.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  };
  const uint32_t first_chunk = sizeof(iphdr) + (udp ? sizeof(udphdr) : 0) + wire::CommonHeader::kSize;
  demand(BPF_W, SKF_AD_OFF + SKF_AD_PROTOCOL, BPF_JEQ, ETH_P_IP, true);
  demand(BPF_W, SKF_AD_OFF + SKF_AD_PKTTYPE, BPF_JEQ, PACKET_OTHERHOST, false);
  demand(BPF_B, 0, BPF_JEQ, 0x45, true);
  demand(BPF_W, offsetof(iphdr, daddr), BPF_JEQ, ntohl(Word(local)), true);
  demand(BPF_B, offsetof(iphdr, protocol), BPF_JEQ, udp ? IPPROTO_UDP : IPPROTO_SCTP, true);
  demand(BPF_H, offsetof(iphdr, frag_off), BPF_JSET, 0x3fff, false);
  demand(BPF_H, offsetof(iphdr, tot_len), BPF_JGT, kLargestInRing, false);
  if (udp) demand(BPF_H, sizeof(iphdr) + offsetof(udphdr, dest), BPF_JEQ, udp_port, true);
  demand(BPF_B, first_chunk, BPF_JEQ, static_cast<uint8_t>(wire::ChunkType::kInit), false);
  demand(BPF_B, first_chunk, BPF_JEQ, static_cast<uint8_t>(wire::ChunkType::kCookieEcho), false);
  code.push_back(BPF_STMT(BPF_RET | BPF_K, UINT32_MAX));
  const sock_fprog program = {static_cast<uint16_t>(code.size()), code.data()};
  return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

std::string RingRule(const std::string& interface, const IpAddress& local, bool udp, uint16_t udp_port) {
  const size_t chunk_bit = 8 * (sizeof(iphdr) + (udp ? sizeof(udphdr) : 0) + wire::CommonHeader::kSize);
  return fmt::format(R"(table netdev hitless_ring_{0:x} {{
      flags owner;
      chain ingress {{
        type filter hook ingress device "{2}" priority 0;
        ip daddr {3} ip protocol {1} ip hdrlength 5 ip frag-off & 0x3fff == 0 ip length <= {4} {5} @nh,{6},8 != 1 @nh,{6},8 != 10 drop
      }}
    }})",
                     RandomNumber(), udp ? "udp" : "sctp", interface, local.ToString(), kLargestInRing,
                     udp ? fmt::format("udp dport {}", udp_port) : "", chunk_bit);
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

absl::StatusOr<std::unique_ptr<ReceiveRing>> ReceiveRing::Open(const std::string& interface, const IpAddress& local,
                                                               sctp::Transport transport, uint16_t udp_port) {
  std::unique_ptr<ReceiveRing> ring(new ReceiveRing(local, transport));
  ring->socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int socket = ring->descriptor();
  const bool udp = transport == sctp::Transport::kUdp;
  const tpacket_req size = {kRingBlockSize, kRingSlots * kRingSlotSize / kRingBlockSize, kRingSlotSize, kRingSlots};
  const sockaddr_ll on = {AF_PACKET, htons(ETH_P_ALL), static_cast<int>(if_nametoindex(interface.c_str()))};
  if (!SetOption(socket, SOL_PACKET, PACKET_VERSION, TPACKET_V2) ||
      !SetOption(socket, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) || !AttachRingFilter(socket, local, udp, udp_port) ||
      setsockopt(socket, SOL_PACKET, PACKET_RX_RING, &size, sizeof size) != 0 ||
      bind(socket, reinterpret_cast<const sockaddr*>(&on), sizeof on) != 0) {
    return SystemError("open a packet ring on " + interface);
  }
  void* const slots = mmap(nullptr, kRingSlots * kRingSlotSize, PROT_READ | PROT_WRITE, MAP_SHARED, socket, 0);
  if (slots == MAP_FAILED) return SystemError("map a packet ring");
  ring->slots_ = static_cast<uint8_t*>(slots);
  ring->rules_ = nft_ctx_new(NFT_CTX_DEFAULT);
  if (nft_run_cmd_from_buffer(ring->rules_, RingRule(interface, local, udp, udp_port).c_str()) != 0) {
    return absl::FailedPreconditionError("cannot install a packet ring's rule on " + interface);
  }
  return ring;
}

ReceiveRing::~ReceiveRing() {
  if (rules_) nft_ctx_free(rules_);
  if (slots_) munmap(slots_, kRingSlots * kRingSlotSize);
}

size_t ReceiveRing::Receive(const PacketHandler& handler) {
  const auto slot = [&](size_t ahead) {
    return reinterpret_cast<tpacket2_hdr*>(slots_ + (next_ + ahead) % kRingSlots * kRingSlotSize);
  };
  const bool udp = transport_ == sctp::Transport::kUdp;
  std::array<sctp::Datagram, ReceiveSpace::kSlots> datagrams;
  size_t count = 0;
  for (; count < datagrams.size(); ++count) {
    tpacket2_hdr* const header = slot(count);
    if (!(std::atomic_ref(header->tp_status).load(std::memory_order_acquire) & TP_STATUS_USER)) break;
    for (const size_t line : {0, 1, 2})
      __builtin_prefetch(reinterpret_cast<char*>(slot(count + 4)) + line * kCacheLine);
    const ByteView frame(reinterpret_cast<const uint8_t*>(header) + header->tp_net, header->tp_snaplen);
    const size_t begin = sizeof(iphdr) + (udp ? sizeof(udphdr) : 0);
    const size_t end = std::clamp<size_t>(wire::Load16(frame, offsetof(iphdr, tot_len)), begin, frame.size());
    datagrams[count] = {{local_, *IpAddress::FromBytes(frame.subspan(offsetof(iphdr, saddr), 4)),
                         udp ? wire::Load16(frame, sizeof(iphdr)) : uint16_t{0}, transport_},
                        frame.subspan(begin, end - begin)};
  }
  if (count > 0) handler(std::span(datagrams).first(count));
  for (size_t i = 0; i < count; ++i)
    std::atomic_ref(slot(i)->tp_status).store(TP_STATUS_KERNEL, std::memory_order_release);
  next_ += count;
  return count;
}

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
  sender->index_ = static_cast<int>(if_nametoindex(interface.c_str()));
  sender->mtu_ = request.ifr_mtu;
  sender->udp_port_ = udp_port;
  sender->last_id_ = static_cast<uint16_t>(RandomNumber());
  return sender;
}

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
