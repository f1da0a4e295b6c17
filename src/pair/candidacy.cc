#include "pair/candidacy.h"

#include "pair/backoff.h"

namespace hitless::pair {
namespace {

constexpr size_t kCandidateBacklogLimit = 64 * kMiB;
// Of the state, on top of that. The more there is, the more a new start throws away.
constexpr size_t kCandidateBacklogFraction = 16;
constexpr Duration kCandidateTimeout = 10s;  // without one acknowledgement; the transfer as a whole has no limit
constexpr Duration kLatenessBorneAtFirst = 1s;
constexpr Duration kRestAfterAbandoning = 500ms;
constexpr Duration kForgivenAfter = 60s;

}  // namespace

Candidacy::Candidacy(const Context& context, const TroubleWatch& troubles)
    : context_(context), troubles_(troubles), lateness_borne_(kLatenessBorneAtFirst) {}

// Admission, step one: once a follower has the snapshot and keeps up, gate output on it.
bool Candidacy::Step(const std::optional<FollowerProgress>& follower) {
  if (!follower || follower->delay <= context_.config.slow_standby) prompt_at_ = context_.watch.awake();
  if (!follower || Dismisses(follower->incarnation)) return false;
  if (IsHopeless(*follower)) {
    GiveUpOn(follower->incarnation);
    return false;
  }
  const bool keeps_up = follower->linked && follower->has_snapshot &&
                        follower->lateness() < context_.config.slow_standby / 2 &&
                        troubles_.Find(follower->incarnation, follower) == Trouble::kNone;
  if (!keeps_up) behind_at_ = context_.watch.awake();
  // Gating brings in the need for a lease, so the mate must be granting one.
  const Mate::Lease& lease = context_.mate.lease_held();
  const bool leased = lease.grantor == follower->incarnation && lease.until > context_.watch.now();
  const bool has_kept_up =
      keeps_up && context_.watch.AwakeSince(behind_at_) >= (demoted_as_slow_ ? readmission_wait_ : 0s);
  const bool record_has_room = !context_.arbiter.lost() && !context_.arbiter.record()->standby;
  // Just after a burst the delay is still short, but the backlog would soon cost a new standby its place.
  const bool has_backlog = follower->overfull || follower->delay >= context_.config.slow_standby / 2;
  return has_kept_up && !has_backlog && leased && record_has_room;
}

// A backlog drains only at the link's spare rate, and mostly tells of messages that have long since been consumed. Once
// it is larger than a new snapshot, starting again is the shorter way. But a new connection is slow at first, and may
// only need more time. Each attempt gets twice as much, so that one ends on any link that has room.
bool Candidacy::IsHopeless(const FollowerProgress& candidate) const {
  const bool outrun =
      context_.watch.AwakeSince(prompt_at_) > lateness_borne_ && candidate.backlog > 2 * candidate.snapshot_size;
  const size_t limit = kCandidateBacklogLimit + candidate.snapshot_size / kCandidateBacklogFraction;
  return outrun || candidate.backlog > limit || candidate.delay > kCandidateTimeout;
}

void Candidacy::GiveUpOn(Incarnation candidate) {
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

void Candidacy::OnAdmitted() {
  admitted_at_ = context_.watch.awake();
  lateness_borne_ = kLatenessBorneAtFirst;
}

// The log is kept for it, unless it has lost the state that the log continues.
void Candidacy::OnDemoted(Incarnation standby, Trouble why) {
  if (context_.watch.AwakeSince(admitted_at_) > kForgivenAfter) readmission_wait_ = 0s;
  demoted_ = standby;
  demoted_as_slow_ = why == Trouble::kSlow || why == Trouble::kStutters;
  prompt_at_ = context_.watch.awake();
  if (why == Trouble::kRestarted) dismissed_ = standby;
  if (!demoted_as_slow_) return;
  readmission_wait_ = Doubled(readmission_wait_);
  behind_at_ = context_.watch.awake();
}

}  // namespace hitless::pair
