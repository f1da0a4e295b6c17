#pragma once

#include <absl/functional/function_ref.h>

#include "base/shared_bytes.h"
#include "sctp/state/tcb.h"
#include "sctp/types/packet_sink.h"

namespace hitless::sctp {

// What an engine needs of its node to run shards side by side; see journal/shards.md.
class ShardHost {
 public:
  static constexpr size_t kMostShards = 16;

  virtual ~ShardHost() = default;
  virtual size_t shards() const = 0;

  // Calls `step` once for each shard, in any order or at the same time, and returns when all calls have.
  virtual void Run(bool is_worth_threads, absl::FunctionRef<void(size_t)> step) = 0;
  // These two are for those calls. The sink keeps the shard's packets.
  virtual PacketSink& SinkOf(size_t shard) = 0;
  // Before the association makes a fact: restates it to each follower that lacks it. False means that only the loop
  // can.
  virtual bool PrepareFollowers(size_t shard, const Tcb& tcb) = 0;

  // After Run: takes the shard's packets into the turn, and its encoded facts, which the store has had already.
  virtual void Join(size_t shard, const SharedBytes& facts) = 0;
};

}  // namespace hitless::sctp
