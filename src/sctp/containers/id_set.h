#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "sctp/containers/id_map.h"

namespace hitless::sctp {

// A set of associations, at a bit each if their ids lie close together. Each shard may add its own while the others do.
class IdSet {
 public:
  bool contains(AssociationId id) const {
    const Words& words = classes_[id.value % classes_.size()];
    const auto word = words.find(WordOf(id));
    return word != words.end() && (word->second & BitOf(id)) != 0;
  }
  void Add(AssociationId id) { classes_[id.value % classes_.size()][WordOf(id)] |= BitOf(id); }

 private:
  struct alignas(kCacheLine) Words : absl::flat_hash_map<uint64_t, uint64_t> {};

  static uint64_t WordOf(AssociationId id) { return id.value / kIdsPerRoundOfShards / 64; }
  static uint64_t BitOf(AssociationId id) { return uint64_t{1} << id.value / kIdsPerRoundOfShards % 64; }

  std::array<Words, kIdsPerRoundOfShards> classes_;  // All the ids of one belong to the same shard.
};

}  // namespace hitless::sctp
