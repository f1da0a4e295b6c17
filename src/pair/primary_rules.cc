#include "pair/primary_rules.h"

namespace hitless::pair {

void PrimaryRules::Step(const Progress& progress) {
  vacancy_.Step();
  linked_ = progress.linked;
  detour_.Step(progress.follower, gating_mate().has_value());
  gating_.Step(progress.follower);
  has_standby() ? witnesses_.Step(mate_in_doubt(), progress.testimony) : witnesses_.Dismiss();
  wal_.Step(progress.wal, has_standby());
  if (!mate_in_doubt()) unhindered_at_ = context_.watch.awake();
  const bool overdue = switchover_asked_at_ && context_.watch.AwakeSince(*switchover_asked_at_) > kSwitchoverTimeout;
  if (!has_standby() || overdue) switchover_asked_at_.reset();
  if (!context_.config.single) WriteRecord(progress);
}

Record PrimaryRules::Desired(const Progress& progress) const {
  Record desired = record();
  desired.standby.reset();
  const bool is_restoration = context_.arbiter.after_reset().has_value();
  // Admission, steps two and three: once it holds all that was released before the gating began, swap it in.
  if (gating_mate() && !mate_in_doubt() && (gating_.admitted() || progress.follower->holds_released) &&
      !is_restoration) {
    desired.standby = Member{Other(context_.config.side), *gating_mate()};
  }
  if (switchover_asked_at_ && desired.standby) {
    return {.epoch = record().epoch.next(),
            .lineage = record().lineage,
            .primary = *desired.standby,
            .standby = record().primary,
            .wal = {wal_.next_id(), record().wal.is_waived() ? WalMark::kWaived : 0},
            .reason = Reason::kSwitchover,
            .former = record().former,
            .holders = record().holders};
  }
  // A WAL is void from the swap that lets us stop writing it.
  const bool relieved = desired.standby && !gating_.admitted() && !wal_.always();
  if (relieved) desired.wal = {wal_.next_id()};
  if (wal_.asks_for_waiver() && !is_restoration) desired.wal.position = WalMark::kWaived;
  vacancy_.Amend(desired);
  return desired;
}

void PrimaryRules::WriteRecord(const Progress& progress) {
  Record desired = Desired(progress);
  // A swap that is never answered may yet land, so output would wait for the mate that it names all through an outage.
  const bool binds = desired.standby && !context_.arbiter.lost() && !context_.arbiter.IsRenewal(desired);
  if (!binds) question_.reset();
  if (binds && !question_) question_ = context_.arbiter.AskNow();
  if (binds && !context_.arbiter.HasAnswered(*question_)) return;

  if (context_.arbiter.after_reset()) {
    if (MayReturnToFormerStore()) context_.arbiter.DisownTries();
    if (MateSeesSameReset() && !cannot_restore()) context_.arbiter.Restore(desired);
    if (!gating_mate() && vacancy_.IsForgotten()) context_.arbiter.PostOffer(context_.mate.needed_format());
    return;
  }
  // Even the same record again settles an admission that may be on its way.
  if (desired == record() && !mate_in_doubt() && !IsRenewalDue(progress)) return;
  if (has_standby() && !desired.standby && !witnesses_.allow_acting()) return;
  // With the arbiter away, a swap that names the standby would only end failsafe mode.
  if (desired.standby && context_.arbiter.lost()) return;
  if (desired.epoch == record().epoch && desired.wal == record().wal) desired.wal.position = wal_.Mark(progress.wal);
  context_.arbiter.Swap(desired);
}

// Any later record ends the standby's failsafe mode. A lone primary's also tells the mate that it lives, and
// how far its log has got. And it answers a knock. A pair at rest has nothing to write.
bool PrimaryRules::IsRenewalDue(const Progress& progress) const {
  if (context_.arbiter.lost()) return false;
  const bool renews_routinely = !has_standby() || (wal() && wal_.Mark(progress.wal) != record().wal.position);
  return gating_.mate_in_failsafe_mode() || record().knocked || context_.arbiter.is_outnumbered() ||
         record().sequence < renew_before_ ||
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

// After a try we wait for the standby's word, because it may have ended the lineage in the other store.
bool PrimaryRules::MayReturnToFormerStore() const {
  const NodeStatus& mate = context_.mate.node_status();
  const bool mate_is_there = context_.mate.alive() && !mate.arbiter_lost && mate.reading == context_.arbiter.reading();
  return context_.arbiter.after_reset() == context_.arbiter.reading() && (mate_is_there || gating_.MateCannotPromote());
}

// The lost store alone knew whether the standby took over, unless the standby is still there to ask.
bool PrimaryRules::cannot_restore() const {
  if (gating_.MateCannotPromote()) return false;
  if (!MateSeesSameReset()) return context_.mate.silence() >= context_.mate.cold_start_after();
  return gating_mate() != context_.mate.node_status().member.incarnation && !context_.arbiter.has_tried_restoring();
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
