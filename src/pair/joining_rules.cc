#include "pair/joining_rules.h"

namespace hitless::pair {
namespace {

// Long enough to hear a mate that is there, and for a standby to take over if it can.
constexpr Duration kCourtesy = 1500ms;

// A record with another home may know nothing of a successor. Nor does a single gateway, if a pair wrote the WAL.
bool IsAtHome(const Remains& remains, const Record& record) {
  return remains.home == record.home() || remains.home == 0;
}

bool NamesWal(const Record& record, const Remains& remains) {
  return remains.sound && remains.mark.id != kNoWal && remains.lineage == record.lineage && IsAtHome(remains, record) &&
         remains.mark.Reaches(record.wal);
}

bool StandbyMayTakeOver(const Record& record, const Mate& mate) {
  return record.standby && !mate.HasOutlived(record.standby->incarnation) && !mate.HasPromisedOn(record);
}

// Whether `winner` has all that was revealed, by what the two nodes say. A disk that is behind what the other knew of
// it was put back, and may have had more than either has now.
bool Outranks(const Vote& winner, const Vote& other, const Record& record) {
  const bool both_are_honest = other.reach >= winner.mate_reached && winner.reach >= other.mate_reached;
  return winner.can_resume && both_are_honest && winner.reach >= other.reach &&
         winner.reach >= std::max(winner.revealed, other.revealed) && winner.reach.index >= record.wal.position;
}

// After both have stopped serving. Nothing if the logs will not be compared, or neither can be resumed.
std::optional<Prospect> Compare(const Config& config, const Arbiter& arbiter, const Mate& mate, const Vote& ours,
                                Duration joining_for) {
  const Record& record = *arbiter.record();
  const std::optional<Vote> theirs = VoteOfMate(arbiter, mate);
  const bool they_win = theirs && Outranks(*theirs, ours, record);
  if (theirs && Outranks(ours, *theirs, record) && (!they_win || record.primary.side == config.side))
    return Prospect::kWin;
  const NodeStatus& said = mate.node_status();
  const bool has_spoken = mate.alive() && said.role == Role::kJoining && said.reading == arbiter.reading();
  if (has_spoken && !they_win) return std::nullopt;
  return joining_for < mate.cold_start_after() ? std::optional(Prospect::kWait) : std::nullopt;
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
                                    record.lineage == Lineage{remains.lineage.cluster_id, remains.epoch.next()};
  return ended_with_its_epoch && remains.sound && IsAtHome(remains, record) &&
         (remains.mark.id == kNoWal || remains.mark.Reaches(record.former->wal));
}

bool IsLastWholeState(const Remains& remains, const Record& record) {
  return HadNoSuccessor(remains, record) && remains.mark.id == kNoWal;
}

// A primary with memory alone may have revealed what no disk has, and left no log of its epoch that would say so.
std::optional<Vote> VoteOf(const Config& config, const std::optional<Remains>& remains, const Record& record) {
  if (config.single || !remains || !remains->vote || record.reason == Reason::kEnded) return std::nullopt;
  const bool fits = remains->lineage == record.lineage && remains->epoch <= record.epoch && IsAtHome(*remains, record);
  return fits && (config.wal_always || remains->vote->reach.epoch == record.epoch) ? remains->vote : std::nullopt;
}

std::optional<Vote> VoteOfMate(const Arbiter& arbiter, const Mate& mate) {
  const NodeStatus& said = mate.node_status();
  const bool is_current = arbiter.record() && said.reading == arbiter.reading();
  return is_current && mate.HasOutlived(arbiter.record()->primary.incarnation) ? said.vote : std::nullopt;
}

Prospect FindProspect(const Config& config, const Arbiter& arbiter, const Mate& mate,
                      const std::optional<Remains>& remains, Instant joined_at, Duration joining_for) {
  if (!arbiter.known() || mate.is_too_old()) return Prospect::kWait;
  if (const std::optional<Record>& record = arbiter.record()) {
    // The record must be the arbiter's own word of late before it costs us a WAL, or ends a lineage. After a
    // pause, the mate's heartbeats are as old as the record.
    const bool confirmed =
        config.single || (!arbiter.lost() && !arbiter.unconfirmed() && arbiter.confirmed_at() >= joined_at);
    if (remains && !confirmed) return Prospect::kWait;
    if (remains && (remains->lineage != record->lineage || remains->epoch > record->epoch)) return Prospect::kSpool;
    if (mate.IsAliveAs(record->primary.incarnation)) {
      const bool heard_since = !remains || mate.silence() < joining_for;  // It may have died as it dropped us.
      return mate.node_status().role == Role::kPrimary && heard_since ? Prospect::kFollow : Prospect::kWait;
    }
    if (!confirmed) return Prospect::kWait;
    if (remains && record->primary.side == config.side && NamesWal(*record, *remains)) {
      return StandbyMayTakeOver(*record, mate) && joining_for < kCourtesy ? Prospect::kWait : Prospect::kResume;
    }
    if (const std::optional<Vote> ours = VoteOf(config, remains, *record)) {
      if (const auto prospect = Compare(config, arbiter, mate, *ours, joining_for)) return *prospect;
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
