#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/names.h"
#include "sctp/containers/split_map.h"

namespace hitless::sctp {

// Owns one object for each association, at a fixed address. A message looks its association up a dozen times, so there
// is a shortcut before the hash map. Ids are handed out in order, and their low bits seldom collide.
// Find changes nothing, so any number of threads may call it at once.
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
    // A shard's ids are uneven, and one that misses its shortcut never gets it.
    if (++size_ * shards_ * 3 / 2 > shortcuts_.size() && shortcuts_.size() < kMostShortcuts) DoubleShortcuts();
    if (!ShortcutTo(id).object) ShortcutTo(id) = {id, object.get()};
    return *(objects_[id] = std::move(object));
  }
  void Erase(AssociationId id) {
    if (!Find(id)) return;
    --size_;
    if (ShortcutTo(id).id == id) ShortcutTo(id) = {};
    objects_.Erase(id);
  }

 private:
  static constexpr size_t kFewestShortcuts = 256;
  static constexpr size_t kMostShortcuts = 131072;

  struct Shortcut {
    AssociationId id;
    T* object = nullptr;
  };

  [[gnu::noinline]] T* FindTheLongWay(AssociationId id) const {
    const std::unique_ptr<T>* const found = objects_.Find(id);
    return found ? found->get() : nullptr;
  }
  void DoubleShortcuts() {
    mask_ = 2 * mask_ + 1;
    for (const Shortcut& shortcut : std::exchange(shortcuts_, std::vector<Shortcut>(2 * shortcuts_.size()))) {
      if (shortcut.object) ShortcutTo(shortcut.id) = shortcut;
    }
  }
  const Shortcut& ShortcutTo(AssociationId id) const { return shortcuts_[id.value & mask_]; }
  Shortcut& ShortcutTo(AssociationId id) { return shortcuts_[id.value & mask_]; }

  size_t shards_;
  SplitMap<AssociationId, std::unique_ptr<T>> objects_;
  std::vector<Shortcut> shortcuts_{kFewestShortcuts};
  size_t mask_ = kFewestShortcuts - 1;
  size_t size_ = 0;
};

}  // namespace hitless::sctp
