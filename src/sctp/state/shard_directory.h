#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "base/names.h"
#include "sctp/types/shard_key.h"

namespace hitless::sctp {

// Finds an association's shard by its id. It has one byte for each, so that it stays in the loop's cache.
class ShardDirectory {
 public:
  // It is exact for an association that exists, and any shard for one that does not.
  // It is empty if another association has the same slot, and then stays so until both have ended.
  std::optional<ShardKey> KeyOf(AssociationId id) const {
    const uint8_t slot = slots_[PlaceOf(id)];
    if (slot == kShared) return std::nullopt;
    return ShardKey{static_cast<uint8_t>(slot == kFree ? 0 : slot - 1)};
  }

  void Add(AssociationId id, ShardKey key) {
    uint8_t& slot = slots_[PlaceOf(id)];
    const bool is_free = slot == kFree;
    if (!is_free) ++sharers_.try_emplace(PlaceOf(id), 1).first->second;
    slot = is_free ? key.value + 1 : kShared;
  }

  void Erase(AssociationId id) {
    if (const auto shared = sharers_.find(PlaceOf(id)); shared != sharers_.end()) {
      if (--shared->second > 0) return;
      sharers_.erase(shared);
    }
    slots_[PlaceOf(id)] = kFree;
  }

 private:
  static constexpr size_t kSlots = 131072;
  static constexpr uint8_t kFree = 0;
  static constexpr uint8_t kShared = UINT8_MAX;
  static_assert(ShardKey::kValues < kShared);

  static size_t PlaceOf(AssociationId id) { return id.value % kSlots; }

  std::vector<uint8_t> slots_ = std::vector<uint8_t>(kSlots);  // one more than the key, or one of those two
  absl::flat_hash_map<size_t, size_t> sharers_;                // how many associations have each shared slot
};

}  // namespace hitless::sctp
