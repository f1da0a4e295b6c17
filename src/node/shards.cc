#include "node/shards.h"

namespace hitless::node {

Shards::Shards(Context& context, Log& log, replication::OutputGate& gate) : context_(context), log_(log) {
  while (sinks_.size() < context.config.shards) sinks_.emplace_back(gate, context.watch);
}

bool Shards::ShouldFork() const {
  const Pace& pace = context_.load.pace();
  return context_.config.always_forks || (pace.uses_threads && (pace.heavy || pace.offloads_receiving));
}

void Shards::Run(bool is_worth_threads, absl::FunctionRef<void(size_t)> step) {
  if (is_worth_threads || context_.config.always_forks) return context_.environment.RunTogether(shards(), step);
  for (size_t shard = 0; shard < shards(); ++shard) step(shard);
}

void Shards::Join(size_t shard, const SharedBytes& facts) {
  if (!facts.empty()) log_.RecordEncoded(facts);
  sinks_[shard].Join();
}

GateMark Shards::Sink::MarkTurn() {
  has_marked_ = true;
  return gate_.open_turn();
}

void Shards::Sink::SendWith(GateMark turn, const sctp::Datagram& datagram) {
  const bool is_earlier = turn < gate_.open_turn();
  if (is_earlier) earlier_turns_.push_back(turn);
  AppendRecord(is_earlier ? for_earlier_turns_ : outputs_, replication::OutputOf(datagram, watch_.now()));
}

void Shards::Sink::Join() {
  if (std::exchange(has_marked_, false)) gate_.Mark();
  ByteView rest = for_earlier_turns_;
  for (const GateMark turn : earlier_turns_)
    gate_.HoldWith(turn, DecodeRecord<replication::Output>(TakeRecord(rest).value()).value());
  earlier_turns_.clear();
  for_earlier_turns_.clear();
  gate_.HoldAll(outputs_);
}

}  // namespace hitless::node
