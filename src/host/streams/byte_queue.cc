#include "host/streams/byte_queue.h"

#include <algorithm>

#include "base/assert.h"

namespace hitless::host {

void ByteQueue::Push(ByteView bytes) {
  size_ += bytes.size();
  while (!bytes.empty()) {
    if (blocks_.empty() || blocks_.back().size() == kBlockSize) {
      blocks_.emplace_back(spares_.Take()).reserve(kBlockSize);
    }
    const size_t taken = std::min(bytes.size(), kBlockSize - blocks_.back().size());
    Append(blocks_.back(), bytes.first(taken));
    bytes = bytes.subspan(taken);
  }
}

void ByteQueue::Pop(size_t size) {
  HITLESS_ASSERT(size <= size_);
  size_ -= size;
  popped_ += size;
  for (; blocks_.size() > 1 && popped_ >= kBlockSize; popped_ -= kBlockSize) {
    spares_.Give(std::move(blocks_.front()));
    blocks_.pop_front();
  }
  if (size_ == 0 && !blocks_.empty()) {
    blocks_.front().clear();  // The last block is kept for the next turn.
    popped_ = 0;
  }
}

size_t ByteQueue::PopInto(std::span<uint8_t> space) {
  size_t filled = 0;
  while (!empty() && filled < space.size()) {
    const size_t size = std::min(front().size(), space.size() - filled);
    std::copy_n(front().begin(), size, space.begin() + filled);
    Pop(size);
    filled += size;
  }
  return filled;
}

size_t ByteQueue::Gather(std::span<iovec> parts) const {
  const size_t count = empty() ? 0 : std::min(parts.size(), blocks_.size());
  for (size_t i = 0; i < count; ++i) {
    const ByteView part = i == 0 ? front() : ByteView(blocks_[i]);
    parts[i] = {const_cast<uint8_t*>(part.data()), part.size()};
  }
  return count;
}

}  // namespace hitless::host
