#pragma once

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

inline size_t ShardOfTag(wire::VerificationTag local_tag, size_t shards) {
  return ShardKey::Of(local_tag).ShardAmong(shards);
}

}  // namespace hitless::sctp
