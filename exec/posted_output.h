#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>

namespace hitless::exec {

// Shared memory for the program's short writes to standard error. It spares each the stop in the seccomp filter, which
// takes a hundred times as long.
//
// Nobody ever waits here. A writer that finds another one at work, or no room, makes its system call instead, and the
// sidecar empties this before it looks at any call. So a writer that dies in the middle only makes the log slower.
class PostedOutput {
 public:
  static constexpr size_t kSize = 256 << 10, kLargest = 4096;

  // `mark` stands for the work that must be safe before these bytes are passed on.
  bool Post(std::span<const iovec> pieces, uint64_t mark) {
    Header header{mark, 0};
    for (const iovec& piece : pieces) header.size += std::min(piece.iov_len, kLargest + 1);
    if (header.size > kLargest || is_busy_.exchange(true)) return false;
    uint64_t end = posted_;
    const bool fits = end + sizeof header + header.size - taken_ <= kSize;
    if (fits) {
      Put(end, &header, sizeof header);
      for (const iovec& piece : pieces) Put(end, piece.iov_base, piece.iov_len);
      posted_ = end;
    }
    is_busy_ = false;
    return fits;
  }
  bool is_empty() const { return taken_ == posted_; }

  // The rest is the sidecar's. A write is still here while `take(text, mark)` runs.
  void TakeAll(auto&& take) {
    const uint64_t end = posted_;
    for (uint64_t at = taken_; at < end; taken_ = at) {
      Header header{};
      Get(at, &header, sizeof header);
      std::string text(std::min<size_t>(header.size, kLargest), 0);
      Get(at, text.data(), text.size());
      take(std::move(text), header.mark);
    }
  }

 private:
  struct Header {
    uint64_t mark;
    uint64_t size;
  };

  void Put(uint64_t& at, const void* from, size_t size) {
    const size_t first = std::min(size, kSize - at % kSize);
    std::memcpy(&bytes_[at % kSize], from, first);
    std::memcpy(bytes_.data(), static_cast<const char*>(from) + first, size - first);
    at += size;
  }
  void Get(uint64_t& at, void* to, size_t size) const {
    const size_t first = std::min(size, kSize - at % kSize);
    std::memcpy(to, &bytes_[at % kSize], first);
    std::memcpy(static_cast<char*>(to) + first, bytes_.data(), size - first);
    at += size;
  }

  std::atomic<bool> is_busy_;
  std::atomic<uint64_t> posted_;
  alignas(64) std::atomic<uint64_t> taken_;
  alignas(64) std::array<char, kSize> bytes_;
};

}  // namespace hitless::exec
