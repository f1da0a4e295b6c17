#include "host/streams/stream.h"

#include <sys/ioctl.h>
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

size_t Stream::Unread() const {
  int unread = 0;
  return drained_ || ioctl(socket_.get(), FIONREAD, &unread) != 0 ? 0 : static_cast<size_t>(unread);
}

void Stream::Send(ByteView bytes) {
  const std::lock_guard lock(outgoing_mutex_);
  outgoing_.Push(bytes);
  backlog_ += bytes.size();
}

bool Stream::Write() {
  const bool last_chance = abandoned_;
  if (taken_.empty()) {
    const std::lock_guard lock(outgoing_mutex_);
    std::swap(taken_, outgoing_);
  }
  const size_t waiting_before = taken_.size() + encrypted_;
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
  ssize_t offered = 0;
  for (const iovec& part : std::span(parts).first(message.msg_iovlen)) offered += static_cast<ssize_t>(part.iov_len);
  const ssize_t written = offered == 0 ? 0 : sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  bool failed = written < 0 && !WouldBlock();
  lock.lock();
  if (written > 0) ready.Pop(static_cast<size_t>(written));
  failed = failed || (tls_ && tls_->ended());
  // A failure is left for Read to find, after whatever the other end said last.
  if (failed) shutdown(socket_.get(), SHUT_RDWR);
  encrypted_ = tls_ ? ready.size() : 0;
  backlog_ += taken_.size() + encrypted_ - waiting_before;
  given_up_ = failed || (last_chance && written < offered);
  return written == offered;
}

// Under the lock, so that the owner cannot send and then leave the writing to a borrower who has just gone.
bool Stream::TryGiveBack() {
  const std::lock_guard lock(outgoing_mutex_);
  if (backlog_ > 0 && !given_up_) return false;
  lent_ = false;
  return true;
}

}  // namespace hitless::host
