#include "pair/audit.h"

#include "base/assert.h"
#include "pair/membership.h"

namespace hitless::pair {

void Audit::BeforeStep() {
  before_ = {.role = node_.role(),
             .incarnation = node_.self().incarnation,
             .promise = node_.promise(),
             .remains = node_.remains()};
}

void Audit::AfterStep() {
  CheckKnowledge();
  if (!context_.arbiter.record()) return;
  CheckRole();
  CheckPromise();
  CheckNewSwap();  // before the gating, so that a bad swap is reported as that
  if (node_.primary()) CheckGating(*node_.primary());
  journal_ = node_.primary() ? node_.primary()->journal() : std::nullopt;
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
  if (!arbiter.record() || arbiter.hearsay() || context_.config.single) return;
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
  if (before_.role == Role::kJoining && record().reason == Reason::kResumed) {
    HITLESS_RULE(OnlyTheNamedJournalIsResumed, before_.remains && before_.remains->mark.Reaches(record().journal));
  }
}

void Audit::CheckGating(const PrimaryRules& primary) const {
  if (record().standby && !primary.holds_promise()) {
    HITLESS_RULE(OutputWaitsForTheNamedStandby, primary.gating_mate() == record().standby->incarnation);
  }
  HITLESS_RULE(OutputWaitsWhileAnAdmissionMayLand, primary.gating_mate() || !context_.arbiter.MayNameStandby());
  HITLESS_RULE(NamedJournalIsWritten, journal_ != record().journal.id || primary.journal() == journal_);
}

void Audit::CheckPromise() const {
  if (node_.promise() != before_.promise) {
    HITLESS_RULE(OnlyTheNamedStandbyPromises, record().standby == node_.self());
    HITLESS_RULE(NoPromiseWhileASwapMayLand, !context_.arbiter.unsettled());
  }
  if (record().knocked && node_.promise() + 1 == record().sequence) {
    HITLESS_RULE(PromiseOutlastsAKnock, node_.has_promised());
  }
}

void Audit::CheckSpool(const LineageEnd& end) const {
  if (!end.exact || !before_.remains) return;
  const Remains& remains = *before_.remains;
  HITLESS_RULE(OnlyTheLastPrimaryIsExact, remains.sound && remains.epoch.next() == record().lineage.first_epoch);
  if (remains.mark.id == kNoJournal) return;
  HITLESS_RULE(OnlyTheLastJournalIsExact, record().former && remains.mark.Reaches(record().former->journal));
}

void Audit::CheckSwap(const Record& next) const {
  if (next.is_posted_offer()) {
    HITLESS_ASSERT(context_.arbiter.stray() && !context_.arbiter.stray()->record && !next.standby);
    return;
  }
  if (context_.arbiter.stray()) {
    const Stance& mate = context_.mate.stance();
    HITLESS_RULE(RestoreNeedsBothNodes, mate.arbiter_strayed && mate.reading == context_.arbiter.reading());
  }
  HITLESS_RULE(AdmissionWithdrawsTheOffer, !(next.holders.vacant && next.standby && !record().standby));
  HITLESS_RULE(StandbysSideIsNotOffered, !(next.holders.vacant && next.standby));
  if (node_.primary()) return CheckSwapOfPrimary(*node_.primary(), next);
  if (record().standby != node_.self() || next.primary != node_.self()) return;
  HITLESS_RULE(PromiseIsKept, !node_.has_promised());
  HITLESS_RULE(ArbiterIsHeardBeforeActing, HasHeardArbiter());
}

void Audit::CheckSwapOfPrimary(const PrimaryRules& primary, const Record& next) const {
  const std::optional<Member> named_mate = next.primary.side == context_.config.side ? next.standby : next.primary;
  HITLESS_RULE(AdmissionFollowsGating, !named_mate || named_mate->incarnation == primary.gating_mate());
  if (context_.arbiter.stray() || next.epoch != record().epoch) return;
  const Stance& mate = context_.mate.stance();
  if (named_mate == mate.member && !record().standby) {
    HITLESS_RULE(OnlyTheHolderIsAdmitted, mate.machine == next.holders.of(mate.member.side));
  }
  if (!named_mate && record().standby && primary.gating_mate()) {
    HITLESS_RULE(ArbiterIsHeardBeforeActing, HasHeardArbiter());
  }
}

bool Audit::HasHeardArbiter() const { return !node_.witnesses().in_doubt() || node_.witnesses().heard_arbiter(); }

}  // namespace hitless::pair
