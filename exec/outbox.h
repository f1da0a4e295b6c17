#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <ctime>

namespace hitless::exec {

// Shared memory for the program's small writes, which spares each a system call on either side.
//
// A sender claims a cell, fills it and posts it. It may be stopped or killed at any point, so no cell depends on
// another. One that is never given back only makes the outbox smaller, and a write that finds none goes by its socket.
template <typename Header>
class Outbox {
 public:
  static constexpr size_t kCells = 4096, kLargest = 1920;

  // What the sender of a cell is told, if it waits until its write is safe. It then frees the cell itself.
  enum class Receipt : uint32_t { kUnwanted, kAwaited, kSafe, kFailed };
  // When the sidecar will next look, unless it is woken.
  enum class Attention : uint32_t { kLate, kSoon, kAtOnce };

  struct alignas(64) Cell {
    void AwaitReceipt(const timespec& longest) {
      syscall(SYS_futex, &receipt, FUTEX_WAIT, Receipt::kAwaited, &longest);
    }
    void GiveReceipt(bool is_safe) {
      receipt = is_safe ? Receipt::kSafe : Receipt::kFailed;
      syscall(SYS_futex, &receipt, FUTEX_WAKE, 1);
    }

    std::atomic<Receipt> receipt;
    uint32_t socket;
    uint64_t cookie;
    Header header;
    std::array<uint8_t, kLargest> bytes;
  };

  // Null if all are in use.
  Cell* Claim() {
    for (size_t word = 0; word < claimed_.size(); ++word) {
      for (uint64_t bits = claimed_[word]; bits != UINT64_MAX;) {
        const int bit = std::countr_one(bits);
        if (claimed_[word].compare_exchange_weak(bits, bits | BitOf(bit))) return &cells_[word * 64 + bit];
      }
    }
    return nullptr;
  }
  // Returns whether the caller must wake the sidecar.
  bool Post(const Cell& cell) {
    const Attention needed = cell.receipt == Receipt::kAwaited ? Attention::kAtOnce : Attention::kSoon;
    PostQuietly(cell);
    return attention_ < needed && attention_.exchange(Attention::kAtOnce) < Attention::kAtOnce;
  }
  void PostQuietly(const Cell& cell) { posted_[IndexOf(cell) / 64] |= BitOf(IndexOf(cell)); }
  void Free(const Cell& cell) { claimed_[IndexOf(cell) / 64] &= ~BitOf(IndexOf(cell)); }

  // The rest is the sidecar's. A cell stays posted unless `take` returns true.
  void TakePosted(auto&& take) {
    for (size_t word = 0; word < posted_.size(); ++word) {
      uint64_t taken = 0;
      for (uint64_t bits = posted_[word]; bits != 0; bits &= bits - 1) {
        const int bit = std::countr_zero(bits);
        if (take(cells_[word * 64 + bit])) taken |= BitOf(bit);
      }
      if (taken != 0) posted_[word] &= ~taken;
    }
  }
  // A cell that is posted already has woken nobody, so ask for those afterwards.
  void SetAttention(Attention attention) { attention_ = attention; }
  bool HasPosted() const {
    return std::ranges::any_of(posted_, [](uint64_t bits) { return bits != 0; });
  }

 private:
  static uint64_t BitOf(size_t index) { return uint64_t{1} << index % 64; }
  size_t IndexOf(const Cell& cell) const { return &cell - cells_.data(); }

  alignas(64) std::atomic<Attention> attention_;
  alignas(64) std::array<std::atomic<uint64_t>, kCells / 64> claimed_, posted_;
  std::array<Cell, kCells> cells_;
};

}  // namespace hitless::exec
