#include "pair/primary_rules.h"

#include <fmt/core.h>

namespace hitless::pair {
namespace {

constexpr size_t kCandidateBacklogLimit = 64 * kMiB;
constexpr Duration kCandidatePatience = 10s;  // without one acknowledgement; the transfer as a whole has no limit
constexpr Duration kSwitchoverPatience = 2s;
constexpr Duration kForgivenAfter = 60s;

Duration Doubled(Duration pause) { return std::clamp<Duration>(2 * pause, 500ms, 30s); }

}  // namespace

PrimaryRules::PrimaryRules(const Config& config, const Watch& watch, const Mate& mate, Arbiter& arbiter, Random& random,
                           EventLog& log)
    : config_(config),
      watch_(watch),
      mate_(mate),
      arbiter_(arbiter),
      random_(random),
      log_(log),
      behind_at_(watch.awake()),
      admitted_at_(watch.awake()),
      journal_id_(record().journal.id),
      next_journal_id_(random.Next()),
      unhindered_at_(watch.awake()) {
  if (record().standby) gating_ = record().standby->incarnation;
  admitted_ = gating_.has_value();
}

void PrimaryRules::Step(const Progress& progress) {
  if (promised()) promised_on_ = record().sequence;
  linked_ = progress.linked;
  if (mate_.LogNetwork()) link_worked_at_ = watch_.awake();
  if (!gating_) WatchCandidate(progress.follower);
  if (gating_) WatchGatingMate(progress.follower);
  WatchJournal(progress.journal);
  if (!mate_in_doubt() && !journal_troubled_) unhindered_at_ = watch_.awake();
  if (!has_standby() || watch_.AwakeSince(switchover_asked_at_) > kSwitchoverPatience) switchover_.reset();
  if (!config_.single) WriteRecord(progress);
}

// Admission, step one: once a follower has the snapshot and keeps up, gate output on it.
void PrimaryRules::WatchCandidate(const std::optional<FollowerProgress>& follower) {
  if (!follower || Dismisses(follower->incarnation)) return;
  if (follower->backlog > kCandidateBacklogLimit || follower->delay > kCandidatePatience) {
    log_.Write(Severity::kWarning, "catch_up_abandoned", "The mate does not keep up with the log. Check the link.");
    Dismiss(follower->incarnation);
    LengthenProbation();
    closed_until_ = watch_.awake() + probation_;
    return;
  }
  const bool keeps_up = follower->linked && follower->has_snapshot && follower->delay < config_.slow_standby / 2 &&
                        FindTrouble(follower) == Trouble::kNone;
  if (!keeps_up) behind_at_ = watch_.awake();
  // Gating brings in the need for a lease, so the mate must be granting one.
  const Mate::Lease& lease = mate_.lease_held();
  const bool leased = lease.grantor == follower->incarnation && lease.until > watch_.now();
  const bool has_served_probation = keeps_up && watch_.AwakeSince(behind_at_) >= probation_;
  const bool record_has_room = !arbiter_.lost() && !record().standby;
  if (has_served_probation && leased && record_has_room) gating_ = follower->incarnation;
}

// Trouble makes Desired() leave the mate out. Gating ends only once the mate is sure never to promote.
void PrimaryRules::WatchGatingMate(const std::optional<FollowerProgress>& follower) {
  const Trouble trouble = FindTrouble(follower);
  if (record().standby && !admitted_) {
    admitted_ = true;
    admitted_at_ = watch_.awake();
    log_.Write(Severity::kInfo, "protected", "The standby is in sync: the pair is protected.");
  }

  const bool swapped_out = admitted_ && !record().standby;
  const bool droppable = trouble != Trouble::kNone && MateCannotPromote();
  if (!swapped_out && !droppable) {
    trouble_ = trouble;
    return;
  }
  if (trouble_ == Trouble::kNone) trouble_ = trouble;
  if (admitted_) {
    log_.Write(Severity::kAlarm, "unprotected", fmt::format("Dropped the standby: {}.", Describe(trouble_)));
  }
  if (watch_.AwakeSince(admitted_at_) > kForgivenAfter) probation_ = 0s;
  if (trouble_ == Trouble::kSlow) LengthenProbation();
  Dismiss(*gating_);
}

PrimaryRules::Trouble PrimaryRules::FindTrouble(const std::optional<FollowerProgress>& follower) const {
  if (!mate_.alive()) return Trouble::kSilent;
  if (mate_.HasOutlived(gating_ ? *gating_ : follower->incarnation)) return Trouble::kRestarted;
  // The mate is alive, so the link gets the patience that a slow one does: a drop costs a whole catch-up.
  if (!follower || watch_.AwakeSince(link_worked_at_) > config_.slow_standby) return Trouble::kNoLink;
  if (follower->delay > config_.slow_standby) return mate_.LogNetwork() ? Trouble::kSlow : Trouble::kNoLink;
  return Trouble::kNone;
}

const char* PrimaryRules::Describe(Trouble trouble) {
  switch (trouble) {
    case Trouble::kRestarted:
      return "the mate has restarted";
    case Trouble::kSilent:
      return "the mate is silent on every network";
    case Trouble::kNoLink:
      return "the link is down";
    case Trouble::kSlow:
      return "the mate is too slow to acknowledge the log";
    case Trouble::kNone:
      break;
  }
  return "the mate was in doubt for a moment";
}

void PrimaryRules::Dismiss(Incarnation follower) {
  dismissed_ = follower;
  gating_.reset();
  admitted_ = false;
  trouble_ = Trouble::kNone;
}

void PrimaryRules::LengthenProbation() {
  probation_ = Doubled(probation_);
  behind_at_ = watch_.awake();
}

// A bad disk that we can do without is struck from the record, as a bad standby is, and tried again later.
void PrimaryRules::WatchJournal(const std::optional<JournalProgress>& journal) {
  if (record().journal.id != journal_id_) {
    journal_id_ = record().journal.id;
    next_journal_id_ = random_.Next();
    if (journal_troubled_) {
      journal_rest_ = Doubled(journal_rest_);
      journal_rests_until_ = watch_.awake() + journal_rest_;
      log_.Write(Severity::kAlarm, "journal_given_up",
                 fmt::format("The disk is full, failing or too slow. Going on without the journal for {:.0f} ms.",
                             Milliseconds(journal_rest_)));
    }
  }
  const bool bad =
      journal && journal->durable.id == journal_id_ && (journal->failed || journal->delay > config_.slow_journal);
  journal_troubled_ = bad && can_spare_journal();
  const bool was_awaiting_disk = std::exchange(awaiting_disk_, bad && !journal_troubled_);
  if (awaiting_disk_ && !was_awaiting_disk) {
    log_.Write(Severity::kAlarm, "journal_awaited",
               "The disk is full, failing or too slow, and there is no standby. Traffic waits for one or the other.");
  }
}

std::optional<uint64_t> PrimaryRules::journal() const {
  const bool needed = config_.journal_always || (!config_.single && !has_standby());
  const bool resting = can_spare_journal() && watch_.awake() < journal_rests_until_;
  if (!needed || resting) return std::nullopt;
  return record().journal.id;
}

Record PrimaryRules::Desired(const Progress& progress) const {
  Record desired = record();
  desired.standby.reset();
  // Admission, steps two and three: once it holds all that was released before the gating began, swap it in.
  if (gating_ && trouble_ == Trouble::kNone && (admitted_ || progress.follower->holds_released)) {
    desired.standby = Member{Other(config_.side), *gating_};
  }
  if (switchover_ && desired.standby && !journal_troubled_) {
    return {.epoch = record().epoch.next(),
            .lineage = record().lineage,
            .primary = *desired.standby,
            .standby = record().primary,
            .journal = {next_journal_id_},
            .reason = *switchover_};
  }
  // A journal is void from the swap that lets us stop writing it.
  const bool relieved = desired.standby && !admitted_ && !config_.journal_always;
  if (relieved || journal_troubled_) desired.journal = {next_journal_id_};
  return desired;
}

void PrimaryRules::WriteRecord(const Progress& progress) {
  Record desired = Desired(progress);
  if (arbiter_.stray()) {
    if (MateStraysWithUs() && !cannot_restore()) arbiter_.Restore(desired);
    return;
  }
  // Even the same record again settles an admission that may be on its way.
  if (desired == record() && !mate_in_doubt() && !IsRenewalDue()) return;
  // With the arbiter away, a swap that names the standby would only spoil the promise.
  if (desired.standby && arbiter_.lost()) return;
  if (progress.journal && progress.journal->durable.id == desired.journal.id) {
    desired.journal = progress.journal->durable;
  }
  arbiter_.Swap(desired);
}

// Any later record releases the standby from its promise. A lone primary's also tells the mate that it lives, and
// marks every shorter copy of the journal as old.
bool PrimaryRules::IsRenewalDue() const {
  if (arbiter_.lost()) return false;
  const bool renews_routinely = !has_standby() || journal();
  return promised() || (renews_routinely && arbiter_.unchanged_for() >= config_.arbiter_poll);
}

std::optional<std::string> PrimaryRules::RequestSwitchover(Reason reason) {
  if (auto why = WhyUnprotected()) return why;
  switchover_ = reason;
  switchover_asked_at_ = watch_.awake();
  return std::nullopt;
}

bool PrimaryRules::MateCannotPromote() const { return !arbiter_.MayNameStandby() && (!record().standby || promised()); }

bool PrimaryRules::MateStraysWithUs() const {
  return mate_.alive() && mate_.stance().arbiter_strayed && mate_.stance().reading == arbiter_.reading();
}

// The lost store alone knew whether the standby took over, unless the standby is still there to ask.
bool PrimaryRules::cannot_restore() const {
  if (MateCannotPromote()) return false;
  return MateStraysWithUs() ? gating_ != mate_.stance().member.incarnation : mate_.silence() >= config_.afresh_after;
}

bool PrimaryRules::stuck() const { return watch_.AwakeSince(unhindered_at_) >= config_.arbiter_timeout; }

std::optional<std::string> PrimaryRules::WhyUnprotected() const {
  if (config_.single) return "this is a single gateway";
  if (!mate_.alive()) return Describe(Trouble::kSilent);
  if (!mate_.LogNetwork() || (has_standby() && !linked_)) return Describe(Trouble::kNoLink);
  if (arbiter_.stray()) return "the arbiter has lost the pair's record";
  if (arbiter_.lost()) return "the arbiter cannot be reached";
  if (mate_.stance().role == Role::kRetired) return "the mate is handing applications what it had left";
  if (!has_standby()) return "the mate is catching up";
  if (trouble_ != Trouble::kNone) return Describe(trouble_);
  if (mate_.stance().arbiter_lost || promised()) return "the standby cannot reach the arbiter";
  return std::nullopt;
}

}  // namespace hitless::pair
