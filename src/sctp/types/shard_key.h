#pragma once

#include "base/byte_marks.h"
#include "wire/packet.h"

namespace hitless::sctp {

// The part of our verification tag that chooses an association's shard. Every packet bears that tag, and tags are
// random, so a packet finds its shard without any table, and the shards are even.
struct ShardKey {
  static constexpr uint32_t kValues = 240;  // Most small numbers of shards divide it.

  static ShardKey Of(wire::VerificationTag local_tag) { return {static_cast<uint8_t>(local_tag.value % kValues)}; }
  size_t ShardAmong(size_t shards) const { return value * shards / kValues; }

  uint8_t value = 0;
};

// The keys of a batch of packets or sends. Every shard reads them all, so they take one line of the cache.
class ShardKeys {
 public:
  using Set = uint64_t;  // a bit for each place
  static constexpr size_t kPlaces = 64;

  ShardKeys() { keys_.fill(kNobodys); }

  void Put(size_t place, ShardKey key) { keys_[place] = key.value; }
  void Clear(size_t place) { keys_[place] = kNobodys; }
  Set OfShard(uint32_t shard, uint32_t shards) const {
    const auto first_of = [&](uint32_t number) { return (number * ShardKey::kValues + shards - 1) / shards; };
    return MarksOfRange(keys_, first_of(shard), first_of(shard + 1) - first_of(shard));
  }

 private:
  static constexpr uint8_t kNobodys = ShardKey::kValues;

  std::array<uint8_t, kPlaces> keys_{};
};

inline size_t ShardOfTag(wire::VerificationTag local_tag, size_t shards) {
  return ShardKey::Of(local_tag).ShardAmong(shards);
}

}  // namespace hitless::sctp
