#pragma once

#include <cstdint>

namespace hitless::sctp {

// Whether a peer that has filled its window is waiting to close. It aborts if that takes five times its RTO.Max.
//
// Such a peer sets the I bit on every chunk (RFC 7053, 4.2). Others, like our own sender, set it only on the last chunk
// that they have room for. So a little more room tells them apart.
class SignOfClosing {
 public:
  void OnChunk(bool has_immediate_bit, bool window_is_full) {
    has_lacked_bit_ |= !has_immediate_bit;
    if (!window_is_full && (!has_immediate_bit || in_a_row_ == kRefuted)) {
      in_a_row_ = 0;
    } else if (!has_immediate_bit) {
      in_a_row_ = is_absent() ? 0 : kRefuted;
    } else if (window_is_full && in_a_row_ < kSure) {
      ++in_a_row_;
    }
  }

  bool is_absent() const { return in_a_row_ == 0; }
  bool is_suspected() const { return !is_absent() && in_a_row_ != kRefuted; }
  bool is_sure() const { return in_a_row_ == kSure; }
  // A peer that has always set the bit is given no room at the expense of others.
  bool is_news() const { return has_lacked_bit_; }

 private:
  static constexpr uint8_t kSure = 16;
  static constexpr uint8_t kRefuted = kSure + 1;  // until the window has opened

  uint8_t in_a_row_ : 7 = 0;
  bool has_lacked_bit_ : 1 = false;
};

}  // namespace hitless::sctp
