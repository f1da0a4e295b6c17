#pragma once

#include "base/codec.h"

namespace hitless {

// A 64-bit hash of values that have an encoding. It is the same in every process, so that two nodes can compare.
// A payload counts by its size and its checksum, so its bytes are not read.
class Digest {
 public:
  // Gathers them, as a CRC is quick only over many bytes at once.
  [[gnu::flatten]] void Add(const auto&... values) {
    size_t size = 0;
    FieldWalker<Measure>{{size}}(values...);
    if (size > gathered_.size() - size_) MakeRoom(size);
    uint8_t* to = gathered_.data() + std::exchange(size_, size_ + size);
    FieldWalker<Copy>{{to}}(values...);
  }
  uint64_t Finish() { return crc_ = Crc64({gathered_.data(), std::exchange(size_, 0)}, crc_); }

 private:
  struct Measure {
    static constexpr bool kTakesChecksums = true;
    size_t& size;
    void operator()(const void*, size_t more) { size += more; }
  };
  struct Copy {
    static constexpr bool kTakesChecksums = true;
    uint8_t* to;
    void operator()(const void* from, size_t size) { std::memcpy(std::exchange(to, to + size), from, size); }
  };

  void MakeRoom(size_t size) {
    Finish();
    gathered_.resize(std::max({size, gathered_.size(), 4 * kKiB}));
  }

  Bytes gathered_;
  size_t size_ = 0;
  uint64_t crc_ = 0;
};

}  // namespace hitless
