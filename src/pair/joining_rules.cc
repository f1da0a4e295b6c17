#include "pair/joining_rules.h"

namespace hitless::pair {
namespace {

// Long enough to hear a mate that is there, and for a standby to take over if it can.
constexpr Duration kCourtesy = 1500ms;

// A record with another home may know nothing of a successor. Nor does a single gateway, if a pair wrote the WAL.
bool IsAtHome(const Remains& remains, const Record& record) {
  return remains.home == record.home() || remains.home == 0;
}

bool StandbyMayTakeOver(const Record& record, const Mate& mate) {
  return record.standby && !mate.HasOutlived(record.standby->incarnation) && !mate.HasPromisedOn(record);
}

bool IsOfLastPrimary(const Revealed& note, const Record& record) {
  return note.lineage == record.lineage && note.self == record.primary.incarnation && note.home == record.home();
}

bool Reaches(const Vote& copy, const Vote& other) {
  return copy.reach >= std::max(copy.revealed.stamp, other.revealed.stamp);
}

// Whose copy is resumed: that of the last primary's machine, for choice. The notes must be those of that primary and of
// the mate which it names.
std::optional<Side> Choose(const Vote& primarys, const Vote& mates, const Record& record) {
  if (!IsOfLastPrimary(primarys.revealed, record) || primarys.revealed.mate != mates.revealed.self) return std::nullopt;
  if (Reaches(primarys, mates)) return record.primary.side;
  // The note of a primary that was alone would not show that anybody has gone on without it.
  if (primarys.revealed.was_alone() || !Reaches(mates, primarys)) return std::nullopt;
  return Other(record.primary.side);
}

// After the record's primary has stopped serving. Nothing if this node has no part in a resumption.
std::optional<Prospect> WeighResumption(const Config& config, const Arbiter& arbiter, const Mate& mate,
                                        const Vote& ours, Instant joined_at, Duration joining_for) {
  const Record& record = *arbiter.record();
  const bool was_primary = IsOfLastPrimary(ours.revealed, record);
  if (was_primary && ours.revealed.was_alone()) {
    if (ours.reach < ours.revealed.stamp) return std::nullopt;
    // After so long the mate may have ended the lineage, in a store that has since been put back.
    const bool was_long_away = !config.single && joined_at - ours.revealed.last_turn >= mate.cold_start_after();
    if (!was_long_away || VoteOfMate(arbiter, mate)) return Prospect::kResume;
  }
  const bool may_prove = was_primary || ours.revealed.mate == record.primary.incarnation;
  if (config.single || !may_prove) return std::nullopt;

  std::optional<Side> chosen;
  if (const std::optional<Vote> theirs = VoteOfMate(arbiter, mate))
    chosen = record.primary.side == config.side ? Choose(ours, *theirs, record) : Choose(*theirs, ours, record);
  if (chosen) return chosen == config.side ? Prospect::kResume : Prospect::kWait;
  const NodeStatus& said = mate.node_status();
  const bool has_spoken = mate.alive() && said.role == Role::kJoining && said.reading == arbiter.reading();
  return !has_spoken && joining_for < mate.cold_start_after() ? std::optional(Prospect::kWait) : std::nullopt;
}

// Whether the lineage in the record, or the lack of one, is beyond anybody's continuing.
bool LineageHasEnded(const Config& config, const Arbiter& arbiter, const Mate& mate, bool has_remains,
                     Duration joining_for) {
  if (arbiter.lost()) return false;
  const std::optional<Record>& record = arbiter.record();
  if (!record) {
    // A WAL, or anything in the store, shows that there has been a record, which a silent mate may still act on.
    const bool has_past = has_remains || arbiter.reading().revision != 0;
    if (!mate.alive()) return joining_for >= (has_past ? mate.cold_start_after() : kCourtesy);
    // A mate that has a say, and an arbiter that answers it, is not asking ours.
    const NodeStatus& said = mate.node_status();
    if ((said.role == Role::kStandby || said.role == Role::kPrimary) && !said.arbiter_lost) return false;
    // A mate that knows of a record would have told us. So this is a first start, and A goes first.
    return config.side == Side::kA || joining_for >= kCourtesy;
  }
  if (record->reason == Reason::kEnded) return true;
  if (record->primary.side == config.side && !StandbyMayTakeOver(*record, mate)) return true;
  return joining_for >= kCourtesy && HasGivenUpOnMate(arbiter, mate, joining_for);
}

}  // namespace

bool HasGivenUpOnMate(const Arbiter& arbiter, const Mate& mate, Duration listening_for) {
  return !arbiter.lost() &&
         std::min({mate.silence(), arbiter.unchanged_for(), listening_for}) >= mate.cold_start_after();
}

bool HadNoSuccessor(const Remains& remains, const Record& record) {
  const bool ended_with_its_epoch = record.former && record.former->lineage == remains.lineage &&
                                    record.lineage.cluster_id == remains.lineage.cluster_id &&
                                    record.DirectlyFollows(remains.epoch);
  return ended_with_its_epoch && remains.sound && IsAtHome(remains, record);
}

bool IsLastWholeState(const Remains& remains, const Record& record) {
  return HadNoSuccessor(remains, record) && !remains.from_wal;
}

std::optional<Vote> VoteOf(const Progress& progress, const std::optional<Remains>& remains, const Record& record) {
  const bool has_note = progress.revealed.lineage == record.lineage;
  const bool has_copy =
      remains && remains->reach && remains->lineage == record.lineage && remains->epoch <= record.epoch;
  if (!(has_note || has_copy) || record.reason == Reason::kEnded) return std::nullopt;
  return Vote{.revealed = has_note ? progress.revealed : Revealed{}, .reach = has_copy ? remains->reach : std::nullopt};
}

std::optional<Vote> VoteOfMate(const Arbiter& arbiter, const Mate& mate) {
  const NodeStatus& said = mate.node_status();
  const bool is_current = arbiter.record() && said.reading == arbiter.reading();
  return is_current && mate.HasOutlived(arbiter.record()->primary.incarnation) ? said.vote : std::nullopt;
}

Prospect FindProspect(const Config& config, const Arbiter& arbiter, const Mate& mate, const Progress& progress,
                      const std::optional<Remains>& remains, Instant joined_at, Duration joining_for) {
  if (!arbiter.known() || mate.is_too_old()) return Prospect::kWait;
  if (const std::optional<Record>& record = arbiter.record()) {
    // The record must be the arbiter's own word of late before it costs us a WAL, or ends a lineage. After a
    // pause, the mate's heartbeats are as old as the record.
    const bool confirmed = config.single || arbiter.HasConfirmedSince(joined_at);
    if (remains && !confirmed) return Prospect::kWait;
    if (remains && (remains->lineage != record->lineage || remains->epoch > record->epoch)) return Prospect::kSpool;
    if (mate.IsAliveAs(record->primary.incarnation)) {
      const bool heard_since = !remains || mate.silence() < joining_for;  // It may have died as it dropped us.
      return mate.node_status().role == Role::kPrimary && heard_since ? Prospect::kFollow : Prospect::kWait;
    }
    if (!confirmed) return Prospect::kWait;
    if (const std::optional<Vote> ours = VoteOf(progress, remains, *record)) {
      if (const auto prospect = WeighResumption(config, arbiter, mate, *ours, joined_at, joining_for)) return *prospect;
    }
  }
  if (!config.single && !LineageHasEnded(config, arbiter, mate, remains.has_value(), joining_for)) {
    return Prospect::kWait;
  }
  if (!remains) return Prospect::kFound;
  // The mate may only be paused. Applications must not hear that a lineage is lost while it can still go on.
  return config.single ? Prospect::kSpool : Prospect::kEnd;
}

}  // namespace hitless::pair
