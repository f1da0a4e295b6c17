#include "pair/primary_rules.h"

#include <fmt/core.h>

namespace hitless::pair {
namespace {

constexpr size_t kCandidateBacklogLimit = 64 * kMiB;
// Of the state, on top of that. The more there is, the more a new start throws away.
constexpr size_t kCandidateBacklogFraction = 16;
constexpr Duration kCandidatePatience = 10s;  // without one acknowledgement; the transfer as a whole has no limit
constexpr Duration kLatenessBorneAtFirst = 1s;
constexpr Duration kRestAfterAbandoning = 500ms;
constexpr Duration kSwitchoverPatience = 2s;
constexpr Duration kForgivenAfter = 60s;
// Of slow_journal. A burst into a peer's small window takes dozens of round trips, and each of them waits for the disk.
constexpr int kDraggingFraction = 10;

Duration Doubled(Duration pause) { return std::clamp<Duration>(2 * pause, 500ms, 30s); }

}  // namespace

PrimaryRules::PrimaryRules(const Context& context, Witnesses& witnesses)
    : context_(context),
      witnesses_(witnesses),
      behind_at_(context.watch.awake()),
      admitted_at_(context.watch.awake()),
      lateness_borne_(kLatenessBorneAtFirst),
      prompt_at_(context.watch.awake()),
      journal_id_(record().journal.id),
      next_journal_id_(context.random.Next()),
      unhindered_at_(context.watch.awake()) {
  if (record().standby) gating_ = record().standby->incarnation;
  admitted_ = gating_.has_value();
}

void PrimaryRules::Step(const Progress& progress) {
  vacancy_.Step();
  if (promised()) promised_on_ = record().edition();
  linked_ = progress.linked;
  if (context_.mate.LogNetwork()) link_worked_at_ = context_.watch.awake();
  detour_.Step(progress.follower, gating_.has_value());
  if (!gating_) WatchCandidate(progress.follower);
  if (gating_) WatchGatingMate(progress.follower);
  has_standby() ? witnesses_.Step(mate_in_doubt(), progress.testimony) : witnesses_.Dismiss();
  WatchJournal(progress.journal);
  if (!mate_in_doubt() && !journal_troubled_) unhindered_at_ = context_.watch.awake();
  if (!has_standby() || context_.watch.AwakeSince(switchover_asked_at_) > kSwitchoverPatience) switchover_ = false;
  if (context_.config.single) return;
  WriteRecord(progress);
}

// Admission, step one: once a follower has the snapshot and keeps up, gate output on it.
void PrimaryRules::WatchCandidate(const std::optional<FollowerProgress>& follower) {
  if (!follower || follower->delay <= context_.config.slow_standby) prompt_at_ = context_.watch.awake();
  if (!follower || Dismisses(follower->incarnation)) return;
  if (IsHopeless(*follower)) return GiveUpOn(follower->incarnation);
  const bool keeps_up = follower->linked && follower->has_snapshot &&
                        follower->delay < context_.config.slow_standby / 2 && FindTrouble(follower) == Trouble::kNone;
  if (!keeps_up) behind_at_ = context_.watch.awake();
  // Gating brings in the need for a lease, so the mate must be granting one.
  const Mate::Lease& lease = context_.mate.lease_held();
  const bool leased = lease.grantor == follower->incarnation && lease.until > context_.watch.now();
  const bool has_kept_up =
      keeps_up && context_.watch.AwakeSince(behind_at_) >= (demoted_as_slow_ ? readmission_wait_ : 0s);
  const bool record_has_room = !context_.arbiter.lost() && !record().standby;
  if (has_kept_up && leased && record_has_room) gating_ = follower->incarnation;
}

// A backlog drains only at the link's spare rate, and mostly tells of messages that have long since been consumed. Once
// it is larger than a new snapshot, starting again is the shorter way. But a new connection is slow at first, and may
// only need more time. Each attempt gets twice as much, so that one ends on any link that has room.
bool PrimaryRules::IsHopeless(const FollowerProgress& candidate) const {
  const bool outrun =
      context_.watch.AwakeSince(prompt_at_) > lateness_borne_ && candidate.backlog > 2 * candidate.snapshot_size;
  const size_t limit = kCandidateBacklogLimit + candidate.snapshot_size / kCandidateBacklogFraction;
  return outrun || candidate.backlog > limit || candidate.delay > kCandidatePatience;
}

void PrimaryRules::GiveUpOn(Incarnation candidate) {
  dismissed_ = candidate;
  behind_at_ = context_.watch.awake();
  if (demoted_ == candidate) {
    return context_.log.Write(Severity::kInfo, "kept_log_dropped",
                              "The mate is too far behind to catch up from the log. It will reuse what it holds.");
  }
  context_.log.Write(Severity::kWarning, "catch_up_abandoned",
                     "The mate does not keep up with the log. Check the link.");
  closed_until_ = context_.watch.awake() + kRestAfterAbandoning;
  lateness_borne_ = Doubled(lateness_borne_);
}

// Trouble makes Desired() leave the mate out. Gating ends only once the mate is sure never to promote.
void PrimaryRules::WatchGatingMate(const std::optional<FollowerProgress>& follower) {
  too_late_ = lateness_.IsTooMuch(context_.watch.awake(), follower.value_or(FollowerProgress{}));
  const Trouble trouble = FindTrouble(follower);
  if (record().standby && !admitted_) {
    admitted_ = true;
    admitted_at_ = context_.watch.awake();
    lateness_borne_ = kLatenessBorneAtFirst;
    context_.log.Write(Severity::kInfo, "protected", "The standby is in sync: the pair is protected.");
  }

  // The trouble may have passed by the time that the swap lands.
  if (trouble != Trouble::kNone) last_trouble_ = trouble;
  const bool swapped_out = admitted_ && !record().standby;
  const bool droppable = trouble != Trouble::kNone && MateCannotPromote();
  if (!swapped_out && !droppable) {
    trouble_ = trouble;
    return;
  }
  if (trouble_ == Trouble::kNone) trouble_ = last_trouble_;
  if (admitted_) {
    context_.log.Write(Severity::kAlarm, "unprotected", fmt::format("Dropped the standby: {}.", Describe(trouble_)));
  }
  if (context_.watch.AwakeSince(admitted_at_) > kForgivenAfter) readmission_wait_ = 0s;
  if (trouble_ == Trouble::kSlow) LengthenReadmissionWait();
  Demote();
}

PrimaryRules::Trouble PrimaryRules::FindTrouble(const std::optional<FollowerProgress>& follower) const {
  if (!context_.mate.alive()) return Trouble::kSilent;
  const bool holds_side = record().holders.of(Other(context_.config.side)) == context_.mate.stance().machine;
  if (!holds_side || vacancy_.drops_holder()) return Trouble::kReplaced;
  if (context_.mate.HasOutlived(gating_ ? *gating_ : follower->incarnation)) return Trouble::kRestarted;
  if (context_.mate.deaf_for() >= context_.config.suspect_after) return Trouble::kDeaf;
  // The mate is alive, and a drop makes the next failure an outage, so a silent link is given a while. The allowance
  // counts towards that: peers that give up our address meanwhile would find the mate's dead too.
  const Duration grace = std::max<Duration>(context_.config.slow_standby - context_.mate.allowance(), 0s);
  if (!follower || context_.watch.AwakeSince(link_worked_at_) > grace) return Trouble::kNoLink;
  if (too_late_) return context_.mate.LogNetwork() ? Trouble::kSlow : Trouble::kNoLink;
  return Trouble::kNone;
}

const char* PrimaryRules::Describe(Trouble trouble) {
  switch (trouble) {
    case Trouble::kReplaced:
      return "the mate's side is going to another machine";
    case Trouble::kRestarted:
      return "the mate has restarted";
    case Trouble::kSilent:
      return "the mate is silent on every network";
    case Trouble::kDeaf:
      return "the mate hears this node on no network";
    case Trouble::kNoLink:
      return "the link is down";
    case Trouble::kSlow:
      return "the mate or the link is too slow for the log";
    case Trouble::kNone:
      break;
  }
  return "the mate was in doubt for a moment";
}

// The mate becomes a candidate again. The log is kept for it, unless it has lost the state that the log continues.
void PrimaryRules::Demote() {
  demoted_ = std::exchange(gating_, std::nullopt);
  demoted_as_slow_ = trouble_ == Trouble::kSlow;
  prompt_at_ = context_.watch.awake();
  if (trouble_ == Trouble::kRestarted) dismissed_ = demoted_;
  admitted_ = too_late_ = false;
  trouble_ = last_trouble_ = Trouble::kNone;
}

void PrimaryRules::LengthenReadmissionWait() {
  readmission_wait_ = Doubled(readmission_wait_);
  behind_at_ = context_.watch.awake();
}

// A bad disk that we can do without is struck from the record, as a bad standby is, and tried again later.
void PrimaryRules::WatchJournal(const std::optional<JournalProgress>& journal) {
  if (record().journal.id != journal_id_) {
    journal_id_ = record().journal.id;
    next_journal_id_ = context_.random.Next();
    if (journal_troubled_) {
      journal_rest_ = Doubled(journal_rest_);
      journal_rests_until_ = context_.watch.awake() + journal_rest_;
      context_.log.Write(
          Severity::kAlarm, "journal_given_up",
          fmt::format("The disk is full, failing or too slow. Going on without the journal for {:.0f} ms.",
                      Milliseconds(journal_rest_)));
    }
  }
  const bool current = journal && journal->durable.id == journal_id_;
  const bool bad = current && (journal->failed || journal->delay > context_.config.slow_journal);
  const Duration limit = context_.config.slow_journal;
  const bool drags =
      journal_drag_.Note(context_.watch.awake(), current && journal->delay > limit / kDraggingFraction, limit);
  journal_troubled_ = (bad && can_spare_journal()) || (drags && has_standby());
  const bool was_awaiting_disk = std::exchange(awaiting_disk_, bad && !journal_troubled_);
  if (awaiting_disk_ && !was_awaiting_disk) {
    context_.log.Write(
        Severity::kAlarm, "journal_awaited",
        "The disk is full, failing or too slow, and there is no standby. Traffic waits for one or the other.");
  }
}

std::optional<uint64_t> PrimaryRules::journal() const {
  const bool needed = context_.config.journal_always || (!context_.config.single && !has_standby());
  const bool resting = can_spare_journal() && context_.watch.awake() < journal_rests_until_;
  if (!needed || resting) return std::nullopt;
  return record().journal.id;
}

Record PrimaryRules::Desired(const Progress& progress) const {
  Record desired = record();
  desired.standby.reset();
  // Admission, steps two and three: once it holds all that was released before the gating began, swap it in.
  if (gating_ && trouble_ == Trouble::kNone && (admitted_ || progress.follower->holds_released)) {
    desired.standby = Member{Other(context_.config.side), *gating_};
  }
  if (switchover_ && desired.standby && !journal_troubled_) {
    return {.epoch = record().epoch.next(),
            .lineage = record().lineage,
            .primary = *desired.standby,
            .standby = record().primary,
            .journal = {next_journal_id_},
            .reason = Reason::kSwitchover,
            .former = record().former,
            .holders = record().holders};
  }
  // A journal is void from the swap that lets us stop writing it.
  const bool relieved = desired.standby && !admitted_ && !context_.config.journal_always;
  if (relieved || journal_troubled_) desired.journal = {next_journal_id_};
  vacancy_.Amend(desired);
  return desired;
}

void PrimaryRules::WriteRecord(const Progress& progress) {
  Record desired = Desired(progress);
  if (context_.arbiter.stray()) {
    if (MateStraysWithUs() && !cannot_restore()) context_.arbiter.Restore(desired);
    return;
  }
  // Even the same record again settles an admission that may be on its way.
  if (desired == record() && !mate_in_doubt() && !IsRenewalDue()) return;
  if (has_standby() && !desired.standby && !witnesses_.allow_acting()) return;
  // With the arbiter away, a swap that names the standby would only spoil the promise.
  if (desired.standby && context_.arbiter.lost()) return;
  if (progress.journal && progress.journal->durable.id == desired.journal.id) {
    desired.journal = progress.journal->durable;
  }
  context_.arbiter.Swap(desired);
}

// Any later record releases the standby from its promise. A lone primary's also tells the mate that it lives, and
// marks every shorter copy of the journal as old. And it answers a knock.
bool PrimaryRules::IsRenewalDue() const {
  if (context_.arbiter.lost()) return false;
  const bool renews_routinely = !has_standby() || journal();
  return promised() || record().knocked ||
         (renews_routinely && context_.arbiter.unchanged_for() >= context_.config.arbiter_poll);
}

std::optional<std::string> PrimaryRules::RequestSwitchover() {
  if (auto why = WhyUnprotected()) return why;
  switchover_ = true;
  switchover_asked_at_ = context_.watch.awake();
  return std::nullopt;
}

bool PrimaryRules::MateCannotPromote() const {
  return !context_.arbiter.MayNameStandby() && (!record().standby || promised());
}

bool PrimaryRules::MateStraysWithUs() const {
  return context_.mate.alive() && context_.mate.stance().arbiter_strayed &&
         context_.mate.stance().reading == context_.arbiter.reading();
}

// The lost store alone knew whether the standby took over, unless the standby is still there to ask.
bool PrimaryRules::cannot_restore() const {
  if (MateCannotPromote()) return false;
  return MateStraysWithUs() ? gating_ != context_.mate.stance().member.incarnation
                            : context_.mate.silence() >= context_.config.afresh_after;
}

bool PrimaryRules::stuck() const {
  return witnesses_.fail_us() || context_.watch.AwakeSince(unhindered_at_) >= context_.config.arbiter_timeout;
}

std::optional<std::string> PrimaryRules::WhyUnprotected() const {
  if (context_.config.single) return "this is a single gateway";
  if (!context_.mate.alive()) return Describe(Trouble::kSilent);
  if (!context_.mate.LogNetwork() || (has_standby() && !linked_)) return Describe(Trouble::kNoLink);
  if (context_.arbiter.stray()) return "the arbiter has lost the pair's record";
  if (context_.arbiter.lost()) return "the arbiter cannot be reached";
  if (!has_standby()) return "the mate is catching up";
  if (trouble_ != Trouble::kNone) return Describe(trouble_);
  if (context_.mate.stance().arbiter_lost || promised()) return "the standby cannot reach the arbiter";
  return std::nullopt;
}

}  // namespace hitless::pair
