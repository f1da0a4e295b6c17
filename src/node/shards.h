#pragma once

#include <deque>

#include "log/log.h"
#include "node/context.h"
#include "replication/output_gate.h"
#include "sctp/shards/shard_host.h"

namespace hitless::node {

// Has the host run the primary's shards, and joins their facts to the log and their packets to the gate. So a turn is
// one batch however many shards have made it, and all of its output waits for all of it.
class Shards final : public sctp::ShardHost {
 public:
  Shards(Context& context, Log& log, replication::OutputGate& gate);

  // Whether the load is so heavy that the shards gain more than their threads cost.
  bool ShouldFork() const;
  // Until then they are flushed only in a turn that brings them input. Otherwise what falls due would come in portions
  // too small for threads, and be left to the loop.
  Instant next_flush() const { return ran_at_ + 1ms; }

  size_t shards() const override { return sinks_.size(); }
  void Run(bool is_worth_threads, absl::FunctionRef<void(size_t)> step) override;
  sctp::PacketSink& SinkOf(size_t shard) override { return sinks_[shard]; }
  bool PrepareFollowers(size_t shard, const sctp::Tcb& tcb) override { return !restates_ || log_.Prepare(shard, tcb); }
  void Join(size_t shard, const SharedBytes& facts) override;

 private:
  class alignas(kCacheLine) Sink final : public sctp::PacketSink {
   public:
    Sink(replication::OutputGate& gate, const pair::Watch& watch) : gate_(gate), watch_(watch) {}

    void Send(const sctp::Datagram& datagram) override;
    void SendAfterBarrier(const sctp::Datagram&) override { HITLESS_ASSERT(false && "no association denies itself"); }
    GateMark MarkTurn() override;
    void SendWith(GateMark turn, const sctp::Datagram& datagram) override;
    void Join();

   private:
    sctp::PacketList& ListFor(const sctp::Datagram& datagram);

    replication::OutputGate& gate_;  // only read, until the join
    const pair::Watch& watch_;
    std::vector<std::shared_ptr<sctp::PacketList>> lists_;
    SharedBytes listed_bytes_;
    ByteBuffer outputs_;  // from the first packet on that fits no list, so that none overtakes it
    ByteBuffer for_earlier_turns_;
    std::vector<GateMark> earlier_turns_;  // one for each of those
    bool has_marked_ = false;
  };

  Context& context_;
  Log& log_;
  std::deque<Sink> sinks_;
  Instant ran_at_ = kLongAgo;
  bool restates_ = false;  // in this fork
};

}  // namespace hitless::node
