#include "host/streams/stream.h"

#include <mutex>

namespace hitless::host {
namespace {

constexpr size_t kBlocksPerWrite = 32;

}  // namespace

ByteView Stream::Read(Scratch& scratch) {
  const Carrier::Received received = carrier_->Receive(scratch.received_);
  drained_ = received.drained;
  ended_ = received.ended;
  if (!tls_ || received.bytes.empty()) return received.bytes;
  const std::lock_guard lock(tls_mutex_);
  const ByteView plain = tls_->Decrypt(received.bytes, scratch.plain_);
  ended_ = ended_ || tls_->ended();
  return plain;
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
  const std::span gathered = std::span(parts).first(ready.Gather(parts));
  lock.unlock();
  size_t offered = 0;
  for (const iovec& part : gathered) offered += part.iov_len;
  const std::optional<size_t> written = carrier_->Send(gathered);
  lock.lock();
  if (written > 0) ready.Pop(*written);
  const bool failed = !written || (tls_ && tls_->ended());
  // A failure is left for Read to find, after whatever the other end said last.
  if (failed) carrier_->ShutDown();
  encrypted_ = tls_ ? ready.size() : 0;
  backlog_ += taken_.size() + encrypted_ - waiting_before;
  given_up_ = failed || ((last_chance || carrier_->needs_tending()) && written < offered);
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
