// What a node does once it has been asked to stop. When it may leave is node/departure.h's matter.

#include "node/node.h"
#include "node/primary.h"

namespace hitless::node {

void Node::Stop(Instant now) {
  context_.watch.Advance(now);
  if (stopping()) return;
  departure_.emplace(context_.ForPair(), context_.membership);
  context_.membership.BeginStopping();
}

// Returns whether it has begun something that the next turn must carry on.
bool Node::Depart() {
  using enum Departure::Step;
  const Departure::Step step = departure_->Next(GatherBelongings());
  context_.load.OnSaving(step == kWriteWal);
  if (step == kLeave) may_exit_ = true;
  if (step == kAlarm) {
    context_.environment.Write(Severity::kAlarm, "stop_held_up",
                               "The disk takes nothing, and this node may hold the only copy of acknowledged messages. "
                               "It stays until the disk or the mate has them. To kill it would lose them.");
  }
  if (step == kSpool) context_.membership.Withdraw();
  if (step == kWriteWal && context_.membership.primary()->InsistOnWal()) {
    const std::string why = context_.membership.primary()->WhyUnprotected().value_or("it takes too long");
    context_.environment.Write(Severity::kAlarm, "stopping_as_primary",
                               "No switchover: " + why + ". This node takes no more input, and completes its WAL.");
  }
  if (step == kWriteWal && wal()) wal()->Hurry();
  return step == kSpool;
}

Departure::Belongings Node::GatherBelongings() const {
  const bool has_copy = replica_->associations.founded() || !kept_.empty();
  const bool on_disk = primary() ? primary()->durability().may_stop() : local_->is_as_recovered();
  const bool writes_it = wal() && wal()->is_whole() && wal()->keeps_up();
  return {.copy = has_copy && !on_disk,
          .spool = spooler_.has_only_copy(),
          .saved = spooler_.bytes_written() + (wal() ? wal()->longest_segment() : 0),
          .latest = local_->log().latest(),
          .in_wal = writes_it ? std::optional(wal()->Holds()) : std::nullopt,
          .whole_on_disk = wal() ? wal()->whole_through() : replication::LogIndex{}};
}

}  // namespace hitless::node
