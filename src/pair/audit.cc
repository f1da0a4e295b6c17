#include "pair/audit.h"

#include "base/assert.h"
#include "pair/membership.h"

namespace hitless::pair {

void Audit::BeforeStep() {
  before_ = {.role = node_.role(),
             .incarnation = node_.self().incarnation,
             .failsafe_on = node_.failsafe_on(),
             .remains = node_.remains()};
}

void Audit::AfterStep() {
  CheckKnowledge();
  if (!context_.arbiter.record()) return;
  CheckRole();
  CheckPromise();
  CheckNewSwap();  // before the gating, so that a bad swap is reported as that
  if (node_.primary()) CheckGating(*node_.primary());
  wal_ = node_.primary() ? node_.primary()->wal() : std::nullopt;
  if (node_.joining() && node_.joining()->end) CheckSpool(*node_.joining()->end);
}

void Audit::CheckNewSwap() {
  const std::optional<ArbiterRequest>& swap = context_.arbiter.proposal();
  if (!swap || swap->id == last_swap_) return;
  last_swap_ = swap->id;
  if (!swap->replacement->is_posted_offer()) swapped_on_ = context_.arbiter.reading();  // That one names nobody.
  CheckSwap(*swap->replacement);
}

void Audit::CheckKnowledge() {
  const Arbiter& arbiter = context_.arbiter;
  if (swapped_on_ != arbiter.reading()) swapped_on_.reset();
  HITLESS_RULE(OnlyALaterRecordSettlesASwap, !swapped_on_ || arbiter.unsettled());
  if (!arbiter.record() || arbiter.unconfirmed() || context_.config.single) return;
  HITLESS_RULE(RestoredRecordIsNotTrusted, record().arbiter == arbiter.reading().arbiter);
}

void Audit::CheckRole() const {
  const Member self = node_.self();
  if (node_.role() == Role::kJoining) {
    HITLESS_RULE(RejoiningTakesANewIncarnation,
                 before_.role == Role::kJoining || self.incarnation != before_.incarnation);
    return;
  }
  HITLESS_RULE(DisplacedNodeLeavesItsRole, record().holders.of(self.side) == context_.config.machine);
  if (node_.role() != Role::kPrimary) return;
  HITLESS_RULE(PrimaryIsNamedInTheRecord, record().primary == self);
}

void Audit::CheckGating(const PrimaryRules& primary) const {
  if (record().standby && !primary.mate_in_failsafe()) {
    HITLESS_RULE(OutputWaitsForTheNamedStandby, primary.gating_mate() == record().standby->incarnation);
  }
  HITLESS_RULE(OutputWaitsWhileAnAdmissionMayLand, primary.gating_mate() || !primary.swap_may_let_mate_promote());
  HITLESS_RULE(NamedWalIsWritten, wal_ != record().wal.id || primary.wal() == wal_);
}

void Audit::CheckPromise() const {
  if (node_.failsafe_on() != before_.failsafe_on && node_.failsafe_on() != 0) {
    HITLESS_RULE(OnlyTheNamedStandbyPromises, record().standby == node_.self());
    HITLESS_RULE(NoPromiseWhileASwapMayLand, !context_.arbiter.unsettled());
  }
  if (record().knocked && node_.failsafe_on() + 1 == record().sequence) {
    HITLESS_RULE(PromiseOutlastsAKnock, node_.in_failsafe_mode());
  }
}

void Audit::CheckSpool(const LineageEnd& end) const {
  if (!end.exact || !before_.remains) return;
  const Remains& remains = *before_.remains;
  HITLESS_RULE(OnlyTheLastPrimaryIsExact, remains.sound && record().DirectlyFollows(remains.epoch));
  HITLESS_RULE(NoWalIsExact, !remains.from_wal);
}

void Audit::CheckSwap(const Record& next) const {
  if (next.is_posted_offer()) {
    HITLESS_ASSERT(context_.arbiter.has_only_forgotten() && !next.standby);
    return;
  }
  if (context_.arbiter.after_reset()) {
    const NodeStatus& mate = context_.mate.node_status();
    HITLESS_RULE(RestoreNeedsBothNodes, mate.arbiter_was_reset && mate.reading == context_.arbiter.reading());
    HITLESS_RULE(RestorationNamesNoStandby, !next.standby);
  }
  HITLESS_RULE(AdmissionWithdrawsTheOffer, !(next.holders.vacant && next.standby && !record().standby));
  HITLESS_RULE(StandbysSideIsNotOffered, !(next.holders.vacant && next.standby));
  if (next.reason == Reason::kResumed && next.epoch != record().epoch) CheckResumption();
  if (node_.primary()) return CheckSwapOfPrimary(*node_.primary(), next);
  if (record().standby != node_.self() || next.primary != node_.self()) return;
  HITLESS_RULE(PromiseIsKept, !node_.in_failsafe_mode());
  HITLESS_RULE(ArbiterIsHeardBeforeActing, node_.witnesses().heard_arbiter());
}

void Audit::CheckResumption() const {
  const Vote ours = node_.node_status().vote.value();
  const bool is_alone = ours.revealed.self == record().primary.incarnation && ours.revealed.was_alone();
  const std::optional<Vote> mates = is_alone ? Vote{} : context_.mate.node_status().vote;
  HITLESS_ASSERT(mates.has_value());
  HITLESS_RULE(ResumedLogHasAllThatWasRevealed, ours.reach >= std::max(ours.revealed.stamp, mates->revealed.stamp));
  const bool was_ours = context_.config.single || record().primary.side == context_.config.side;
  const Revealed &last = (was_ours ? ours : *mates).revealed, &other = (was_ours ? *mates : ours).revealed;
  HITLESS_RULE(ResumptionNeedsBothNotes, last.self == record().primary.incarnation && last.mate == other.self);
  HITLESS_RULE(WalIsResumedOnlyAtHome, last.home == record().home());
}

void Audit::CheckSwapOfPrimary(const PrimaryRules& primary, const Record& next) const {
  const std::optional<Member> named_mate = next.primary.side == context_.config.side ? next.standby : next.primary;
  HITLESS_RULE(AdmissionFollowsGating, !named_mate || named_mate->incarnation == primary.gating_mate());
  if (context_.arbiter.after_reset() || next.epoch != record().epoch) return;
  const NodeStatus& mate = context_.mate.node_status();
  if (named_mate == mate.member && !record().standby) {
    HITLESS_RULE(OnlyTheHolderIsAdmitted, mate.machine == next.holders.of(mate.member.side));
  }
  if (!named_mate && record().standby && primary.gating_mate()) {
    HITLESS_RULE(ArbiterIsHeardBeforeActing, node_.witnesses().heard_arbiter());
  }
}

}  // namespace hitless::pair
