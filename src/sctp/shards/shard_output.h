#pragma once

#include <random>

#include "sctp/context/context.h"
#include "sctp/shards/shard_host.h"

namespace hitless::sctp {

// The node, as the engine acts on it. Only the loop may use these, but for what ShardHost says.
struct Outlets {
  Store& store;
  Recorder& recorder;
  PacketSink& sink;
  Random& random;
  EventLog& log;
  Counters& counters;
  ShardHost* host = nullptr;

  size_t shards() const { return host ? host->shards() : 1; }
};

// Takes all that one shard's associations do to the node. It passes that straight on, except between Fork and Join.
class ShardOutput final : public Recorder, public PacketSink, public Random, public EventLog {
 public:
  ShardOutput(const Outlets& outlets, size_t shard) : outlets_(outlets), shard_(shard), sink_(&outlets.sink) {}

  // The first two are for the loop.
  StorePart& Fork();
  void Join();
  std::span<const WindowRefund> DoDeferred() { return outlets_.store.Fork(shard_, part_); }  // before any fact
  // As in ShardHost, which first does what it can.
  bool IsAwaitedBySnapshot(const Tcb& tcb) const { return !outlets_.host->PrepareFollowers(shard_, tcb); }

  void Record(const Fact& fact) override;
  bool RecordIfItFits(const Fact& fact) override;
  void RecordFresh(MessageReceived&& fact) override;
  void RecordFresh(SendQueued&& fact) override;
  void RecordFresh(HorizonMoved&& fact) override;
  void RecordFresh(SendsAcknowledged&& fact) override;
  FormatLevel format() const override { return outlets_.recorder.format(); }
  void Send(const Datagram& datagram) override { sink_->Send(datagram); }
  void SendAfterBarrier(const Datagram& datagram) override { sink_->SendAfterBarrier(datagram); }
  GateMark MarkTurn() override { return sink_->MarkTurn(); }
  void SendWith(GateMark turn, const Datagram& datagram) override { sink_->SendWith(turn, datagram); }
  uint64_t Next() override { return is_forked_ ? (*jitter_)() : outlets_.random.Next(); }
  void Write(Severity severity, std::string_view event, std::string_view message) override;

 private:
  struct Line {
    Severity severity;
    std::string event;
    std::string message;
  };

  template <typename T>
  void RecordAndMove(T& fact);

  const Outlets outlets_;
  const size_t shard_;
  bool is_forked_ = false;
  PacketSink* sink_;
  SharedBytes facts_;
  StorePart part_;
  std::vector<Line> lines_;
  std::unique_ptr<std::mt19937_64> jitter_;  // An association draws nothing that must be secret.
};

}  // namespace hitless::sctp
