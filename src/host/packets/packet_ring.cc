#include "host/packets/packet_ring.h"

#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <nftables/libnftables.h>
#include <sys/mman.h>

#include <atomic>

#include "host/system/errors.h"
#include "host/system/secure_random.h"
#include "wire/packet.h"

namespace hitless::host {
namespace {

constexpr unsigned kRingSlotSize = 2048, kRingSlots = 8192, kRingBlockSize = 128 * kKiB;
constexpr unsigned kLargestInRing = 1900;  // A slot begins with the kernel's header.
constexpr uint32_t kVlanIdBits = 0x0fff, kIpv4WithoutOptions = 0x45, kFragmentBits = IP_MF | IP_OFFMASK;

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
  // The interface's tap also sees the frames of the VLANs that it carries, which are other networks.
  demand(BPF_W, SKF_AD_OFF + SKF_AD_VLAN_TAG, BPF_JSET, kVlanIdBits, false);
  demand(BPF_B, 0, BPF_JEQ, kIpv4WithoutOptions, true);
  demand(BPF_W, offsetof(iphdr, daddr), BPF_JEQ, wire::Load32(local.bytes(), 0), true);
  demand(BPF_B, offsetof(iphdr, protocol), BPF_JEQ, udp ? IPPROTO_UDP : IPPROTO_SCTP, true);
  demand(BPF_H, offsetof(iphdr, frag_off), BPF_JSET, kFragmentBits, false);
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

}  // namespace

absl::StatusOr<std::unique_ptr<ReceiveRing>> ReceiveRing::Open(const std::string& interface, const IpAddress& local,
                                                               sctp::Transport transport, uint16_t udp_port) {
  std::unique_ptr<ReceiveRing> ring(new ReceiveRing(local, transport));
  ring->socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int socket = ring->descriptor();
  const bool udp = transport == sctp::Transport::kUdp;
  const tpacket_req size = {kRingBlockSize, kRingSlots * kRingSlotSize / kRingBlockSize, kRingSlotSize, kRingSlots};
  if (!SetOption(socket, SOL_PACKET, PACKET_VERSION, TPACKET_V2) ||
      !SetOption(socket, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) || !AttachRingFilter(socket, local, udp, udp_port) ||
      setsockopt(socket, SOL_PACKET, PACKET_RX_RING, &size, sizeof size) != 0) {
    return SystemError("open a packet ring on " + interface);
  }
  void* const slots = mmap(nullptr, kRingSlots * kRingSlotSize, PROT_READ | PROT_WRITE, MAP_SHARED, socket, 0);
  if (slots == MAP_FAILED) return SystemError("map a packet ring");
  ring->slots_ = static_cast<uint8_t*>(slots);
  ring->interface_ = interface;
  ring->udp_port_ = udp_port;
  if (absl::Status status = ring->Attach(); !status.ok()) return status;
  return ring;
}

absl::Status ReceiveRing::Attach() {
  const sockaddr_ll on = {AF_PACKET, htons(ETH_P_ALL), static_cast<int>(if_nametoindex(interface_.c_str()))};
  if (on.sll_ifindex == 0 || bind(descriptor(), reinterpret_cast<const sockaddr*>(&on), sizeof on) != 0) {
    return SystemError("bind a packet ring to " + interface_);
  }
  if (!rules_) rules_ = nft_ctx_new(NFT_CTX_DEFAULT);  // Only once: it ends the process if there is no descriptor.
  const std::string rule = RingRule(interface_, local_, transport_ == sctp::Transport::kUdp, udp_port_);
  if (nft_run_cmd_from_buffer(rules_, rule.c_str()) == 0) return absl::OkStatus();
  return absl::FailedPreconditionError("cannot install a packet ring's rule on " + interface_);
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
    const std::span frame(reinterpret_cast<uint8_t*>(header) + header->tp_net, header->tp_snaplen);
    const size_t begin = sizeof(iphdr) + (udp ? sizeof(udphdr) : 0);
    const size_t end = std::clamp<size_t>(wire::Load16(frame, offsetof(iphdr, tot_len)), begin, frame.size());
    const std::span<uint8_t> packet = frame.subspan(begin, end - begin);
    const bool omitted = !udp && (header->tp_status & TP_STATUS_CSUMNOTREADY) != 0;  // see OmittedChecksums
    if (omitted && wire::LacksChecksum(packet)) wire::FillInChecksum(packet);
    datagrams[count] = {{local_, *IpAddress::FromBytes(frame.subspan(offsetof(iphdr, saddr), 4)),
                         udp ? wire::Load16(frame, sizeof(iphdr)) : uint16_t{0}, transport_},
                        packet};
  }
  if (count == 0) {
    ClearError(descriptor());  // An interface that has been down leaves one, which would wake the loop for ever.
    return 0;
  }
  handler(std::span(datagrams).first(count));
  for (size_t i = 0; i < count; ++i)
    std::atomic_ref(slot(i)->tp_status).store(TP_STATUS_KERNEL, std::memory_order_release);
  next_ += count;
  return count;
}

}  // namespace hitless::host
