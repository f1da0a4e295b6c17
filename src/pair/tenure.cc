#include "pair/tenure.h"

#include <functional>

namespace hitless::pair {

void Tenure::Step(bool is_lone_primary) {
  if (!context_.config.has_spares()) return;
  if (!holds()) lacked_at_ = context_.watch.awake();
  const Arbiter& arbiter = context_.arbiter;
  const Instant now = context_.watch.now();
  const Instant wanted = (is_lone_primary || arbiter.after_reset() ? now : ConfirmedAt()) + context_.config.tenure();
  const bool has_record = arbiter.record() && !arbiter.after_reset();
  const bool may_hold_without = MayHoldWithoutRecord(!has_record && now < wanted);
  until_ = (has_record ? !is_displaced() : may_hold_without) ? wanted : kLongAgo;
}

Duration Tenure::held_for() const {
  return context_.config.has_spares() ? context_.watch.AwakeSince(lacked_at_) : Duration::max();
}

// Leases travel between the very addresses that they renew. So two machines that have both lost theirs, while the
// arbiter is away, can only vouch for each other by broadcast.
Instant Tenure::ConfirmedAt() const {
  const Arbiter& arbiter = context_.arbiter;
  Instant latest = std::max(arbiter.confirmed_at(), context_.mate.lease_held().from);
  for (const Search::Answer& answer : search_.answers()) {
    if (!arbiter.record() || answer.reading != arbiter.reading()) continue;
    const auto is_named = [&](const Member& member) {
      return member == arbiter.record()->primary || member == arbiter.record()->standby;
    };
    if (is_named(answer.member) && is_named(answer.query.asker)) latest = std::max(latest, answer.query.sent_at);
  }
  return latest;
}

bool Tenure::MayHoldWithoutRecord(bool wants_to) {
  const bool contested = wants_to && std::ranges::any_of(search_.answers(), std::bind_front(&Tenure::Outranks, this));
  if (!std::exchange(is_contested_, contested) && contested) {
    context_.log.Write(Severity::kAlarm, "side_in_use",
                       "Another machine serves this side, and this node's arbiter lacks the record. This node waits.");
  }
  if (!wants_to || contested) {
    unused_since_ = context_.watch.awake();
    return false;
  }
  return holds() || context_.watch.AwakeSince(unused_since_) >= Search::kAnswerLasts;
}

// If both have the addresses, the one that the later record names keeps them.
bool Tenure::Outranks(const Search::Answer& other) const {
  const Side side = context_.config.side;
  if (other.member.side != side || !other.uses_side) return false;
  if (!holds()) return true;
  const std::optional<Record>&ours = context_.arbiter.record(), &theirs = other.reading.record;
  if (!theirs || theirs->holders.of(side) != other.machine) return false;
  return !ours || (theirs->lineage.cluster_id == ours->lineage.cluster_id &&
                   std::pair(theirs->epoch, theirs->sequence) >= std::pair(ours->epoch, ours->sequence) &&
                   other.machine != context_.config.machine);
}

bool Tenure::is_displaced() const {
  return context_.arbiter.record()->holders.of(context_.config.side) != context_.config.machine;
}

}  // namespace hitless::pair
