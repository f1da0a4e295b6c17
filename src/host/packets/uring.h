#pragma once

#include <liburing.h>

#include "host/packets/peer_socket.h"

// The peers' packets through io_uring instead of recvmmsg and sendmmsg. journal/packet-io.md compares the two.
namespace hitless::host {

inline const bool kUseRings = std::getenv("HITLESS_IO_URING") != nullptr;

// As sendmmsg, but tries every message, on a ring of the calling thread's. Returns how many failed, and sets errno.
size_t SendThroughRing(int socket, std::span<mmsghdr> messages);

// One multishot receive into provided buffers. The kernel's work is deferred until Receive, so it interrupts nothing.
class RingReceiver {
 public:
  using Handler = std::function<void(const SocketAddress& sender, ByteView content)>;

  explicit RingReceiver(int socket);
  RingReceiver(const RingReceiver&) = delete;
  ~RingReceiver() { io_uring_queue_exit(&ring_); }

  int descriptor() const { return bell_.get(); }  // readable when there is work
  size_t Receive(const Handler& handler);

 private:
  static constexpr unsigned kBuffers = 256;

  size_t Reap(const Handler& handler);
  void Arm();
  void Provide(uint16_t buffer);

  const int socket_;
  FileDescriptor bell_;
  msghdr shape_ = {.msg_namelen = sizeof(SocketAddress)};
  std::unique_ptr<uint8_t[]> bytes_;
  alignas(4096) std::array<io_uring_buf, kBuffers> provided_{};
  uint16_t provided_count_ = 0;
  io_uring ring_;
};

}  // namespace hitless::host
