#include "pair/record_trust.h"

namespace hitless::pair {

// The mate's reading is as good as our own, unless it would bring back something that we have buried.
void RecordTrust::LearnFromMate() {
  const Reading& reading = context_.mate.node_status().reading;
  if (!reading.record) return;
  const Lineage& lineage = reading.record->lineage;
  const bool revives_ended_lineage = !record() && lineage == ended_;
  const bool is_our_cluster = record() && record()->lineage.cluster_id == lineage.cluster_id;
  const bool revives_given_up_cluster =
      lineage.cluster_id == cluster_given_up_ && !is_our_cluster && !mate_is_primary();
  if (!revives_ended_lineage && !revives_given_up_cluster) context_.arbiter.Learn(reading);
}

// An arbiter that has been reset is believed again when the two nodes agree. Mostly the primary restores its record.
void RecordTrust::WeighReset(const Standing& node) {
  const std::optional<Reading> after_reset = context_.arbiter.after_reset();
  if (after_reset && !reset_reported_) {
    context_.log.Write(
        Severity::kAlarm, "arbiter_was_reset",
        "The arbiter is empty, another one, or older than it was. No node will promote until both agree.");
  }
  reset_reported_ = after_reset.has_value();
  if (!after_reset) return;

  // Our next heartbeat lets a primary that sees the reset too restore the record, and go on without us.
  const NodeStatus& mate = context_.mate.node_status();
  if (node.is_displaced) {
    // It has no say, and no addresses at which to hear that the primary has tried another store.
    context_.arbiter.SetMayBeRestoredIn(std::nullopt);
  } else if (mate.member == record()->primary) {
    const bool agrees = mate.arbiter_was_reset && mate.reading == context_.arbiter.reading();
    context_.arbiter.SetMayBeRestoredIn(agrees ? std::optional(mate.other_store) : std::nullopt);
  }

  // The mate may have given up on our cluster and begun another. If that store is gone too, one of us must still yield.
  const auto is_other_cluster = [&](const Reading& reading) {
    return reading.record && reading.record->lineage.cluster_id != record()->lineage.cluster_id;
  };
  const bool mate_outranks_us = mate_is_primary() && (node.role != Role::kPrimary || context_.config.side == Side::kB);
  if (is_other_cluster(*after_reset)) {
    context_.arbiter.Accept(*after_reset);
  } else if (is_other_cluster(mate.reading) && mate.arbiter_was_reset && mate_outranks_us) {
    context_.arbiter.Accept(mate.reading);
  } else if (NobodyCanRestore(node) && !context_.arbiter.is_restored_by_others() &&
             !arbiter_move_.MateMayAskAnother()) {
    cluster_given_up_ = record()->lineage.cluster_id;
    context_.arbiter.Accept({.arbiter = after_reset->arbiter, .revision = after_reset->revision});
  }
}

// Only its primary can say that a record was the last. Without it, the lineage ends and another begins.
bool RecordTrust::NobodyCanRestore(const Standing& node) const {
  if (node.is_named_primary) return node.rules && node.rules->cannot_restore();
  const Member& primary = record()->primary;
  // A process that has died counts as alive for a while, and may be the predecessor of the one that the record names.
  const bool heard_since = context_.mate.silence() < context_.arbiter.stray_unchanged_for();
  const bool hears_another = heard_since && context_.mate.HasOutlived(primary.incarnation);
  const bool primary_has_restarted =
      primary.side == context_.config.side
          ? !node.is_displaced
          : hears_another && context_.mate.node_status().machine == record()->holders.of(primary.side);
  if (primary_has_restarted) return true;
  // Another machine in the primary's place shows no more than silence does.
  const Duration silence = hears_another ? context_.arbiter.stray_unchanged_for() : context_.mate.silence();
  return std::min(silence, node.listened_for) >= context_.mate.cold_start_after();
}

}  // namespace hitless::pair
