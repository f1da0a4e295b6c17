#include "sidecar/ring.h"

namespace hitless::exec {
namespace {

void AddTo(Ring::Copies& sum, Ring::Copies more) {
  sum.bytes += more.bytes;
  sum.without_receipt += more.without_receipt;
}

}  // namespace

void Ring::OnCopied(uint32_t second, Copies copies) {
  constexpr size_t kMostSeconds = 100'000;  // The oldest then stays for as long as the next.
  if (seconds_.empty() || seconds_.back().number != second) seconds_.push_back({second});
  AddTo(seconds_.back().copies, copies);
  bytes_ += copies.bytes;
  if (seconds_.size() <= kMostSeconds) return;
  AddTo(seconds_[1].copies, seconds_.front().copies);
  seconds_.pop_front();
}

uint64_t Ring::Release(Duration awake, Duration keep_for, uint64_t keep_bytes) {
  uint64_t left = 0;
  for (; !seconds_.empty(); seconds_.pop_front()) {
    const Second& oldest = seconds_.front();
    if (awake < (oldest.number + 1) * 1s + keep_for || bytes_ - oldest.copies.bytes < keep_bytes) break;
    released_before_ = oldest.number + 1;
    bytes_ -= oldest.copies.bytes;
    left += oldest.copies.without_receipt;
  }
  return left;
}

}  // namespace hitless::exec
