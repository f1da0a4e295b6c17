#include "host/packets/omitted_checksums.h"

#include <absl/hash/hash.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include "host/system/errors.h"
#include "host/system/socket.h"
#include "wire/packet.h"

namespace hitless::host {
namespace {

constexpr int kWitnessBuffer = 16 * kMiB;
constexpr size_t kMostReadsForOne = 4096;
constexpr size_t kDigestsInGeneration = 65536;  // more than the witness's buffer holds

size_t IpHeaderSize(Family family) { return family == Family::kIpv4 ? sizeof(iphdr) : sizeof(ip6_hdr); }

// It takes only SCTP for that address, with a zero for its checksum and without options.
bool AttachWitnessFilter(int socket, const IpAddress& local) {
  std::vector<sock_filter> code;
  const auto demand = [&](uint16_t size, uint32_t offset, uint32_t value) {
    code.push_back(BPF_STMT(BPF_LD | size | BPF_ABS, offset));
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 1, 0));
    code.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  };
  const bool ipv4 = local.family() == Family::kIpv4;
  demand(BPF_B, ipv4 ? offsetof(iphdr, protocol) : offsetof(ip6_hdr, ip6_nxt), IPPROTO_SCTP);
  demand(BPF_W, IpHeaderSize(local.family()) + wire::CommonHeader::kChecksumOffset, 0);
  const size_t destination = ipv4 ? offsetof(iphdr, daddr) : offsetof(ip6_hdr, ip6_dst);
  for (size_t at = 0; at < local.bytes().size(); at += sizeof(uint32_t)) {
    demand(BPF_W, destination + at, wire::Load32(local.bytes(), at));
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, UINT32_MAX));
  const sock_fprog program = {static_cast<uint16_t>(code.size()), code.data()};
  return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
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

absl::StatusOr<std::unique_ptr<OmittedChecksums>> OmittedChecksums::Watch(const IpAddress& local) {
  std::unique_ptr<OmittedChecksums> witness(new OmittedChecksums(local.family()));
  witness->socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int socket = witness->socket_.get();
  const sockaddr_ll everywhere = {AF_PACKET, htons(local.family() == Family::kIpv4 ? ETH_P_IP : ETH_P_IPV6)};
  if (socket < 0 || !SetOption(socket, SOL_PACKET, PACKET_AUXDATA, 1) || !AttachWitnessFilter(socket, local) ||
      bind(socket, reinterpret_cast<const sockaddr*>(&everywhere), sizeof everywhere) != 0) {
    return SystemError("open a packet socket for " + local.ToString());
  }
  SetOption(socket, SOL_SOCKET, SO_RCVBUFFORCE, kWitnessBuffer);
  return witness;
}

void OmittedChecksums::FillIn(std::span<uint8_t> packet) {
  if (!wire::LacksChecksum(packet)) return;
  const size_t digest = DigestOfPacket(packet);
  const std::lock_guard lock(mutex_);
  for (size_t reads = 0; !Take(young_, digest) && !Take(old_, digest); ++reads) {
    if (reads == kMostReadsForOne || !ReadOne()) return;
  }
  wire::FillInChecksum(packet);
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
  if (young_.size() == kDigestsInGeneration) old_ = std::exchange(young_, {});
  ++young_[DigestOfPacket(ByteView(buffer_).first(size).subspan(IpHeaderSize(family_)))];
  return true;
}

}  // namespace hitless::host
