#pragma once

#include "base/codec.h"

namespace hitless {

// A 64-bit hash of values that have an encoding. It is the same in every process, so that two nodes can compare.
class Digest {
 public:
  void Add(const auto&... values) { FieldWalker<Sink&>{sink_}(values...); }
  uint64_t Finish() { return sink_.Flush(); }

 private:
  // Gathers small fields, as a checksum is only quick over many bytes at once.
  class Sink {
   public:
    static constexpr bool kTakesChecksums = true;  // in place of the bytes of payloads

    void operator()(const void* from, size_t size) {
      if (size > gathered_.size() - size_) Flush();
      if (size > gathered_.size()) {
        crc_ = Crc64({static_cast<const uint8_t*>(from), size}, crc_);
      } else {
        std::memcpy(gathered_.data() + std::exchange(size_, size_ + size), from, size);
      }
    }
    uint64_t Flush() { return crc_ = Crc64({gathered_.data(), std::exchange(size_, 0)}, crc_); }

   private:
    std::array<uint8_t, 4 * kKiB> gathered_;
    size_t size_ = 0;
    uint64_t crc_ = 0;
  };

  Sink sink_;
};

}  // namespace hitless
