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
std::vector<sock_filter> WitnessFilter(Family family, std::span<const IpAddress> locals) {
  const bool ipv4 = family == Family::kIpv4;
  std::vector<sock_filter> code;
  const auto compare = [&](uint16_t size, size_t offset, uint32_t value, size_t skip_if_equal, size_t otherwise) {
    code.push_back(BPF_STMT(static_cast<uint16_t>(BPF_LD | size | BPF_ABS), static_cast<uint32_t>(offset)));
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, static_cast<uint8_t>(skip_if_equal),
                            static_cast<uint8_t>(otherwise)));
  };
  compare(BPF_B, ipv4 ? offsetof(iphdr, protocol) : offsetof(ip6_hdr, ip6_nxt), IPPROTO_SCTP, 0, 2);
  compare(BPF_W, IpHeaderSize(family) + wire::CommonHeader::kChecksumOffset, 0, 1, 0);
  code.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  const size_t destination = ipv4 ? offsetof(iphdr, daddr) : offsetof(ip6_hdr, ip6_dst);
  for (const IpAddress& local : locals) {
    const size_t words = local.bytes().size() / sizeof(uint32_t);
    for (size_t word = 0; word < words; ++word) {
      const size_t at = word * sizeof(uint32_t);
      compare(BPF_W, destination + at, wire::Load32(local.bytes(), at), 0, 2 * (words - word) - 1);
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

absl::Status OmittedChecksums::Watch(const IpAddress& local) {
  const std::lock_guard lock(mutex_);
  auto& [locals, witness] = WitnessOf(local.family());
  if (locals.empty()) witness = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  locals.push_back(local);
  const int socket = witness.get();
  const sockaddr_ll everywhere = {AF_PACKET, htons(local.family() == Family::kIpv4 ? ETH_P_IP : ETH_P_IPV6)};
  if (socket < 0 || !SetOption(socket, SOL_PACKET, PACKET_AUXDATA, 1) ||
      !AttachFilter(socket, WitnessFilter(local.family(), locals)) ||
      bind(socket, reinterpret_cast<const sockaddr*>(&everywhere), sizeof everywhere) != 0) {
    locals.pop_back();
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
    if (reads == kMostReadsForOne || !ReadOne(datagram.route.local.family())) return false;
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
bool OmittedChecksums::ReadOne(Family family) {
  buffer_.resize(IP_MAXPACKET + sizeof(ip6_hdr));
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(tpacket_auxdata))> control;
  iovec content = {buffer_.data(), buffer_.size()};
  msghdr message = {nullptr, 0, &content, 1, control.data(), control.size()};
  const ssize_t size = recvmsg(WitnessOf(family).socket.get(), &message, 0);
  if (size < 0) return false;
  if (!IsNotedAsOmitted(message)) return true;
  if (young_.size() == kDigestsInGeneration) old_ = std::exchange(young_, {});
  ++young_[DigestOfPacket(ByteView(buffer_).first(size).subspan(IpHeaderSize(family)))];
  return true;
}

}  // namespace hitless::host
