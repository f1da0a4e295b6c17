#include "host/streams/datagram_socket.h"

#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <algorithm>

#include "host/system/clock.h"
#include "host/system/errors.h"
#include "host/system/socket.h"
#include "transport/datagram.h"

namespace hitless::host {
namespace {

constexpr int kSocketBuffer = 16 * kMiB;  // twice the greatest window
constexpr size_t kLargestBatch = 64'000;
constexpr size_t kMostInBatch = 64;  // UDP_MAX_SEGMENTS
constexpr size_t kSlots = 16;
constexpr size_t kSlotSize = 64 * kKiB;  // The kernel may join datagrams.

struct Ancillary {
  static Ancillary Of(msghdr& message) {
    Ancillary found;
    for (cmsghdr* each = CMSG_FIRSTHDR(&message); each; each = CMSG_NXTHDR(&message, each)) {
      if (each->cmsg_level == SOL_UDP) std::memcpy(&found.joined_size, CMSG_DATA(each), sizeof found.joined_size);
      if (each->cmsg_level == SOL_SOCKET) std::memcpy(&found.stamp, CMSG_DATA(each), sizeof found.stamp);
    }
    return found;
  }

  int joined_size = kSlotSize;
  timespec stamp{};  // by the wall clock
};

}  // namespace

absl::StatusOr<DatagramSocket> DatagramSocket::Beside(int connection) {
  SocketAddress local, remote;
  int segment_size = 0;
  socklen_t local_size = sizeof local, remote_size = sizeof remote, option_size = sizeof segment_size;
  if (getsockname(connection, local.raw(), &local_size) != 0 ||
      getpeername(connection, remote.raw(), &remote_size) != 0 ||
      getsockopt(connection, IPPROTO_TCP, TCP_MAXSEG, &segment_size, &option_size) != 0) {
    return SystemError("examine the connection");
  }
  // The heartbeats' socket has the same port. The kernel prefers one that is connected.
  absl::StatusOr<FileDescriptor> socket = BindSocket(local, SOCK_DGRAM, 0, /*share_port=*/true);
  if (!socket.ok()) return socket.status();
  if (connect(socket->get(), remote.raw(), remote.size()) != 0) return SystemError("connect to " + remote.ToString());
  for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE, SO_SNDBUF, SO_SNDBUFFORCE}) {
    SetOption(socket->get(), SOL_SOCKET, option, kSocketBuffer);
  }
  SetOption(socket->get(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  SetOption(socket->get(), SOL_UDP, UDP_GRO, 1);
  // What TCP has found that the path takes, clamps and all.
  const int fits = segment_size + static_cast<int>(sizeof(tcphdr) - sizeof(udphdr));
  return DatagramSocket(*std::move(socket), std::min(static_cast<size_t>(fits), transport::kLargestDatagram));
}

DatagramSocket::DatagramSocket(FileDescriptor socket, size_t datagram_size)
    : socket_(std::move(socket)),
      datagram_size_(datagram_size),
      kernel_cuts_(SetOption(socket_.get(), SOL_UDP, UDP_SEGMENT, static_cast<int>(datagram_size))),
      slots_(std::make_unique_for_overwrite<uint8_t[]>(kSlots * kSlotSize)) {}

size_t DatagramSocket::batch_size() const {
  return std::min(kLargestBatch / datagram_size_, kMostInBatch) * datagram_size_;
}

bool DatagramSocket::Send(ByteView batch) {
  while (!batch.empty()) {
    const size_t size = kernel_cuts_ ? batch.size() : std::min(batch.size(), datagram_size_);
    const int error = send(socket_.get(), batch.data(), size, 0) < 0 ? errno : 0;
    if (error == EMSGSIZE || error == EINVAL) return false;
    if (error == EIO && kernel_cuts_) {  // The card computes no checksums, or the route is encrypted.
      kernel_cuts_ = false;
      SetOption(socket_.get(), SOL_UDP, UDP_SEGMENT, 0);
    } else {
      batch = batch.subspan(size);
    }
  }
  return true;
}

bool DatagramSocket::Receive(absl::FunctionRef<void(Instant, ByteView)> handle) {
  struct alignas(cmsghdr) Control : std::array<uint8_t, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> {};
  std::array<Control, kSlots> controls;
  std::array<iovec, kSlots> spaces;
  std::array<mmsghdr, kSlots> messages;
  for (size_t slot = 0; slot < kSlots; ++slot) {
    spaces[slot] = {&slots_[slot * kSlotSize], kSlotSize};
    messages[slot] = {{.msg_iov = &spaces[slot],
                       .msg_iovlen = 1,
                       .msg_control = controls[slot].data(),
                       .msg_controllen = controls[slot].size()}};
  }
  const int count = recvmmsg(socket_.get(), messages.data(), kSlots, 0, nullptr);
  if (count < 0) return errno == EAGAIN;  // Any other error tells of one datagram of ours, and is now cleared.

  // In this order. If we are held up in between, a round trip then seems longer, which a minimum ignores, and not
  // shorter.
  const Duration wall_clock = std::chrono::system_clock::now().time_since_epoch();
  const Instant now = Now();
  for (mmsghdr& message : std::span(messages).first(static_cast<size_t>(count))) {
    const Ancillary ancillary = Ancillary::Of(message.msg_hdr);
    const Duration age = wall_clock - ancillary.stamp.tv_sec * 1s - ancillary.stamp.tv_nsec * 1ns;
    const Instant arrived_at = age > 0s && age < 1min ? now - age : now;  // unless the wall clock has been set
    ByteView rest(static_cast<const uint8_t*>(message.msg_hdr.msg_iov->iov_base), message.msg_len);
    for (size_t size = 0; !rest.empty(); rest = rest.subspan(size)) {
      size = std::min(rest.size(), static_cast<size_t>(ancillary.joined_size));
      handle(arrived_at, rest.first(size));
    }
  }
  return count < static_cast<int>(kSlots);
}

size_t DatagramSocket::Unread() const {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory[SK_MEMINFO_RMEM_ALLOC];
}

}  // namespace hitless::host
