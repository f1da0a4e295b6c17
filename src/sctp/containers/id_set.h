#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/names.h"

namespace hitless::sctp {

// Ids are handed out in order, so a set of them takes little more than a bit for each, and stays in the cache.
class IdSet {
 public:
  bool contains(AssociationId id) const {
    const auto found = words_.find(id.value / kBits);
    return found != words_.end() && (found->second & BitOf(id)) != 0;
  }
  void Insert(AssociationId id) { words_[id.value / kBits] |= BitOf(id); }
  void Erase(AssociationId id) {
    const auto found = words_.find(id.value / kBits);
    if (found != words_.end() && (found->second &= ~BitOf(id)) == 0) words_.erase(found);
  }
  // Leaves `other` empty.
  void TakeAll(IdSet& other) {
    for (const auto& [number, word] : other.words_) words_[number] |= word;
    other.words_.clear();
  }

 private:
  static constexpr uint64_t kBits = 64;

  static uint64_t BitOf(AssociationId id) { return uint64_t{1} << id.value % kBits; }

  absl::flat_hash_map<uint64_t, uint64_t> words_;
};

}  // namespace hitless::sctp
