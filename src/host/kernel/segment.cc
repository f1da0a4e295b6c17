#include "host/kernel/segment.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <netpacket/packet.h>

#include <cstring>

#include "host/system/errors.h"

namespace hitless::host::kernel {
namespace {

constexpr uint32_t kSnapLength = 128;

// Lets in only what has the last four bytes of `address` where a claim would, so that traffic never wakes us.
bool AttachFilter(int socket, const IpAddress& address) {
  const auto offset = static_cast<uint32_t>(OffsetOfClaim(address.family()) + address.bytes().size() - 4);
  uint32_t ending = 0;
  std::memcpy(&ending, address.bytes().last(4).data(), sizeof ending);
  std::array<sock_filter, 4> instructions = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(ending), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, kSnapLength),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program = {instructions.size(), instructions.data()};
  return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

}  // namespace

absl::StatusOr<Segment> Segment::Open(int interface_index, std::optional<IpAddress> watched) {
  Segment segment;
  segment.socket_ = FileDescriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  segment.watched_ = watched;
  if (!segment.socket_.valid()) return SystemError("open a packet socket, which needs CAP_NET_RAW");
  if (absl::Status status = segment.MoveTo(interface_index); !status.ok()) return status;
  return segment;
}

absl::Status Segment::MoveTo(int interface_index) {
  interface_index_ = interface_index;
  if (!watched_) return absl::OkStatus();
  const sockaddr_ll local = {AF_PACKET, htons(EthertypeOfDiscovery(watched_->family())), interface_index};
  if (!AttachFilter(descriptor(), *watched_) ||
      bind(descriptor(), reinterpret_cast<const sockaddr*>(&local), sizeof local) != 0) {
    return SystemError("listen for the mate on the peers' segment");
  }
  return absl::OkStatus();
}

absl::Status Segment::Join(const Mac& multicast) {
  packet_mreq request = {interface_index_, PACKET_MR_MULTICAST, sizeof multicast};
  std::memcpy(request.mr_address, multicast.data(), multicast.size());
  if (setsockopt(descriptor(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &request, sizeof request) == 0) return {};
  return SystemError("join the multicast MAC for shadowing");
}

void Segment::Send(const Frame& frame) {
  sockaddr_ll to = {.sll_family = AF_PACKET,
                    .sll_protocol = htons(frame.ethertype),
                    .sll_ifindex = interface_index_,
                    .sll_halen = sizeof(Mac)};
  std::memcpy(to.sll_addr, frame.destination.data(), sizeof(Mac));
  // If the interface is down or the fence closed, the frame is lost like any other, and repeated like any other.
  sendto(descriptor(), frame.payload.data(), frame.payload.size(), 0, reinterpret_cast<sockaddr*>(&to), sizeof to);
}

std::optional<Segment::Claim> Segment::NextClaim() {
  std::array<uint8_t, kSnapLength> buffer;
  sockaddr_ll from{};
  socklen_t from_size = sizeof from;
  const ssize_t size =
      recvfrom(descriptor(), buffer.data(), buffer.size(), 0, reinterpret_cast<sockaddr*>(&from), &from_size);
  if (size < 0 || !watched_ || !Claims(ByteView(buffer.data(), size), *watched_)) return std::nullopt;
  Mac sender;
  std::memcpy(sender.data(), from.sll_addr, sender.size());
  return Claim{sender, MacNamedIn(ByteView(buffer.data(), size), watched_->family())};
}

}  // namespace hitless::host::kernel
