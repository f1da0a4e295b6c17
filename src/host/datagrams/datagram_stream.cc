#include "host/datagrams/datagram_stream.h"

#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <cstring>

#include "host/system/clock.h"
#include "host/system/socket.h"

namespace hitless::host {
namespace {

constexpr int kSocketBuffer = 8 * kMiB;
constexpr size_t kMaxWrite = 60'000;
constexpr int kWritesPerFlush = 8;

}  // namespace

std::shared_ptr<Stream> DatagramStream::Open(FileDescriptor lifeline, const TlsSession& tls, bool dialled,
                                             uint16_t port) {
  SocketAddress local, remote;
  socklen_t size = sizeof local;
  getsockname(lifeline.get(), local.raw(), &size);
  if (getpeername(lifeline.get(), remote.raw(), &size) != 0) return nullptr;
  SocketAddress& acceptor = dialled ? remote : local;
  acceptor = {acceptor.address(), port};
  int datagram_size = 0;
  size = sizeof datagram_size;
  getsockopt(lifeline.get(), IPPROTO_TCP, TCP_MAXSEG, &datagram_size, &size);
  datagram_size = std::clamp(datagram_size, 1000, 8900);

  FileDescriptor udp(socket(local.family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  SetOption(udp.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE, SO_SNDBUF, SO_SNDBUFFORCE}) {
    SetOption(udp.get(), SOL_SOCKET, option, kSocketBuffer);
  }
  SetOption(udp.get(), SOL_UDP, UDP_GRO, 1);
  if (!SetOption(udp.get(), SOL_UDP, UDP_SEGMENT, datagram_size) || bind(udp.get(), local.raw(), local.size()) != 0 ||
      connect(udp.get(), remote.raw(), remote.size()) != 0) {
    return nullptr;
  }
  const Key from_dialler = tls.Export("hitless datagrams from the dialler");
  const Key to_dialler = tls.Export("hitless datagrams to the dialler");
  return std::make_shared<DatagramStream>(std::move(udp), std::move(lifeline), dialled ? from_dialler : to_dialler,
                                          dialled ? to_dialler : from_dialler, datagram_size);
}

DatagramStream::DatagramStream(FileDescriptor socket, FileDescriptor lifeline, const Key& out, const Key& in,
                               size_t datagram_size)
    : Stream(std::move(socket), nullptr),
      lifeline_(std::move(lifeline)),
      out_(out, true),
      in_(in, false),
      datagram_size_(datagram_size),
      channel_(datagram_size - PacketCipher::kOverhead) {}

ByteView DatagramStream::Read(Scratch&) {
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control;
  iovec space = {wire_.data(), wire_.size()};
  msghdr message = {
      .msg_iov = &space, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = recvmsg(descriptor(), &message, 0);
  drained_ = size < 0;
  if (size < 0) {
    ended_ = lifeline_stirred_ && errno == EAGAIN;
    return {};
  }
  int each = static_cast<int>(size);
  if (const cmsghdr* joined = CMSG_FIRSTHDR(&message)) std::memcpy(&each, CMSG_DATA(joined), sizeof each);

  in_order_.clear();
  const Instant now = Now();
  for (ssize_t at = 0; at < size; at += each) {
    const auto packet = in_.Open(std::span(wire_).subspan(at, std::min<ssize_t>(each, size - at)));
    if (packet) channel_.Receive(now, *packet, in_order_);
  }
  return in_order_;
}

// One write is a train of whole datagrams, and may end with a short one. What the kernel refuses is simply lost.
void DatagramStream::Flush() {
  const Instant now = Now();
  size_t filled = 0;
  for (int writes = 0; writes < kWritesPerFlush;) {
    const std::optional<ReliableChannel::Packet> packet = channel_.Poll(now);
    if (!packet) break;
    const size_t size = out_.Seal(*packet, wire_.data() + filled);
    filled += size;
    if (size == datagram_size_ && filled + size <= kMaxWrite) continue;
    Write(std::exchange(filled, 0));
    ++writes;
  }
  if (filled > 0) Write(filled);
}

void DatagramStream::Write(size_t size) { send(descriptor(), wire_.data(), size, 0); }

}  // namespace hitless::host
