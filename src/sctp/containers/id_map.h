#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/names.h"
#include "sctp/containers/split_map.h"

namespace hitless::sctp {

// An association's shard depends only on its id modulo this.
inline constexpr size_t kIdsPerRoundOfShards = 256;

inline size_t ShardOf(AssociationId id, size_t shards) {
  // Neighbours get different shards, and the ids of one worker's share are spread over all.
  constexpr size_t kStride = 157;
  return id.value * kStride % kIdsPerRoundOfShards * shards / kIdsPerRoundOfShards;
}

// Owns one object for each association, at a fixed address. A message looks its association up a dozen times, so there
// is a shortcut before the hash map. Ids are handed out in order, and their low bits seldom collide.
// Ids with the same shortcut have the same shard, so each shard may Find its own while the others do.
template <typename T>
class IdMap {
 public:
  // It is for the ids of one of so many shards.
  explicit IdMap(size_t shards = 1) : shards_(shards) {}

  T* Find(AssociationId id) const {
    const Shortcut& shortcut = ShortcutTo(id);
    return shortcut.id == id ? shortcut.object : FindTheLongWay(id);
  }

  void Prefetch(AssociationId id) const { PrefetchLine(&ShortcutTo(id)); }

  // It must not be there yet.
  T& Add(AssociationId id, std::unique_ptr<T> object) {
    if (++size_ * shards_ > shortcuts_.size() && shortcuts_.size() < kMostShortcuts) DoubleShortcuts();
    ShortcutTo(id) = {id, object.get()};
    return *(objects_[id] = std::move(object));
  }
  void Erase(AssociationId id) {
    if (!Find(id)) return;
    --size_;
    ShortcutTo(id) = {};
    objects_.Erase(id);
  }

 private:
  static constexpr size_t kMostShortcuts = 131072;

  struct Shortcut {
    AssociationId id;
    T* object = nullptr;
  };

  [[gnu::noinline]] T* FindTheLongWay(AssociationId id) const {
    const std::unique_ptr<T>* const found = objects_.Find(id);
    if (found) ShortcutTo(id) = {id, found->get()};
    return found ? found->get() : nullptr;
  }
  void DoubleShortcuts() {
    for (const Shortcut& shortcut : std::exchange(shortcuts_, std::vector<Shortcut>(2 * shortcuts_.size()))) {
      if (shortcut.object) ShortcutTo(shortcut.id) = shortcut;
    }
  }
  Shortcut& ShortcutTo(AssociationId id) const { return shortcuts_[id.value & (shortcuts_.size() - 1)]; }

  size_t shards_;
  SplitMap<AssociationId, std::unique_ptr<T>> objects_;
  mutable std::vector<Shortcut> shortcuts_{kIdsPerRoundOfShards};
  size_t size_ = 0;
};

}  // namespace hitless::sctp
