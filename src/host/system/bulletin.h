#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/assert.h"
#include "base/bytes.h"

namespace hitless::host {

// The latest few bytes that one thread has posted, for any other to read. Nobody ever waits: a writer that is stopped
// half way leaves the edition before readable, because editions take turns in two slots.
template <size_t kCapacity>
class Bulletin {
 public:
  void Post(ByteView bytes) {
    HITLESS_ASSERT(bytes.size() <= kCapacity);
    Slot& slot = slots_[(edition_ + 1) % slots_.size()];
    slot.size.store(bytes.size(), std::memory_order_release);
    for (size_t i = 0; i < bytes.size(); ++i) slot.bytes[i].store(bytes[i], std::memory_order_release);
    ++edition_;
  }

  // Empty if nothing has been posted, or something was while it read.
  ByteView Read(std::span<uint8_t, kCapacity> buffer) const {
    const uint64_t edition = edition_;
    const Slot& slot = slots_[edition % slots_.size()];
    const size_t size = slot.size;
    for (size_t i = 0; i < size; ++i) buffer[i] = slot.bytes[i];
    return buffer.first(edition == edition_ ? size : 0);
  }

 private:
  struct Slot {
    std::atomic<size_t> size;
    std::array<std::atomic<uint8_t>, kCapacity> bytes;
  };

  std::array<Slot, 2> slots_;
  std::atomic<uint64_t> edition_;
};

}  // namespace hitless::host
