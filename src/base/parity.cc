#include "base/parity.h"

#include <algorithm>
#include <cstring>

namespace hitless {
namespace {

// A line of the cache at a time, since every byte of the log passes through here.
void XorInto(uint8_t* sum, ByteView bytes) {
  using Line [[gnu::vector_size(kCacheLine), gnu::aligned(1), gnu::may_alias]] = uint8_t;
  size_t done = 0;
  for (; done + kCacheLine <= bytes.size(); done += kCacheLine)
    *reinterpret_cast<Line*>(sum + done) ^= *reinterpret_cast<const Line*>(bytes.data() + done);
  for (; done < bytes.size(); ++done) sum[done] ^= bytes[done];
}

// A CRC is linear, so the same change to any block would move a plain sum of them alike.
uint64_t TermOfBlock(uint64_t number, uint32_t checksum) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const uint64_t spread = (number << 32 | checksum) * kGoldenRatio;
  return (spread ^ spread >> 32) * kGoldenRatio;
}

}  // namespace

void Parity::Add(ByteView bytes) {
  while (!bytes.empty()) {
    const size_t number = size_ / sum_.size();
    const size_t used = size_ % sum_.size();
    const ByteView piece = bytes.first(std::min(bytes.size(), sum_.size() - used));
    XorInto(&sum_[used], piece);
    if (used > 0) check_ -= TermOfBlock(number, last_checksum_);
    last_checksum_ = Crc32c(piece, used > 0 ? last_checksum_ : 0);
    check_ += TermOfBlock(number, last_checksum_);
    size_ += piece.size();
    bytes = bytes.subspan(piece.size());
  }
}

Parity::Repair Parity::Mend(std::span<uint8_t> stream) const {
  const size_t width = sum_.size();
  if (width == 0 || stream.size() != size_) return {};
  Parity found(width);
  found.Add(stream);
  if (found.sum_ == sum_) return {.is_whole = found.check_ == check_};
  Bytes& error = found.sum_;
  XorInto(error.data(), sum_);
  for (size_t number = 0; number * width < size_; ++number) {
    const std::span<uint8_t> block = stream.subspan(number * width, std::min(width, size_ - number * width));
    Bytes mended(error.data(), error.data() + block.size());
    XorInto(mended.data(), block);
    if (found.check_ - TermOfBlock(number, Crc32c(block)) + TermOfBlock(number, Crc32c(mended)) != check_) continue;
    std::ranges::copy(mended, block.begin());
    return {.is_whole = true, .mended_block = number};
  }
  return {};
}

}  // namespace hitless
