#include "host/packets/peer_socket.h"

#include <fmt/format.h>
#include <linux/errqueue.h>
#include <linux/filter.h>
#include <linux/sockios.h>
#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>
#include <sys/ioctl.h>

#include "host/system/errors.h"
#include "wire/packet.h"

namespace hitless::host {
namespace {

constexpr int kReceiveBuffer = 16 * kMiB;
constexpr int kHandshakeBuffer = 96 * kMiB;  // 150,000 INITs
// Packets that wait for a dead peer's ARP count against the socket: by default up to 208 KiB for each of 1,024
// neighbours. With room for them all, the living are never refused.
constexpr int kSendBuffer = 256 * kMiB;

// Returns false if the system's limit allowed less.
bool GrowBuffer(int socket, int forced_option, int option, int size) {
  if (SetOption(socket, SOL_SOCKET, forced_option, size)) return true;
  SetOption(socket, SOL_SOCKET, option, size);
  int granted = 0;
  socklen_t granted_size = sizeof granted;
  return getsockopt(socket, SOL_SOCKET, option, &granted, &granted_size) == 0 && granted >= size;
}

// Transparent: a survivor sends from an adopted address in the very turn in which it asks for it.
// Fragments: a chunk keeps its size once it has a TSN, whatever becomes of the path's MTU (RFC 9260, 7.3).
bool PrepareToSend(int socket, Family family) {
  if (family == Family::kIpv4) {
    SetOption(socket, IPPROTO_IP, IP_TRANSPARENT, 1);
    SetOption(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  } else {
    SetOption(socket, IPPROTO_IPV6, IPV6_TRANSPARENT, 1);
  }
  return GrowBuffer(socket, SO_SNDBUFFORCE, SO_SNDBUF, kSendBuffer);
}

using Returns = std::array<uint32_t, kPacketQueues.size()>;  // by the queue that a packet belongs in

// A classic BPF program, which needs no privilege. X holds the greatest length of a packet whose first chunk is alone.
std::vector<sock_filter> Sorter(bool has_ip_header, Returns returns) {
  constexpr uint32_t kTypeAt = wire::CommonHeader::kSize, kLengthAt = kTypeAt + 2;
  std::vector<sock_filter> code = {
      BPF_STMT(static_cast<uint16_t>(BPF_LDX | (has_ip_header ? BPF_B | BPF_MSH : BPF_IMM)), 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, kTypeAt),
      BPF_STMT(BPF_ST, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, kLengthAt),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, kMostBesideLoneChunk),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
  };
  for (const SortingRule& rule : kSortingRules) {
    code.insert(code.end(),
                {BPF_STMT(BPF_LD | BPF_MEM, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, rule.first_chunk, 0, 3),
                 BPF_STMT(BPF_LD | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGT | BPF_X, 0, rule.only_if_alone, 0),
                 BPF_STMT(BPF_RET | BPF_K, returns[rule.queue])});
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, returns[kQueueOfTheRest]));
  return code;
}

bool AttachSorter(int socket, int option, bool has_ip_header, Returns returns) {
  return AttachFilter(socket, Sorter(has_ip_header, returns), option);
}

// IPv6 calls it a parameter problem (RFC 4443, 3.4).
bool IsProtocolUnreachable(msghdr& message) {
  const cmsghdr* const item = CMSG_FIRSTHDR(&message);
  if (!item) return false;
  sock_extended_err error;
  std::memcpy(&error, CMSG_DATA(item), sizeof error);
  const auto is = [&](int origin, int type, int code) {
    return error.ee_origin == origin && error.ee_type == type && error.ee_code == code;
  };
  return is(SO_EE_ORIGIN_ICMP, ICMP_DEST_UNREACH, ICMP_PROT_UNREACH) ||
         is(SO_EE_ORIGIN_ICMP6, ICMP6_PARAM_PROB, ICMP6_PARAMPROB_NEXTHEADER);
}

// A raw IPv4 socket delivers the IP header too (RFC 791, 3.1).
ByteView AfterIpv4Header(ByteView packet) {
  return packet.empty() ? packet : packet.subspan(std::min<size_t>(packet.size(), (packet[0] & 0x0f) * 4));
}

// The kernel notes arrivals by a clock that may be set.
Duration AgeOfLatestIn(int socket) {
  constexpr Duration kOldestBelieved = 10s;
  timespec stamp;
  if (ioctl(socket, SIOCGSTAMPNS, &stamp) != 0) return 0s;
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - (stamp.tv_sec * 1s + stamp.tv_nsec * 1ns);
  return std::clamp<Duration>(age, 0s, kOldestBelieved);
}

}  // namespace

absl::StatusOr<PeerSocket> PeerSocket::Open(const IpAddress& local, sctp::Transport transport, uint16_t udp_port,
                                            unsigned senders, EventLog& log, const PacketRings* rings, int vrf) {
  PeerSocket socket(local, transport, udp_port);
  socket.vrf_ = vrf;
  socket.queues_ = std::span(kPacketQueues).first(rings ? 1 : kPacketQueues.size());
  absl::Status status;
  for (const PacketQueue queue : socket.queues_) {
    if (status.ok()) status = socket.Bind(queue);
  }
  while (status.ok() && socket.senders_.size() < senders) status = socket.AddSender();
  if (status.ok()) status = socket.Sort(rings);  // A port takes a sorter only once it is shared.
  if (status.ok() && transport == sctp::Transport::kIp) status = socket.HeedIcmp();
  if (!status.ok()) return status;

  if (auto raw = BindSocket({local, 0}, SOCK_RAW, IPPROTO_RAW, /*share_port=*/false, vrf); raw.ok()) {
    socket.fragment_sender_ = *std::move(raw);
    PrepareToSend(socket.fragment_sender(), local.family());
  }

  bool roomy = true;
  for (const FileDescriptor& sender : socket.senders_) roomy &= PrepareToSend(sender.get(), local.family());
  for (const PacketQueue queue : socket.queues_) {
    const int size = queue == PacketQueue::kInits || queue == PacketQueue::kCookies ? kHandshakeBuffer : kReceiveBuffer;
    roomy &= GrowBuffer(socket.descriptor(queue), SO_RCVBUFFORCE, SO_RCVBUF, size);
  }
  if (!roomy) {
    log.Write(Severity::kWarning, "small_buffers",
              fmt::format("Bursts on {} may be dropped; grant CAP_NET_ADMIN, or raise net.core.rmem_max to {} and "
                          "net.core.wmem_max to {}.",
                          local.ToString(), kHandshakeBuffer, kSendBuffer));
  }
  return socket;
}

absl::StatusOr<FileDescriptor> PeerSocket::NewSocket(bool shares_port) const {
  if (transport_ == sctp::Transport::kUdp)
    return BindSocket({local_, udp_port_}, SOCK_DGRAM, IPPROTO_UDP, shares_port, vrf_);
  absl::StatusOr<FileDescriptor> socket = BindSocket({local_, 0}, SOCK_RAW, IPPROTO_SCTP, /*share_port=*/false, vrf_);
  // Or it would get what is sent to any group of the host's, whatever it is bound to (RFC 9260, 8.4).
  if (socket.ok() && local_.family() == Family::kIpv6) SetOption(socket->get(), IPPROTO_IPV6, IPV6_MULTICAST_ALL, 0);
  return socket;
}

absl::Status PeerSocket::Bind(PacketQueue queue) {
  // The first shares the port only once it has it, so that it fails if another process is there already.
  const bool is_first = queue == kPacketQueues.front();
  absl::StatusOr<FileDescriptor> socket = NewSocket(/*shares_port=*/!is_first);
  if (socket.ok() && is_first) SetOption(socket->get(), SOL_SOCKET, SO_REUSEPORT, 1);
  if (socket.ok()) sockets_[static_cast<size_t>(queue)] = std::move(*socket);
  return socket.status();
}

// Of UDP sockets, the program names the one that gets the packet. Raw sockets each get it, unless their program says 0.
absl::Status PeerSocket::Sort(const PacketRings* rings) {
  const int first = descriptor(kPacketQueues.front());
  if (absl::Status status = rings ? rings->Serve(first, transport_) : absl::OkStatus(); !status.ok()) return status;
  bool attached = true;
  if (transport_ == sctp::Transport::kUdp) {
    attached = AttachSorter(first, SO_ATTACH_REUSEPORT_CBPF, false, rings ? Returns{} : Returns{0, 1, 2, 3});
  } else if (!rings) {
    for (const PacketQueue queue : kPacketQueues) {
      Returns bytes_kept{};
      bytes_kept[static_cast<size_t>(queue)] = UINT32_MAX;
      attached &= AttachSorter(descriptor(queue), SO_ATTACH_FILTER, has_ip_header(), bytes_kept);
    }
  }
  return attached ? absl::OkStatus() : SystemError("attach a filter to the socket of " + local_.ToString());
}

// The sorter never names a UDP socket that came after the queues. The kernel copies each packet for every raw socket
// before it asks that socket's filter, unless the socket is connected to another address than the packet's source.
absl::Status PeerSocket::AddSender() {
  absl::StatusOr<FileDescriptor> socket = NewSocket(/*shares_port=*/true);
  if (!socket.ok()) return socket.status();
  const int sender = senders_.emplace_back(*std::move(socket)).get();
  if (transport_ == sctp::Transport::kUdp) return absl::OkStatus();
  PrepareToSend(sender, local_.family());
  const SocketAddress nobody(*IpAddress::Parse(local_.family() == Family::kIpv4 ? "127.0.0.1" : "::1"), 0);
  std::ignore = connect(sender, nobody.raw(), nobody.size());  // Without a loopback interface it only costs time.
  return AttachSorter(sender, SO_ATTACH_FILTER, false, {})
             ? absl::OkStatus()
             : SystemError("attach a filter to the socket of " + local_.ToString());
}

// For Protocol Unreachable (RFC 9260, 10). And IPv6 routers do not fragment, so the kernel must learn of a narrow path
// (RFC 8201), which for raw sockets it does only if one asks for errors.
absl::Status PeerSocket::HeedIcmp() {
  const int socket = descriptor(PacketQueue::kInits);
  const bool asks = local_.family() == Family::kIpv4 ? SetOption(socket, IPPROTO_IP, IP_RECVERR, 1)
                                                     : SetOption(socket, IPPROTO_IPV6, IPV6_RECVERR, 1);
  return asks ? absl::OkStatus() : SystemError("ask for the ICMP errors of " + local_.ToString());
}

void PeerSocket::ReceiveErrors(const std::function<void(const sctp::Datagram&)>& on_protocol_unreachable) const {
  for (size_t count = 0; count < ReceiveSpace::kSlots; ++count) {
    std::array<uint8_t, 64> quoted;
    alignas(cmsghdr) std::array<uint8_t, 256> control;
    SocketAddress destination;
    iovec content = {quoted.data(), quoted.size()};
    msghdr message = {destination.raw(), sizeof destination, &content, 1, control.data(), control.size()};
    const ssize_t size = recvmsg(descriptor(PacketQueue::kInits), &message, MSG_ERRQUEUE);
    if (size < 0) break;
    if (!IsProtocolUnreachable(message)) continue;
    on_protocol_unreachable({{local_, destination.address(), 0, transport_}, ByteView(quoted).first(size)});
  }
  // An error for which the queue had no room is still noted here, and would wake the loop for ever.
  ClearError(descriptor(PacketQueue::kInits));
}

PacketSource PeerSocket::source(PacketQueue queue) const {
  return {descriptor(queue), std::bind_front(&PeerSocket::Receive, this, queue),
          std::bind_front(AgeOfLatestIn, descriptor(queue))};
}

size_t PeerSocket::Receive(PacketQueue queue, ReceiveSpace& space, const PacketHandler& handler) const {
  const size_t filled = space.Fill(descriptor(queue));
  std::array<sctp::Datagram, ReceiveSpace::kSlots> datagrams;
  for (size_t slot = 0; slot < filled; ++slot) datagrams[slot] = Unwrap(space.sender(slot), space.content(slot));
  if (filled > 0) handler(std::span(datagrams).first(filled));
  return filled;
}

sctp::Datagram PeerSocket::Unwrap(const SocketAddress& sender, ByteView content) const {
  const uint16_t port = transport_ == sctp::Transport::kUdp ? sender.port() : 0;
  return {{local_, sender.address(), port, transport_}, has_ip_header() ? AfterIpv4Header(content) : content};
}

}  // namespace hitless::host
