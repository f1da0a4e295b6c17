#include "host/streams/stream.h"

#include <sys/socket.h>

namespace hitless::host {
namespace {

constexpr size_t kBlocksPerWrite = 8;
constexpr size_t kBytesPerWrite = kBlocksPerWrite * ByteQueue::kBlockSize;
constexpr size_t kWorthItsOwnRecord = 8 * kKiB;

bool WouldBlock() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

ByteView Stream::Read(Scratch& scratch) {
  const ssize_t size = recv(socket_.get(), scratch.received_.data(), scratch.received_.size(), 0);
  drained_ = size < std::ssize(scratch.received_);
  if (size <= 0) {
    ended_ = size == 0 || !WouldBlock();
    return {};
  }
  const ByteView received(scratch.received_.data(), static_cast<size_t>(size));
  if (!tls_) return received;
  const ByteView plain = tls_->Decrypt(received, scratch.plain_);
  ended_ = tls_->ended();
  return plain;
}

// What is large is encrypted from where it lies, if it would be by the next Flush anyway. That spares a copy.
void Stream::Send(ByteView bytes) {
  if (!tls_ || bytes.size() < kWorthItsOwnRecord || backlog() + bytes.size() > kBytesPerWrite) {
    return outgoing_.Push(bytes);
  }
  EncryptSome();
  outgoing_.empty() ? tls_->Encrypt(bytes) : outgoing_.Push(bytes);
}

void Stream::EncryptSome() {
  while (!outgoing_.empty() && tls_->encrypted().size() < kBytesPerWrite) {
    tls_->Encrypt(outgoing_.front());
    outgoing_.Pop(outgoing_.front().size());
  }
}

void Stream::Flush() {
  if (tls_) EncryptSome();
  ByteQueue& ready = tls_ ? tls_->encrypted() : outgoing_;
  std::array<iovec, kBlocksPerWrite + 2> parts;
  const msghdr message = {.msg_iov = parts.data(), .msg_iovlen = ready.Gather(parts)};
  const ssize_t written = ready.empty() ? 0 : sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  if (written > 0) ready.Pop(static_cast<size_t>(written));
  // A failure is left for Read to find, after whatever the other end said last.
  if ((written < 0 && !WouldBlock()) || (tls_ && tls_->ended())) shutdown(socket_.get(), SHUT_RDWR);
}

}  // namespace hitless::host
