#pragma once

#include <optional>

#include "base/bytes.h"

namespace hitless {

// The most that one bad sector takes with it, since that is the size of a page and of a modern disk's own sectors.
inline constexpr size_t kDiskBlockSize = 4 * kKiB;

// Restores any one block of a stream that only grows, whatever has become of that block.
//
// It is the exclusive or of the blocks, which tells what is wrong, and a sum of their checksums, which tells where.
class Parity {
 public:
  struct Repair {
    bool is_whole = false;               // as it was, or once mended
    std::optional<size_t> mended_block;  // by number
  };

  // The blocks are so wide.
  explicit Parity(size_t width) : sum_(width, kStart) {}

  void Add(ByteView bytes);
  // Of the stream.
  uint64_t size() const { return size_; }
  // `stream` is what was read of it, and has size() bytes. It stays as it is unless exactly one block is wrong.
  Repair Mend(std::span<uint8_t> stream) const;

  // One that has been decoded can only mend.
  static void Fields(auto& self, auto&& visit) { visit(self.size_, self.check_, self.sum_); }

 private:
  // With zero, the parity of one block would be its copy, in which a search would find records.
  static constexpr uint8_t kStart = 0x5a;

  uint64_t size_ = 0;
  uint64_t check_ = 0;
  Bytes sum_;
  uint32_t last_checksum_ = 0;  // of the block that is not full
};

}  // namespace hitless
