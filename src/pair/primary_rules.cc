#include "pair/primary_rules.h"

namespace hitless::pair {

void PrimaryRules::Step(const Progress& progress) {
  vacancy_.Step();
  linked_ = progress.linked;
  detour_.Step(progress.follower, gating_mate().has_value());
  gating_.Step(progress.follower);
  has_standby() ? witnesses_.Step(mate_in_doubt(), progress.testimony) : witnesses_.Dismiss();
  wal_.Step(progress, has_standby(), mate_in_doubt());
  if (!mate_in_doubt() && !wal_.to_be_struck() && !progress.erasing_wal) unhindered_at_ = context_.watch.awake();
  const bool overdue = switchover_asked_at_ && context_.watch.AwakeSince(*switchover_asked_at_) > kSwitchoverTimeout;
  if (!has_standby() || overdue) switchover_asked_at_.reset();
  if (!context_.config.single) WriteRecord(progress);
}

Record PrimaryRules::Desired(const Progress& progress) const {
  Record desired = record();
  desired.standby.reset();
  // Admission, steps two and three: once it holds all that was released before the gating began, swap it in.
  if (gating_mate() && !mate_in_doubt() && (gating_.admitted() || progress.follower->holds_released)) {
    desired.standby = Member{Other(context_.config.side), *gating_mate()};
  }
  if (switchover_asked_at_ && desired.standby && !wal_.to_be_struck() && !progress.erasing_wal) {
    return {.epoch = record().epoch.next(),
            .lineage = record().lineage,
            .primary = *desired.standby,
            .standby = record().primary,
            .wal = {wal_.next_id()},
            .reason = Reason::kSwitchover,
            .former = record().former,
            .holders = record().holders};
  }
  // A WAL is void from the swap that lets us stop writing it.
  const bool relieved = desired.standby && !gating_.admitted() && !wal_.always();
  // The swap that drops the standby must leave the WAL, which may then be the only second copy.
  const bool struck = wal_.to_be_struck() && wal_.CanSpare(desired.standby.has_value());
  if (relieved || struck || progress.erasing_wal) desired.wal = {wal_.next_id()};
  vacancy_.Amend(desired);
  return desired;
}

void PrimaryRules::WriteRecord(const Progress& progress) {
  Record desired = Desired(progress);
  if (context_.arbiter.after_reset()) {
    // Our last try binds us no longer if nobody can take over by it, or the one who could tells what it has seen.
    if (gating_.MateCannotPromote() || (MateDisagreesAfterTry() && !cannot_restore()))
      context_.arbiter.SetMayBeRestoredIn(std::nullopt);
    if (MateSeesSameReset() && !cannot_restore()) context_.arbiter.Restore(desired);
    if (!gating_mate() && vacancy_.IsForgotten()) context_.arbiter.PostOffer();
    return;
  }
  // Even the same record again settles an admission that may be on its way.
  if (desired == record() && !mate_in_doubt() && !IsRenewalDue()) return;
  if (has_standby() && !desired.standby && !witnesses_.allow_dropping()) return;
  // With the arbiter away, a swap that names the standby would only end failsafe mode.
  if (desired.standby && context_.arbiter.lost()) return;
  if (progress.wal && progress.wal->durable.id == desired.wal.id) {
    desired.wal = progress.wal->durable;
  }
  context_.arbiter.Swap(desired);
}

// Any later record ends the standby's failsafe mode. A lone primary's also tells the mate that it lives, and
// marks every shorter copy of the WAL as old. And it answers a knock.
bool PrimaryRules::IsRenewalDue() const {
  if (context_.arbiter.lost()) return false;
  const bool renews_routinely = !has_standby() || wal();
  return gating_.mate_in_failsafe_mode() || record().knocked ||
         (renews_routinely && context_.arbiter.unchanged_for() >= context_.config.arbiter_poll);
}

std::optional<std::string> PrimaryRules::RequestSwitchover() {
  if (auto why = WhyUnprotected()) return why;
  switchover_asked_at_ = context_.watch.awake();
  return std::nullopt;
}

// Anything older may be its word on an earlier reset, after which it had a store again, and may have taken over.
bool PrimaryRules::MateSeesSameReset() const {
  return context_.mate.alive() && context_.mate.HasAnsweredSince(context_.arbiter.reset_seen_at()) &&
         context_.mate.node_status().arbiter_was_reset &&
         context_.mate.node_status().reading == context_.arbiter.reading();
}

// It agreed when we last tried to restore the record, so this is its later word, or that of its next process.
// But the store speaks first: if it holds our try, that shows whether the standby took over.
bool PrimaryRules::MateDisagreesAfterTry() const {
  if (context_.arbiter.reset_seen_at() == kNever) return false;
  const NodeStatus& mate = context_.mate.node_status();
  return context_.arbiter.may_be_restored() && context_.mate.alive() && mate.reading.record &&
         !(mate.arbiter_was_reset && mate.reading == context_.arbiter.reading());
}

// The lost store alone knew whether the standby took over, unless the standby is still there to ask.
bool PrimaryRules::cannot_restore() const {
  if (gating_.MateCannotPromote()) return false;
  return MateSeesSameReset() || MateDisagreesAfterTry()
             ? gating_mate() != context_.mate.node_status().member.incarnation
             : context_.mate.silence() >= context_.mate.cold_start_after();
}

bool PrimaryRules::stuck() const {
  return witnesses_.fail_us() || context_.watch.AwakeSince(unhindered_at_) >= context_.config.arbiter_timeout;
}

bool PrimaryRules::doubts_standby() const {
  return gating_mate() && (mate_in_doubt() || !linked_ || !context_.mate.LogNetwork());
}

std::optional<std::string> PrimaryRules::WhyUnprotected() const {
  if (context_.config.single) return "this is a single gateway";
  if (!context_.mate.alive()) return Describe(Trouble::kSilent);
  if (context_.mate.node_status().stopping) return "the mate is stopping";
  if (!context_.mate.LogNetwork() || (has_standby() && !linked_)) return Describe(Trouble::kNoLink);
  if (const char* const why = context_.arbiter.WhyLost()) return why;
  if (!has_standby()) return "the mate is catching up";
  if (mate_in_doubt()) return Describe(gating_.trouble());
  if (context_.mate.node_status().arbiter_lost || gating_.mate_in_failsafe_mode())
    return "the standby cannot reach the arbiter";
  return std::nullopt;
}

}  // namespace hitless::pair
