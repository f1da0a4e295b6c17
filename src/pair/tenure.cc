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
  const bool wants_side = now < wanted && !(has_record && is_displaced());
  WatchRivals(wants_side);
  const bool is_free = context_.watch.AwakeSince(unused_since_) >= Search::kAnswerLasts || (has_record && MateAgrees());
  until_ = wants_side && !is_contested_ && (holds() || is_free) ? wanted : kLongAgo;
  has_held_ |= holds();
  // The routine read may leave a turn late.
  const bool ends_soon = until_ < now + context_.config.heartbeat_interval + context_.config.arbiter_timeout;
  if (holds() && ends_soon && !arbiter.lost() && !arbiter.awaits_answer()) context_.arbiter.ReadSoon();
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

// The node searches for as long as it lacks the addresses.
void Tenure::WatchRivals(bool wants_side) {
  const bool has_rival = std::ranges::any_of(search_.answers(), std::bind_front(&Tenure::Outranks, this));
  const bool cannot_tell =
      context_.arbiter.record() ? !has_held_ && search_.hears_primary_of_other_key() : search_.hears_other_key();
  if (has_rival || cannot_tell || holds()) unused_since_ = context_.watch.awake();
  if (!std::exchange(is_contested_, wants_side && has_rival) && is_contested_) {
    context_.log.Write(Severity::kAlarm, "side_in_use",
                       "Another machine serves this side, and this node's arbiter does not say so. This node waits.");
  }
}

// The one that the later record names gets the addresses, but not before the other has given them up.
bool Tenure::Outranks(const Search::Answer& other) const {
  const Side side = context_.config.side;
  if (other.member.side != side) return false;
  if (other.uses_side && !holds()) return true;
  const std::optional<Record>&ours = context_.arbiter.record(), &theirs = other.reading.record;
  if (!theirs || theirs->holders.of(side) != other.machine || other.machine == context_.config.machine) return false;
  if (!ours) return true;
  const auto order = std::pair(theirs->epoch, theirs->sequence) <=> std::pair(ours->epoch, ours->sequence);
  return theirs->lineage.cluster_id == ours->lineage.cluster_id && (is_displaced() ? order >= 0 : order > 0);
}

// No side changes hands without the other side's knowing. So an ordinary restart waits for only one answer.
bool Tenure::MateAgrees() const {
  return std::ranges::any_of(search_.answers(), [&](const Search::Answer& other) {
    const std::optional<Record>& theirs = other.reading.record;
    const Record& ours = *context_.arbiter.record();
    return other.member.side != context_.config.side && other.machine == ours.holders.of(other.member.side) && theirs &&
           theirs->lineage == ours.lineage && theirs->holders.names == ours.holders.names;
  });
}

bool Tenure::is_displaced() const {
  return context_.arbiter.record()->holders.of(context_.config.side) != context_.config.machine;
}

}  // namespace hitless::pair
