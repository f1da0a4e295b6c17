#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace hitless::sctp {

// RFC 9260, 7.2. Sizes are of DATA chunks with their headers.
class CongestionWindow {
 public:
  explicit CongestionWindow(size_t packet_size)
      : packet_size_(packet_size), size_(std::min(4 * packet_size, std::max<size_t>(2 * packet_size, 4404))) {}

  size_t size() const { return size_; }

  // Says, after each chance to send, whether it was this window that held data back. Only then may it grow.
  // Judging that at each SACK instead would credit just the first of those that arrive in one turn.
  void set_limiting(bool limiting) { limiting_ = limiting; }

  void OnAcknowledged(uint32_t bytes) {
    if (size_ <= threshold_) {
      // L is 8 (RFC 9406, 4.3), so that the window doubles in a round trip although a busy peer sends few SACKs.
      if (limiting_) size_ += std::min(bytes, 8 * packet_size_);
      return;
    }
    partial_bytes_acknowledged_ = std::min(partial_bytes_acknowledged_ + bytes, limiting_ ? UINT32_MAX : size_);
    if (!limiting_ || partial_bytes_acknowledged_ < size_) return;
    partial_bytes_acknowledged_ -= size_;
    size_ += packet_size_;
  }

  void OnAllAcknowledged() { partial_bytes_acknowledged_ = 0; }

  void OnLoss() {
    size_ = threshold_ = Halved();
    partial_bytes_acknowledged_ = 0;
  }

  void OnTimeout() {
    OnLoss();
    size_ = packet_size_;
  }

  uint32_t threshold() const { return threshold_; }
  // The window stays as it is, and only grows faster.
  void RestoreThreshold(uint32_t threshold) { threshold_ = std::max(threshold_, threshold); }

  void Inherit(uint32_t size) { size_ = std::max(size_, size); }
  void OnNewPath() { size_ = std::max(size_, 4 * packet_size_); }
  void OnIdle(int64_t timeouts_elapsed) {
    for (; timeouts_elapsed > 0 && size_ > Halved(); --timeouts_elapsed) size_ = Halved();
  }

 private:
  uint32_t Halved() const { return std::max(size_ / 2, 4 * packet_size_); }

  // A window grows only while it is filled, so it stays under what may be outstanding.
  uint32_t packet_size_;
  uint32_t size_;
  uint32_t threshold_ = UINT32_MAX;
  uint32_t partial_bytes_acknowledged_ = 0;
  bool limiting_ = false;
};

}  // namespace hitless::sctp
