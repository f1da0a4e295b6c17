#include "host/streams/stream.h"

#include <sys/eventfd.h>

#include <mutex>

namespace hitless::host {
namespace {

// So little that it is still in the cache when the kernel copies it, and the other end can begin on it meanwhile.
constexpr size_t kBlocksInSlice = 2;
constexpr size_t kSliceSize = kBlocksInSlice * ByteQueue::kBlockSize;
constexpr size_t kMostPartsInSlice = 64;

size_t GatherSlice(const SharedBytes& bytes, std::span<iovec> parts) {
  size_t count = 0;
  for (size_t size = 0; size < kSliceSize && count < std::min(parts.size(), bytes.pieces().size()); ++count) {
    const ByteView piece = bytes.pieces()[count].bytes;
    parts[count] = {const_cast<uint8_t*>(piece.data()), piece.size()};
    size += piece.size();
  }
  return count;
}

void MoveAll(auto& from, auto& to) {
  std::ranges::move(from, std::back_inserter(to));
  from.clear();
}

}  // namespace

size_t Stream::ReadFrames(Scratch& scratch, size_t most, std::vector<mailbox::ReadFrame>& frames) {
  if (!has_remainder()) fetched_ += FetchFrames(scratch);
  const size_t size = std::min(most, remainder());
  handed_out_ += size;
  for (; !fetched_frames_.empty() && fetched_frames_.front().end <= handed_out_; fetched_frames_.pop_front())
    frames.push_back(std::move(fetched_frames_.front()));
  return size;
}

size_t Stream::FetchFrames(Scratch& scratch) {
  if (!lent() && !rings_) {
    const ByteView bytes = ReadAnew(scratch);
    frame_reader_->Read(bytes, just_decoded_);
    MoveAll(just_decoded_, fetched_frames_);
    return bytes.size();
  }
  const std::lock_guard lock(incoming_mutex_);
  MoveAll(incoming_frames_, fetched_frames_);
  const size_t size = std::min<size_t>(incoming_size_, Scratch::kMaxRead);
  NoteTaken(size);
  return size;
}

ByteView Stream::Read(Scratch& scratch, size_t most) {
  if (has_remainder()) {
    const std::span space = std::span(scratch.plain_).first(std::min(most, scratch.plain_.size()));
    return space.first(remainder_.PopInto(space));
  }
  const ByteView bytes = ReadAnew(scratch);
  if (bytes.size() <= most) return bytes;
  remainder_.Push(bytes.subspan(most));
  return bytes.first(most);
}

ByteView Stream::ReadAnew(Scratch& scratch) {
  if (lent() || rings_) return TakeIncoming(scratch);
  const Carrier::Received received = Decrypt(scratch);
  drained_ = received.drained;
  ended_ = received.ended;
  return received.bytes;
}

Carrier::Received Stream::Decrypt(Scratch& scratch) {
  Carrier::Received received = carrier_->Receive(scratch.received_);
  if (!tls_ || received.bytes.empty()) return received;
  received.bytes = tls_->Decrypt(received.bytes, scratch.plain_);
  received.ended = received.ended || tls_->ended();
  return received;
}

// One large copy fetches another core's bytes several times faster than a parser's small reads would.
ByteView Stream::TakeIncoming(Scratch& scratch) {
  const std::lock_guard lock(incoming_mutex_);
  const size_t size = incoming_.PopInto(scratch.received_);
  NoteTaken(size);
  return ByteView(scratch.received_).first(size);
}

void Stream::NoteTaken(size_t size) {
  has_news_ = has_news_ || incoming_size_ >= kMostReadAhead;
  drained_ = (incoming_size_ -= size) == 0;
  ended_ = drained_ && ended_ahead_;
  if (!drained_) return;
  rings_to_clear_ += rings_.exchange(false) ? 1 : 0;
  if (eventfd_t count = 0; rings_to_clear_ > 0 && eventfd_read(bell_.get(), &count) == 0) rings_to_clear_ -= count;
}

size_t Stream::Unread() const {
  if (lent()) return remainder() + incoming_size_ + left_in_carrier_;
  return remainder() + (drained_ ? 0 : incoming_size_ + carrier_->Unread());
}

void Stream::Send(std::unique_ptr<DeferredBytes> bytes) {
  const std::lock_guard lock(outgoing_mutex_);
  uint8_t* const place = Extend(outgoing_, bytes->size());
  backlog_ += bytes->size();
  has_news_ = true;
  if (!lent()) return bytes->WriteTo(place);
  to_make_.push_back({std::move(bytes), place});
  ++deferred_;
}

// When it returns, all that was sent before the call has been made, by this thread or by the other.
void Stream::MakeDeferred() {
  const std::lock_guard making(making_mutex_);
  std::unique_lock lock(outgoing_mutex_);
  making_.swap(to_make_);
  lock.unlock();
  for (const Deferred& each : making_) each.bytes->WriteTo(each.place);
  lock.lock();
  MoveAll(making_, made_);
}

void Stream::ReleaseDeferred() {
  if (deferred_ == 0) return;
  std::vector<Deferred> released;  // after the lock
  const std::lock_guard lock(outgoing_mutex_);
  released.swap(made_);
  deferred_ -= released.size();
}

void Stream::FinishDeferred() {
  if (deferred_ > 0) MakeDeferred();
  ReleaseDeferred();
  HITLESS_ASSERT(deferred_ == 0);
}

transport::Quality Stream::quality() const {
  if (!lent()) return carrier_->quality();
  const std::lock_guard lock(incoming_mutex_);
  return quality_;
}

bool Stream::Lend() {
  HITLESS_ASSERT(!lent());
  if (!bell_.valid()) bell_ = FileDescriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!bell_.valid()) return false;
  quality_ = carrier_->quality();
  custody_ = Custody::kBorrower;
  return true;
}

void Stream::Reclaim() {
  Custody expected = Custody::kBorrower;
  has_news_ = custody_.compare_exchange_strong(expected, Custody::kReclaimed) || has_news_;
}

bool Stream::Write(size_t most) {
  for (size_t written = kSliceSize; WriteSlice(); written += kSliceSize) {
    if (backlog_ == 0 || written >= most) return true;
  }
  return false;
}

// Each record is full, however the bytes are cut.
void Stream::EncryptSlice() {
  std::array<uint8_t, TlsSession::kMaxPlainInRecord> record;
  while (!taken_.empty() && tls_->encrypted().size() < kSliceSize) tls_->Encrypt(taken_.PopInto(record));
}

bool Stream::WriteSlice() {
  if (taken_.empty() && backlog_ > encrypted_) {
    std::unique_lock lock(outgoing_mutex_);
    taken_ = outgoing_.Take();
    lock.unlock();
    MakeDeferred();
  }
  const size_t waiting_before = taken_.size() + encrypted_;
  if (tls_) EncryptSlice();
  std::array<iovec, kMostPartsInSlice> parts;
  const std::span gathered =
      std::span(parts).first(tls_ ? tls_->encrypted().Gather(parts) : GatherSlice(taken_, parts));
  size_t offered = 0;
  for (const iovec& part : gathered) offered += part.iov_len;
  const std::optional<size_t> written = carrier_->Send(gathered);
  if (written > 0) tls_ ? tls_->encrypted().Pop(*written) : taken_.Pop(*written);
  failed_ = !written || (tls_ && tls_->ended());
  // A failure is left for Read to find, after whatever the other end said last.
  if (failed_) carrier_->ShutDown();
  encrypted_ = tls_ ? tls_->encrypted().size() : 0;
  backlog_ += taken_.size() + encrypted_ - waiting_before;
  return written == offered;
}

bool Stream::ReadAhead(Scratch& scratch, size_t most) {
  Carrier::Received received;
  size_t total = 0;
  do {
    received = Decrypt(scratch);
    total += Scratch::kMaxRead;
    if (!received.bytes.empty()) PutIncoming(received.bytes);
  } while (!received.drained && !received.ended && total < most);
  left_in_carrier_ = received.drained ? 0 : carrier_->Unread();

  std::unique_lock lock(incoming_mutex_);
  quality_ = carrier_->quality();
  ended_ahead_ = received.ended;
  const bool must_ring = (incoming_size_ > 0 || ended_ahead_) && !rings_.exchange(true);
  lock.unlock();  // To wake the owner takes long, and the first thing that it wants is this lock.
  if (must_ring) eventfd_write(bell_.get(), 1);
  return !received.drained;
}

void Stream::PutIncoming(ByteView bytes) {
  if (frame_reader_) frame_reader_->Read(bytes, just_decoded_);
  const std::lock_guard lock(incoming_mutex_);
  frame_reader_ ? MoveAll(just_decoded_, incoming_frames_) : incoming_.Push(bytes);
  incoming_size_ += bytes.size();
}

bool Stream::TryGiveBack(bool full) {
  Custody expected = Custody::kReclaimed;
  if (custody_ == Custody::kAbandoned) return backlog_ == 0 || full || failed_;
  if (custody_ != expected) return false;
  const std::lock_guard lock(incoming_mutex_);
  if (!rings_.exchange(true)) eventfd_write(bell_.get(), 1);
  return custody_.compare_exchange_strong(expected, Custody::kOwner);
}

}  // namespace hitless::host
