#include "node/departure.h"

namespace hitless::node {
namespace {

// The successor needs us while it takes up its role: we relay for it, and it gates on us.
constexpr Duration kLingerAfterSwitchover = 200ms;
// In units of suspect_after, with some to spare.
constexpr int kLongestHandicap = pair::Witnesses::LongestHandicap() + 3;

}  // namespace

Departure::Step Departure::Next(const Belongings& belongings) {
  const AwakeTime awake = context_.watch.awake();
  if (const bool primary = membership_.role() == pair::Role::kPrimary; primary != primary_) {
    relieved_ = std::exchange(primary_, primary);
    since_ = progress_at_ = served_at_ = awake;
    ready_at_ = kNever;
    saves_through_.reset();
    last_input_.reset();
  }
  const Step step = primary_ ? AsPrimary(belongings) : AsFollower(belongings);
  if (step != Step::kWriteWal) last_input_.reset();
  const bool awaits_disk = step == Step::kWriteWal || (step == Step::kLeave && belongings.spool);
  if (std::exchange(saved_, belongings.saved) != saved_ || !(awaits_disk || belongings.spool)) progress_at_ = awake;
  if (!awaits_disk) return step;
  if (awake - progress_at_ >= kAlarmInterval) {
    progress_at_ = awake;
    return Step::kAlarm;
  }
  return step == Step::kLeave ? Step::kWait : step;
}

Departure::Step Departure::AsPrimary(const Belongings& belongings) {
  const pair::Config& config = context_.config;
  // Its next process would not keep a WAL up to date, so it must not resume one.
  if (config.single && !config.wal_always) return Step::kSpool;

  // Even a standby with a flaw would take over once we have gone, and less gently.
  const bool hands_over = !membership_.primary()->RequestSwitchover();
  // A swap that landed after we had gone could void the WAL. Its messages would be spooled, but its associations end.
  const bool swapping = context_.arbiter.unsettled() && !context_.arbiter.lost();
  const bool patient = context_.watch.AwakeSince(since_) < pair::kSwitchoverTimeout;
  if ((hands_over || MayYetHandOver()) && patient) return Step::kWait;
  if (belongings.copy) return Step::kWriteWal;
  return swapping && patient ? Step::kWait : SaveInput(belongings);
}

// The WAL has all that this node has revealed. But a successor may have acknowledged the repeats of what it has only
// taken in, so it must save that too, or learn that it has no successor.
Departure::Step Departure::SaveInput(const Belongings& belongings) {
  const bool may_be_deposed = membership_.primary()->gating_mate() || context_.arbiter.record()->standby;
  if (!may_be_deposed || belongings.whole_on_disk >= belongings.latest) return Step::kLeave;
  if (!last_input_) {
    last_input_ = {belongings.latest, context_.watch.now()};
    context_.arbiter.ReadSoon();
  }
  const auto [index, at] = *last_input_;
  const bool is_followed =
      context_.mate.HasAnsweredSince(at) && context_.mate.node_status().role == pair::Role::kStandby;
  const bool is_safe = belongings.whole_on_disk >= index || is_followed || context_.arbiter.HasConfirmedSince(at);
  return is_safe ? Step::kLeave : Step::kWriteWal;
}

Departure::Step Departure::AsFollower(const Belongings& belongings) {
  if (!belongings.copy) return Step::kLeave;
  const pair::Config& config = context_.config;
  const Duration waited = context_.watch.AwakeSince(since_);
  const Duration linger = relieved_ ? kLingerAfterSwitchover + config.suspect_after : 0s;
  if (waited < linger) return Step::kWait;

  // A mate that has just died still counts as alive for a while, so it must answer a heartbeat that is sent from now
  // on.
  ready_at_ = belongings.spool ? kNever : std::min(ready_at_, context_.watch.now());
  const Duration patience = linger + config.longest_silence() + kLongestHandicap * config.suspect_after +
                            pair::Witnesses::kFarthestPeers + pair::kSwitchoverTimeout;
  if (MateServesOurState() && context_.mate.since_round_trip() < patience) {
    served_at_ = context_.watch.awake();
    if (!context_.mate.node_status().has_whole_wal) {
      if (waited < kMateWalTimeout) return Step::kWait;
      if (!config.wal_optional) return SaveCopy(belongings);
    }
    return belongings.spool || context_.mate.HasAnsweredSince(ready_at_) ? Step::kLeave : Step::kWait;
  }
  return MayYetTakeOver() && context_.watch.AwakeSince(served_at_) < patience ? Step::kWait : SaveCopy(belongings);
}

// A WAL keeps the associations too, and the node's vote. What comes later is revealed only once some disk has it.
Departure::Step Departure::SaveCopy(const Belongings& belongings) {
  if (!belongings.in_wal) return Step::kSpool;
  if (!saves_through_) saves_through_ = belongings.latest;
  return belongings.in_wal >= saves_through_ ? Step::kLeave : Step::kWait;
}

bool Departure::MateServesOurState() const {
  const std::optional<pair::Record>& record = context_.arbiter.record();
  const pair::NodeStatus& mate = context_.mate.node_status();
  return record && record->lineage == membership_.lineage_held() && context_.mate.alive() &&
         mate.member == record->primary && mate.role == pair::Role::kPrimary && !MateMayNotKeepIt();
}

// Its disk has failed it, or it is stopping too and may yet find that it has.
bool Departure::MateMayNotKeepIt() const {
  const pair::NodeStatus& mate = context_.mate.node_status();
  return mate.stopping || (mate.fitness.lacks_disk && !mate.has_whole_wal);
}

// An election or a slow sync makes the arbiter fall silent for a moment. Nobody could take over if we left meanwhile.
bool Departure::MayYetHandOver() const {
  return membership_.primary()->gating_mate() && context_.arbiter.record()->standby && context_.mate.alive() &&
         !context_.mate.node_status().stopping && context_.arbiter.lost_for() < pair::kSwitchoverTimeout;
}

// As primary it can write a WAL, which keeps the associations too.
bool Departure::MayYetTakeOver() const {
  const bool mate_is_primary = context_.mate.alive() && context_.mate.node_status().role == pair::Role::kPrimary;
  return membership_.role() == pair::Role::kStandby && !membership_.in_failsafe_mode() && !context_.arbiter.lost() &&
         !(mate_is_primary && MateMayNotKeepIt());
}

}  // namespace hitless::node
