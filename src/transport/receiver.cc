#include "transport/receiver.h"

#include <algorithm>

namespace hitless::transport {
namespace {

constexpr size_t kAcknowledgeEvery = 4;  // segments: half of the least window

}  // namespace

void Receiver::OnSegment(Instant arrived_at, uint64_t segment, ByteView bytes, Bytes& in_order) {
  const bool ordinary = segment == expected_ && ahead_.empty();
  const bool urgent = !ordinary || ++unacknowledged_ >= kAcknowledgeEvery;
  acknowledge_at_ = std::min(acknowledge_at_, urgent ? arrived_at : arrived_at + kAcknowledgementDelay);
  if (bytes.empty() || segment < expected_ || segment - expected_ >= kMaxSpan) return;
  if (ordinary) {
    ++expected_;
    return Append(in_order, bytes);
  }
  if (bytes.size() > kLargestDatagram) return;  // It is forged, and a span of them would fill 512 MiB.
  ahead_.resize(std::max<size_t>(ahead_.size(), segment - expected_ + 1));
  ahead_[segment - expected_].assign(bytes.begin(), bytes.end());
  for (; !ahead_.empty() && !ahead_.front().empty(); ahead_.pop_front(), ++expected_) Append(in_order, ahead_.front());
}

ByteView Receiver::Bitmap() {
  bitmap_.assign((ahead_.size() + 7) / 8, 0);
  size_t index = 0;
  for (const Bytes& segment : ahead_) {
    bitmap_[index / 8] |= !segment.empty() << index % 8;
    ++index;
  }
  return bitmap_;
}

void Receiver::OnAcknowledgementSent() {
  unacknowledged_ = 0;
  acknowledge_at_ = kNever;
}

}  // namespace hitless::transport
