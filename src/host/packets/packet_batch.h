#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "host/system/mutex.h"

namespace hitless::host {

// Packets that pass from one thread to another together. Their bytes lie side by side, so the processor that reads
// them fetches them ahead by itself, and they never move.
template <typename Entry>
class PacketBatch {
 public:
  bool HasRoom(size_t size) const { return used_ + size <= bytes_.size(); }
  // Returns the copy, for an entry to point to.
  std::span<uint8_t> Keep(ByteView packet) {
    HITLESS_ASSERT(HasRoom(packet.size()));
    const std::span copy = std::span(bytes_).subspan(used_, packet.size());
    std::copy(packet.begin(), packet.end(), copy.begin());
    used_ += packet.size();
    return copy;
  }
  void Reset(size_t room) {
    if (bytes_.size() < room) bytes_.resize(room);
    used_ = 0;
    entries.clear();
  }

  ByteView bytes() const { return ByteView(bytes_).first(used_); }
  size_t room() const { return bytes_.size(); }

  std::vector<Entry> entries;

 private:
  Bytes bytes_;
  size_t used_ = 0;
};

// Batches that have been used, for whichever thread fills the next. The latest comes first, as it is still in a cache.
template <typename Entry>
class SpareBatches {
 public:
  using Batch = std::unique_ptr<PacketBatch<Entry>>;
  static constexpr size_t kUsualRoom = 16 * kKiB;

  Batch Take(size_t room) {
    Batch batch;
    if (const std::lock_guard lock(mutex_); !spares_.empty()) {
      batch = std::move(spares_.back());
      spares_.pop_back();
    }
    if (!batch) batch = std::make_unique<PacketBatch<Entry>>();
    batch->Reset(std::max(room, kUsualRoom));
    return batch;
  }

  void Give(Batch batch) {
    const std::lock_guard lock(mutex_);
    if (spares_.size() < kMostSpares && batch->room() <= kMostRoom) spares_.push_back(std::move(batch));
  }

 private:
  static constexpr size_t kMostSpares = 128;
  static constexpr size_t kMostRoom = 4 * kUsualRoom;

  Mutex mutex_;
  std::vector<Batch> spares_;
};

}  // namespace hitless::host
