#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::host {

// Keeps some free memory of the calling thread's heap resident, by using it for a moment now and then. A takeover would
// otherwise spend a tenth of its time in page faults. The allocator gives the memory back once nobody tends it.
class HeapReserve {
 public:
  void Tend(Instant now) {
    if (now < due_) return;
    size_ = std::min((now - due_ > kRefreshEvery ? 0 : size_) + kStep, kSize);
    due_ = now + (size_ < kSize ? kGrowEvery : kRefreshEvery);
    const auto block = std::make_unique_for_overwrite<volatile uint8_t[]>(size_);
    for (size_t at = 0; at < size_; at += kPage) block[at] = 0;
  }

 private:
  static constexpr size_t kSize = 7 * kMiB;  // Larger blocks come from a heap of their own.
  static constexpr size_t kStep = 128 * kKiB;
  static constexpr size_t kPage = 4 * kKiB;
  static constexpr Duration kGrowEvery = 8ms;
  static constexpr Duration kRefreshEvery = 500ms;

  size_t size_ = 0;
  Instant due_ = kLongAgo;
};

}  // namespace hitless::host
