#include "host/streams/stream.h"

#include <sys/socket.h>

#include <mutex>

namespace hitless::host {
namespace {

constexpr size_t kBlocksPerWrite = 32;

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
  const std::lock_guard lock(tls_mutex_);
  const ByteView plain = tls_->Decrypt(received, scratch.plain_);
  ended_ = tls_->ended();
  return plain;
}

bool Stream::BeginWrite() {
  if (writing_) return false;
  if (taken_.empty()) std::swap(taken_, outgoing_);
  unwritten_ = taken_.size() + encrypted_size_;
  writing_ = true;
  return true;
}

void Stream::Write() {
  std::array<iovec, kBlocksPerWrite + 2> parts;
  ByteQueue& ready = tls_ ? tls_->encrypted() : taken_;
  std::unique_lock lock(tls_mutex_);
  // A record at a time, so that a reader never waits for long.
  while (tls_ && !taken_.empty() && ready.size() < kBlocksPerWrite * ByteQueue::kBlockSize) {
    const ByteView plain = taken_.front().first(std::min(taken_.front().size(), TlsSession::kMaxPlainInRecord));
    tls_->Encrypt(plain);
    lock.unlock();
    taken_.Pop(plain.size());
    lock.lock();
  }
  const msghdr message = {.msg_iov = parts.data(), .msg_iovlen = ready.Gather(parts)};
  lock.unlock();
  const ssize_t written = message.msg_iovlen == 0 ? 0 : sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  const bool failed = written < 0 && !WouldBlock();
  lock.lock();
  if (written > 0) ready.Pop(static_cast<size_t>(written));
  // A failure is left for Read to find, after whatever the other end said last.
  if (failed || (tls_ && tls_->ended())) shutdown(socket_.get(), SHUT_RDWR);
  encrypted_size_ = tls_ ? ready.size() : 0;
  unwritten_ = taken_.size() + encrypted_size_;
  writing_ = false;
}

}  // namespace hitless::host
