#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

namespace hitless::exec {

// A list of buffers for one system call: ours, and a stretch of the caller's.
class Pieces {
 public:
  explicit Pieces(std::span<const iovec> callers) : callers_(callers) {
    if (callers.size() + kOurs > few_.size()) many_.resize(callers.size() + kOurs);
  }

  static size_t SizeOf(std::span<const iovec> pieces) {
    size_t size = 0;
    for (const iovec& piece : pieces) size += piece.iov_len;
    return size;
  }

  void Add(void* data, size_t size) {
    if (size != 0) list()[count_++] = {data, size};
  }
  void AddCallers(size_t offset, size_t size) {
    for (const iovec& piece : callers_) {
      const size_t skipped = std::min(offset, piece.iov_len);
      const size_t taken = std::min(size, piece.iov_len - skipped);
      Add(static_cast<char*>(piece.iov_base) + skipped, taken);
      offset -= skipped;
      size -= taken;
    }
  }

  iovec* list() { return many_.empty() ? few_.data() : many_.data(); }
  size_t count() const { return count_; }

 private:
  static constexpr size_t kOurs = 2;

  std::span<const iovec> callers_;
  std::array<iovec, 10> few_;
  std::vector<iovec> many_;
  size_t count_ = 0;
};

}  // namespace hitless::exec
