#include "host/packets/omitted_checksums.h"

#include <absl/hash/hash.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include <algorithm>

#include "host/system/errors.h"
#include "host/system/socket.h"
#include "wire/packet.h"

namespace hitless::host {
namespace {

constexpr int kWitnessBuffer = 16 * kMiB;
constexpr size_t kMostReadsForOne = 4096;
constexpr size_t kDigestsInGeneration = 65536;  // more than the witness's buffer holds

size_t IpHeaderSize(Family family) { return family == Family::kIpv4 ? sizeof(iphdr) : sizeof(ip6_hdr); }

// It takes only SCTP for those addresses, with a zero for its checksum and without options.
std::vector<sock_filter> WitnessFilter(std::span<const IpAddress> locals) {
  struct Demand {
    uint16_t size;
    size_t offset;
    uint32_t value;
  };
  std::vector<sock_filter> code;
  for (const IpAddress& local : locals) {
    const bool ipv4 = local.family() == Family::kIpv4;
    std::vector<Demand> demands = {
        {BPF_H, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL), ipv4 ? uint32_t{ETH_P_IP} : ETH_P_IPV6},
        {BPF_B, ipv4 ? offsetof(iphdr, protocol) : offsetof(ip6_hdr, ip6_nxt), IPPROTO_SCTP},
        {BPF_W, IpHeaderSize(local.family()) + wire::CommonHeader::kChecksumOffset, 0}};
    const size_t destination = ipv4 ? offsetof(iphdr, daddr) : offsetof(ip6_hdr, ip6_dst);
    for (size_t at = 0; at < local.bytes().size(); at += sizeof(uint32_t))
      demands.push_back({BPF_W, destination + at, wire::Load32(local.bytes(), at)});
    auto to_next_address = static_cast<uint8_t>(2 * demands.size() + 1);
    for (const auto& [size, offset, value] : demands) {
      code.push_back(BPF_STMT(static_cast<uint16_t>(BPF_LD | size | BPF_ABS), static_cast<uint32_t>(offset)));
      code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, to_next_address -= 2));
    }
    code.push_back(BPF_STMT(BPF_RET | BPF_K, UINT32_MAX));
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  return code;
}

bool NeedsWitness(const sctp::Datagram& datagram) {
  return datagram.route.transport == sctp::Transport::kIp && wire::LacksChecksum(datagram.packet);
}

bool IsNotedAsOmitted(msghdr& message) {
  const cmsghdr* const item = CMSG_FIRSTHDR(&message);
  if (!item) return false;
  tpacket_auxdata note;
  std::memcpy(&note, CMSG_DATA(item), sizeof note);
  return (note.tp_status & TP_STATUS_CSUMNOTREADY) != 0;
}

size_t DigestOfPacket(ByteView packet) {
  return absl::HashOf(absl::string_view(reinterpret_cast<const char*>(packet.data()), packet.size()));
}

}  // namespace

// Newer kernels show a packet to the IP stack before a socket that is bound to IP alone. The witness would then come
// late, and cost a copy of every packet.
absl::Status OmittedChecksums::Watch(const IpAddress& local) {
  const std::lock_guard lock(mutex_);
  if (locals_.empty()) socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  locals_.push_back(local);
  const int socket = socket_.get();
  const sockaddr_ll everywhere = {AF_PACKET, htons(ETH_P_ALL)};
  if (socket < 0 || !SetOption(socket, SOL_PACKET, PACKET_AUXDATA, 1) ||
      !SetOption(socket, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) || !AttachFilter(socket, WitnessFilter(locals_)) ||
      bind(socket, reinterpret_cast<const sockaddr*>(&everywhere), sizeof everywhere) != 0) {
    locals_.pop_back();
    return SystemError("open a packet socket for " + local.ToString());
  }
  SetOption(socket, SOL_SOCKET, SO_RCVBUFFORCE, kWitnessBuffer);
  return absl::OkStatus();
}

PacketSource OmittedChecksums::FillingIn(PacketSource source) {
  source.read = [this, read = std::move(source.read)](ReceiveSpace& space, const PacketHandler& handler) {
    return read(space, [&](std::span<const sctp::Datagram> arrived) {
      if (std::ranges::none_of(arrived, NeedsWitness)) return handler(arrived);
      std::vector<sctp::Datagram> datagrams(arrived.begin(), arrived.end());
      std::vector<Bytes> copies;  // We may not write to a ring.
      for (sctp::Datagram& datagram : datagrams) {
        if (!NeedsWitness(datagram) || !Vouches(datagram)) continue;
        wire::FillInChecksum(copies.emplace_back(datagram.packet.begin(), datagram.packet.end()));
        datagram.packet = copies.back();
      }
      handler(datagrams);
    });
  };
  return source;
}

bool OmittedChecksums::Vouches(const sctp::Datagram& datagram) {
  const size_t digest = DigestOfPacket(datagram.packet);
  const std::lock_guard lock(mutex_);
  for (size_t reads = 0; !Take(young_, digest) && !Take(old_, digest); ++reads) {
    if (reads == kMostReadsForOne || !ReadOne()) return false;
  }
  return true;
}

bool OmittedChecksums::Take(Digests& digests, size_t digest) {
  const auto found = digests.find(digest);
  if (found == digests.end()) return false;
  if (--found->second == 0) digests.erase(found);
  return true;
}

// Returns false if there was none.
bool OmittedChecksums::ReadOne() {
  buffer_.resize(IP_MAXPACKET + sizeof(ip6_hdr));
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(tpacket_auxdata))> control;
  iovec content = {buffer_.data(), buffer_.size()};
  msghdr message = {nullptr, 0, &content, 1, control.data(), control.size()};
  const ssize_t size = recvmsg(socket_.get(), &message, 0);
  if (size < 0) return false;
  if (!IsNotedAsOmitted(message)) return true;
  const Family family = buffer_.front() >> 4 == IPVERSION ? Family::kIpv4 : Family::kIpv6;
  if (young_.size() == kDigestsInGeneration) old_ = std::exchange(young_, {});
  ++young_[DigestOfPacket(ByteView(buffer_).first(size).subspan(IpHeaderSize(family)))];
  return true;
}

}  // namespace hitless::host
