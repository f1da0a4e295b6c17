#include "pair/joining_rules.h"

namespace hitless::pair {
namespace {

// Long enough to hear a mate that is there, and for a standby to take over if it can.
constexpr Duration kCourtesy = 1500ms;

bool NamesJournal(const Record& record, const Remains& remains) {
  return remains.sound && remains.mark.id != kUnnamedJournal && remains.lineage == record.lineage &&
         remains.mark.Reaches(record.journal);
}

bool StandbyMayTakeOver(const Record& record, const Mate& mate) {
  return record.standby && !mate.HasOutlived(record.standby->incarnation) && mate.stance().promise != record.sequence;
}

// Whether the lineage in the record, or the lack of one, is beyond anybody's continuing.
bool LineageHasEnded(const Config& config, const Arbiter& arbiter, const Mate& mate, bool has_remains,
                     Duration joining_for) {
  if (arbiter.lost()) return false;
  const std::optional<Record>& record = arbiter.record();
  if (!record) {
    // A journal shows that there has been a record, which a silent mate may still be acting on.
    if (!mate.alive()) return joining_for >= (has_remains ? config.afresh_after : kCourtesy);
    // A mate that knows of a record would have told us. So this is a first start, and A goes first.
    return config.side == Side::kA || joining_for >= kCourtesy;
  }
  if (record->reason == Reason::kEnded) return true;
  if (record->primary.side == config.side && !StandbyMayTakeOver(*record, mate)) return true;
  return HasGivenUpOnMate(config, arbiter, mate, joining_for);
}

}  // namespace

bool HasGivenUpOnMate(const Config& config, const Arbiter& arbiter, const Mate& mate, Duration listening_for) {
  if (arbiter.lost()) return false;
  // One that has retired with the remains of some other lineage has nothing of this one.
  const bool retired =
      mate.alive() && mate.stance().role == Role::kRetired && mate.stance().reading == arbiter.reading();
  return retired || std::min({mate.silence(), arbiter.unchanged_for(), listening_for}) >= config.afresh_after;
}

void Appraise(Remains& remains, Side side, const Record& record) {
  if (record.lineage.realm != remains.lineage.realm || record.epoch < remains.epoch) return;
  const bool continues = record.lineage == remains.lineage;
  const bool mate_went_on = record.last_takeover > remains.epoch ||
                            (continues && record.primary.side != side && record.epoch > remains.epoch);
  const bool somebody_went_on = !continues && record.lineage.first_epoch > remains.epoch.next();
  // That may have been we ourselves, if we resumed from this journal and died before we wrote to it.
  const bool resumable = remains.mark.id != kUnnamedJournal;
  Provenance& known = remains.provenance;
  known.superseded = known.superseded || mate_went_on || (somebody_went_on && !resumable);
  known.shared = known.shared || mate_went_on || somebody_went_on || (continues && record.standby);
}

void NoteIfOutrun(Remains& remains, Side side, const Arbiter& arbiter) {
  // The mate's word lacks the leads, and may be older than the remains.
  if (!arbiter.record() || arbiter.hearsay()) return;
  const Record& record = *arbiter.record();
  const Lead* const lead = record.spent.Find(remains.lineage);
  const JournalMark last = record.lineage == remains.lineage ? record.journal : lead ? lead->journal : JournalMark{};
  if (lead && lead->side == Other(side)) {
    remains.provenance.outrun_by = *lead;
  } else if (remains.mark.id != kUnnamedJournal && last.id != kUnnamedJournal && !remains.mark.Reaches(last)) {
    remains.provenance.outrun_by = Lead{remains.lineage};  // It is old, or a power loss has undone its removal.
  }
}

Prospect FindProspect(const Config& config, const Arbiter& arbiter, const Mate& mate,
                      const std::optional<Remains>& remains, Instant joined_at, Duration joining_for) {
  if (!arbiter.known()) return Prospect::kWait;
  if (const std::optional<Record>& record = arbiter.record()) {
    // The record must be the arbiter's own word of late before it costs us a journal, or ends a lineage. After a
    // pause, the mate's heartbeats are as old as the record.
    const bool confirmed =
        config.single || (!arbiter.lost() && !arbiter.hearsay() && arbiter.confirmed_at() >= joined_at);
    if (remains && !confirmed) return Prospect::kWait;
    if (remains && (remains->lineage != record->lineage || remains->epoch > record->epoch)) return Prospect::kSalvage;
    if (mate.IsAliveAs(record->primary.incarnation)) {
      const bool heard_since = !remains || mate.silence() < joining_for;  // It may have died as it dropped us.
      return mate.stance().role == Role::kPrimary && heard_since ? Prospect::kFollow : Prospect::kWait;
    }
    if (!confirmed) return Prospect::kWait;
    if (remains && record->primary.side == config.side && NamesJournal(*record, *remains)) {
      return StandbyMayTakeOver(*record, mate) && joining_for < kCourtesy ? Prospect::kWait : Prospect::kResume;
    }
  }
  if (!config.single && !LineageHasEnded(config, arbiter, mate, remains.has_value(), joining_for)) {
    return Prospect::kWait;
  }
  if (!remains) return Prospect::kFound;
  // The mate may only be paused. Applications must not hear that a lineage is lost while it can still go on.
  return config.single ? Prospect::kSalvage : Prospect::kEnd;
}

}  // namespace hitless::pair
