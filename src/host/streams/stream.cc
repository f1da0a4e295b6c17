#include "host/streams/stream.h"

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

size_t Stream::ReadFrames(size_t most, std::vector<mailbox::ReadFrame>& frames) {
  std::unique_lock lock(incoming_mutex_);
  MoveAll(incoming_frames_, fetched_frames_);
  const size_t size = std::min({most, Scratch::kMaxRead, incoming_size_.load()});
  incoming_size_ -= size;
  lock.unlock();
  handed_out_ += size;
  for (; !fetched_frames_.empty() && fetched_frames_.front().end <= handed_out_; fetched_frames_.pop_front())
    frames.push_back(std::move(fetched_frames_.front()));
  return size;
}

// One large copy fetches another core's bytes several times faster than a parser's small reads would.
ByteView Stream::Read(Scratch& scratch, size_t most) {
  const std::lock_guard lock(incoming_mutex_);
  const size_t size = incoming_.PopInto(std::span(scratch.received_).first(std::min(most, Scratch::kMaxRead)));
  incoming_size_ -= size;
  return ByteView(scratch.received_).first(size);
}

Carrier::Received Stream::Decrypt(Scratch& scratch) {
  Carrier::Received received = carrier_->Receive(scratch.received_);
  if (!tls_ || received.bytes.empty()) return received;
  received.bytes = tls_->Decrypt(received.bytes, scratch.plain_);
  received.ended = received.ended || tls_->ended();
  return received;
}

void Stream::Send(std::unique_ptr<DeferredBytes> bytes) {
  const std::lock_guard lock(outgoing_mutex_);
  uint8_t* const place = Extend(outgoing_, bytes->size());
  backlog_ += bytes->size();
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
  const std::lock_guard lock(incoming_mutex_);
  return quality_;
}

void Stream::NoteQuality() {
  const transport::Quality quality = carrier_->quality();
  const std::lock_guard lock(incoming_mutex_);
  quality_ = quality;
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
  // A failure is left for Read to find, after whatever the other end said last.
  if (!written || (tls_ && tls_->ended())) carrier_->ShutDown();
  encrypted_ = tls_ ? tls_->encrypted().size() : 0;
  backlog_ += taken_.size() + encrypted_ - waiting_before;
  return written == offered;
}

bool Stream::ReadAhead(Scratch& scratch, size_t most) {
  Carrier::Received received;
  size_t total = 0;
  bool has_news = false;
  do {
    received = Decrypt(scratch);
    total += Scratch::kMaxRead;
    has_news = has_news || !received.bytes.empty() || received.ended;
    if (!received.bytes.empty()) PutIncoming(received.bytes);
  } while (!received.drained && !received.ended && total < most);
  left_in_carrier_ = received.drained ? 0 : carrier_->Unread();
  ended_ahead_ = received.ended;
  return has_news;
}

void Stream::PutIncoming(ByteView bytes) {
  if (frame_reader_) frame_reader_->Read(bytes, just_decoded_);
  const std::lock_guard lock(incoming_mutex_);
  frame_reader_ ? MoveAll(just_decoded_, incoming_frames_) : incoming_.Push(bytes);
  incoming_size_ += bytes.size();
}

}  // namespace hitless::host
