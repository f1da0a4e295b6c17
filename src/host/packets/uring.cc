#include "host/packets/uring.h"

#include <sys/eventfd.h>

#include <atomic>

#include "base/assert.h"
#include "host/packets/packet_list.h"

namespace hitless::host {
namespace {

constexpr unsigned kSetupFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_SUBMIT_ALL;
constexpr size_t kBufferSize = 64 * kKiB + 448;

struct SendRing {
  SendRing() {
    HITLESS_ASSERT(io_uring_queue_init(PacketList::kSlice, &ring, kSetupFlags) == 0);
    io_uring_register_ring_fd(&ring);
  }
  ~SendRing() { io_uring_queue_exit(&ring); }

  io_uring ring;
};

}  // namespace

size_t SendThroughRing(int socket, std::span<mmsghdr> messages) {
  thread_local SendRing own;
  for (mmsghdr& message : messages) {
    io_uring_sqe* request = io_uring_get_sqe(&own.ring);
    io_uring_prep_sendmsg(request, socket, &message.msg_hdr, MSG_DONTWAIT);
    request->flags |= IOSQE_CQE_SKIP_SUCCESS;
  }
  HITLESS_ASSERT(io_uring_submit(&own.ring) == std::ssize(messages));
  size_t failures = 0;
  for (io_uring_cqe* failure; io_uring_peek_cqe(&own.ring, &failure) == 0; io_uring_cqe_seen(&own.ring, failure)) {
    errno = -failure->res;
    ++failures;
  }
  return failures;
}

RingReceiver::RingReceiver(int socket)
    : socket_(socket),
      bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      bytes_(std::make_unique_for_overwrite<uint8_t[]>(kBuffers * kBufferSize)) {
  io_uring_buf_reg buffers = {.ring_addr = reinterpret_cast<uint64_t>(provided_.data()), .ring_entries = kBuffers};
  HITLESS_ASSERT(io_uring_queue_init(kBuffers, &ring_, kSetupFlags) == 0 &&
                 io_uring_register_buf_ring(&ring_, &buffers, 0) == 0 &&
                 io_uring_register_eventfd(&ring_, bell_.get()) == 0);
  for (uint16_t buffer = 0; buffer < kBuffers; ++buffer) Provide(buffer);
  Arm();
}

// The kernel does a limited amount for each call, and does not ring again for the rest.
size_t RingReceiver::Receive(const Handler& handler) {
  size_t received = Reap(handler);
  eventfd_t rings;
  eventfd_read(bell_.get(), &rings);
  while (const size_t more = Reap(handler)) {
    if ((received += more) < kBuffers) continue;
    eventfd_write(bell_.get(), 1);
    break;
  }
  return received;
}

size_t RingReceiver::Reap(const Handler& handler) {
  io_uring_get_events(&ring_);
  size_t received = 0;
  bool ended = false;
  for (io_uring_cqe* result; io_uring_cq_ready(&ring_) > 0 && io_uring_peek_cqe(&ring_, &result) == 0;
       io_uring_cqe_seen(&ring_, result)) {
    ended |= !(result->flags & IORING_CQE_F_MORE);
    if (!(result->flags & IORING_CQE_F_BUFFER)) continue;
    const auto buffer = static_cast<uint16_t>(result->flags >> IORING_CQE_BUFFER_SHIFT);
    if (auto* header = io_uring_recvmsg_validate(&bytes_[buffer * kBufferSize], result->res, &shape_)) {
      handler(*static_cast<SocketAddress*>(io_uring_recvmsg_name(header)),
              {static_cast<uint8_t*>(io_uring_recvmsg_payload(header, &shape_)), header->payloadlen});
      ++received;
    }
    Provide(buffer);
  }
  if (ended) Arm();
  return received;
}

void RingReceiver::Arm() {
  io_uring_sqe* request = io_uring_get_sqe(&ring_);
  io_uring_prep_recvmsg_multishot(request, socket_, &shape_, 0);
  request->flags |= IOSQE_BUFFER_SELECT;
  request->buf_group = 0;
  HITLESS_ASSERT(io_uring_submit(&ring_) == 1);
}

// The ring's tail lies in the reserved field of its first entry.
void RingReceiver::Provide(uint16_t buffer) {
  io_uring_buf& entry = provided_[provided_count_++ % kBuffers];
  entry.addr = reinterpret_cast<uint64_t>(&bytes_[buffer * kBufferSize]);
  entry.len = kBufferSize;
  entry.bid = buffer;
  std::atomic_ref(provided_[0].resv).store(provided_count_, std::memory_order_release);
}

}  // namespace hitless::host
