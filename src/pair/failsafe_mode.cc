#include "pair/failsafe_mode.h"

namespace hitless::pair {
namespace {

// In failsafe mode the primary's death ends the lineage. That is too high a price for an arbiter that is only late.
constexpr int kTimeoutsBeforeFailsafeMode = 3;

}  // namespace

void FailsafeMode::Consider(bool awaits_admission) {
  if (!context_.arbiter.lost() || context_.arbiter.unsettled()) return;
  const Duration timeout = context_.config.arbiter_timeout;
  const Duration overdue = std::max(context_.arbiter.lost_for(), context_.arbiter.unanswered_for() - timeout);
  if (overdue < kTimeoutsBeforeFailsafeMode * timeout) return;
  const Record& record = *context_.arbiter.record();
  const NodeStatus& mate = context_.mate.node_status();
  const bool asked = context_.mate.IsAliveAs(record.primary.incarnation) && mate.role == Role::kPrimary &&
                     mate.arbiter_lost && mate.reading == context_.arbiter.reading();
  if (!asked) return;
  through_ = record.sequence + 1;
  if (awaits_admission) {
    on_ = 0;  // A primary takes that for the word of whichever incarnation the record names.
    return;
  }
  if (std::exchange(on_, record.edition()) == record.edition()) return;
  context_.log.Write(Severity::kWarning, "failsafe",
                     "Both nodes have lost the arbiter. This one will not promote meanwhile.");
}

// Only the process that asked for failsafe mode can go on alone by it. Its death notice says whether it did.
void FailsafeMode::LeaveIfUnused(Incarnation standby) {
  const Member& primary = context_.arbiter.record()->primary;
  if (context_.mate.node_status().member != primary || !context_.mate.DiedWaitingFor(standby)) return;
  if (Holds(/*is_named_standby=*/true)) {
    context_.log.Write(Severity::kWarning, "failsafe_ended",
                       "The primary has died without going on alone. This node takes over when the arbiter is back.");
  }
  on_ = through_ = 0;
}

}  // namespace hitless::pair
