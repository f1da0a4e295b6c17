#include "node/shards.h"

namespace hitless::node {

Shards::Shards(Context& context, Log& log, replication::OutputGate& gate) : context_(context), log_(log) {
  while (sinks_.size() < context.config.shards) sinks_.emplace_back(gate, context.watch);
}

bool Shards::ShouldFork() const {
  const flow::Pace& pace = context_.load.pace();
  return context_.config.always_forks || (pace.uses_threads && (pace.heavy || pace.offloads_receiving));
}

void Shards::Run(bool is_worth_threads, absl::FunctionRef<void(size_t)> step) {
  ran_at_ = context_.watch.now();
  const bool uses_threads = is_worth_threads || context_.config.always_forks;
  restates_ = log_.is_restating();
  log_.BeginFork(shards(), /*marks_parts=*/uses_threads);
  if (uses_threads) {
    context_.environment.RunTogether(shards(), step);
  } else {
    for (size_t shard = 0; shard < shards(); ++shard) step(shard);
  }
  log_.EndFork();
}

void Shards::Join(size_t shard, const SharedBytes& facts) {
  log_.RecordPart(shard, facts);
  sinks_[shard].Join();
}

void Shards::Sink::Send(const sctp::Datagram& datagram) {
  if (datagram.mtu != 0 || datagram.perishable || !outputs_.empty())
    return AppendRecord(outputs_, replication::OutputOf(datagram, watch_.now()));
  ListFor(datagram).AddCopy(datagram, listed_bytes_);
}

sctp::PacketList& Shards::Sink::ListFor(const sctp::Datagram& datagram) {
  constexpr size_t kUsualPackets = 96;  // A larger block would take the allocator's slow way.
  const sctp::Route& route = datagram.route;
  for (const auto& list : lists_) {
    if (list->may_wait == datagram.may_wait && list->local == route.local && list->transport == route.transport &&
        list->is_untried == datagram.is_untried)
      return *list;
  }
  sctp::PacketList& list = *lists_.emplace_back(std::make_shared<sctp::PacketList>());
  list.local = route.local;
  list.transport = route.transport;
  list.is_untried = datagram.is_untried;
  list.may_wait = datagram.may_wait;
  list.Reserve(kUsualPackets);
  return list;
}

GateMark Shards::Sink::MarkTurn() {
  has_marked_ = true;
  return gate_.open_turn();
}

void Shards::Sink::SendWith(GateMark turn, const sctp::Datagram& datagram) {
  if (turn >= gate_.open_turn()) return Send(datagram);
  earlier_turns_.push_back(turn);
  AppendRecord(for_earlier_turns_, replication::OutputOf(datagram, watch_.now()));
}

void Shards::Sink::Join() {
  if (std::exchange(has_marked_, false)) gate_.Mark();
  ByteView rest = for_earlier_turns_;
  for (const GateMark turn : earlier_turns_)
    gate_.HoldWith(turn, DecodeRecord<replication::Output>(TakeRecord(rest).value()).value());
  earlier_turns_.clear();
  for_earlier_turns_.clear();
  const SharedBytes bytes = listed_bytes_.Take();
  // A routine SACK is the last that its association makes in a turn, and must not overtake an earlier one.
  std::stable_partition(lists_.begin(), lists_.end(), [](const auto& list) { return !list->may_wait; });
  for (auto& list : lists_) {
    list->bytes = bytes;
    gate_.HoldList(std::move(list));
  }
  lists_.clear();
  gate_.HoldAll(outputs_);
}

}  // namespace hitless::node
