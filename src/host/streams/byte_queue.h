#pragma once

#include <sys/uio.h>

#include <deque>

#include "base/spare_buffers.h"

namespace hitless::host {

// First in, first out, in blocks: however long it grows, no call moves more than it is given.
class ByteQueue {
 public:
  static constexpr size_t kBlockSize = 64 * kKiB;

  void Push(ByteView bytes);
  void Pop(size_t size);
  // Moves as much as fits, and returns how much that was.
  size_t PopInto(std::span<uint8_t> space);
  ByteView front() const { return ByteView(blocks_.front()).subspan(popped_); }
  // Points `parts` at as much of the content as they can hold, and returns how many were needed.
  size_t Gather(std::span<iovec> parts) const;

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  std::deque<Bytes> blocks_;
  SpareBuffers spares_;
  size_t popped_ = 0;  // of the first block
  size_t size_ = 0;
};

}  // namespace hitless::host
