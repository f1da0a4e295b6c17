#include "host/streams/stream.h"

#include <mutex>

namespace hitless::host {
namespace {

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
  const ByteView bytes = incoming_.PopInto(std::span(scratch.received_).first(std::min(most, Scratch::kMaxRead)));
  incoming_size_ -= bytes.size();
  return bytes;
}

Carrier::Received Stream::Decrypt(Scratch& scratch, size_t most) {
  Carrier::Received received = carrier_->Receive(
      std::span(scratch.received_).first(std::clamp(most, Scratch::kMaxRead, scratch.received_.size())));
  if (!tls_) return received;
  scratch.plain_.clear();
  tls_->Decrypt(received.bytes, scratch.plain_);
  return {.bytes = scratch.plain_, .drained = received.drained, .ended = received.ended || tls_->ended()};
}

void Stream::Send(std::unique_ptr<DeferredBytes> bytes) {
  const std::lock_guard lock(outgoing_mutex_);
  backlog_ += bytes->size();
  outgoing_.push_back({written_.Take(), std::move(bytes)});
}

void Stream::TakeOutgoing() {
  const std::lock_guard lock(outgoing_mutex_);
  MoveAll(outgoing_, taken_);
  if (!written_.empty()) taken_.push_back({written_.Take()});
}

void Stream::FinishDeferred() {
  const std::lock_guard lock(taken_mutex_);
  TakeOutgoing();
  SharedBytes all;
  for (const auto& [bytes, deferred] : taken_) {
    Append(all, bytes);
    if (deferred) deferred->WriteTo(Extend(all, deferred->size()));
  }
  taken_.clear();
  taken_.push_back({std::move(all)});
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

void Stream::GatherSlice(ByteBuffer& slice) {
  const std::lock_guard lock(taken_mutex_);
  TakeOutgoing();
  for (; !taken_.empty(); taken_.pop_front()) {
    auto& [bytes, deferred] = taken_.front();
    const size_t size = std::min(bytes.size(), kSliceSize - std::min(kSliceSize, slice.size()));
    bytes.PopInto({Extend(slice, size), size});
    if (!bytes.empty() || slice.size() >= kSliceSize) return;
    if (deferred) deferred->WriteTo(Extend(slice, deferred->size()));
  }
}

// A failure is left for Read to find, after whatever the other end said last.
size_t Stream::Offer(ByteView bytes) {
  const std::optional<size_t> written = carrier_->Send(bytes);
  if (!written || (tls_ && tls_->ended())) carrier_->ShutDown();
  backlog_ -= written.value_or(0);
  return written.value_or(0);
}

// The bytes are made and encrypted in this thread's own space, which stays in its cache.
bool Stream::WriteSlice() {
  while (!refused_.empty()) {
    const size_t offered = refused_.front().size(), written = Offer(refused_.front());
    refused_.Pop(written);
    if (written < offered) return false;
  }
  thread_local ByteBuffer plain, encrypted;
  plain.clear();
  encrypted.clear();
  if (backlog_ > 0) GatherSlice(plain);
  if (tls_) tls_->Encrypt(plain, encrypted);
  const ByteView slice = tls_ ? encrypted : plain;
  backlog_ += slice.size() - plain.size();
  Append(refused_, slice.subspan(Offer(slice)));
  return refused_.empty();
}

bool Stream::ReadAhead(Scratch& scratch, size_t most) {
  Carrier::Received received;
  size_t total = 0;
  bool has_news = false;
  do {
    received = Decrypt(scratch, most - total);
    total += std::max(received.bytes.size(), Scratch::kMaxRead);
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
  frame_reader_ ? MoveAll(just_decoded_, incoming_frames_) : Append(incoming_, bytes);
  incoming_size_ += bytes.size();
}

}  // namespace hitless::host
