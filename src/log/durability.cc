#include "log/durability.h"

namespace hitless::log {
namespace {

using replication::LogIndex;

// The messages that have piled up in a takeover go first. The WAL still gets all that they touch.
constexpr Duration kBeforeFirstSnapshot = 10ms;

}  // namespace

// A new epoch reveals nothing until a disk that counts has its first index. So if it has revealed anything, that disk's
// log has a higher stamp than every log of an earlier epoch.
void Durability::Begin(std::optional<Unreplicated>& unreplicated) {
  if (!mate_ && term_.standby) unsent_.emplace(log(), replication::Position{});
  if (!mate_) local_.mates_disk().is_sound = false;
  // Before any input, so that the WAL hears as live facts all that the first output reveals.
  if (rules().wal() && !wal()) {
    StartWal();
    if (unreplicated) wal()->RestateFirst(*std::move(unreplicated));
  }
  if (wal() && term_.reason == pair::Reason::kTakeover)
    wal()->PauseSnapshot(context_.watch.awake() + kBeforeFirstSnapshot);
  log().RecordNoOp();
}

// With memory alone, what the log had before is in the standby's copy, or was never promised a second one.
void Durability::StartWal() {
  local_.StartWal();
  if (!context_.config.pair.wal_always) wal()->RelyOnFilling();
}

void Durability::OnMatesDisk(const link::OnDisk& report) {
  if (report.epoch != term_.epoch) return;
  MatesDisk& mates = local_.mates_disk();
  mates = {std::max(mates.holds, std::min(report.holds, log().latest())),
           report.is_sound,
           {report.wal_room, report.disk_size},
           report.whole_but_full};
}

void Durability::MatchWalToRules() {
  const bool was_gated = std::exchange(gated_on_mate_, rules().gating_mate().has_value());
  const auto needless = PermitRemoval(proof::MemoryInstead{rules().wal().has_value(), log().replica().whole});
  if (wal() && needless) local_.EraseWal(*needless);
  if (!wal() && rules().wal()) {
    StartWal();
    if (was_gated) wal()->RestateFirst(unreplicated());
  }
  if (!gated_on_mate_ || (mate_ && mate_->follower().has_snapshot())) unsent_.reset();
  context_.counters.wal_give_ups += !std::exchange(was_waived_, rules().wal_waived()) && was_waived_;
  if (!wal()) return;
  // A chain that is filling lacks what the log had when it began. It may count only if the mate's disk has that.
  if (!MateCanShare() && wal()->Continues(local_.mates_disk().holds)) wal()->RelyOnFilling();
}

Wal::Relief Durability::relief() const {
  return {.on_mates_disk = MateHasSoundDisk() ? std::optional(local_.mates_disk().holds) : std::nullopt,
          .is_awaited = !rules().wal_waived(),
          .mates_full_wal = IsMateNamed() ? local_.mates_disk().whole_but_full : LogStamp{}};
}

// A mate's disk that has far more room carries the log if ours fails. One like ours would fill at the same moment.
bool Durability::is_out_of_room() const {
  if (!wal() || !wal()->needs_all_room() || context_.config.pair.wal_optional) return false;
  return relief().is_needed() || local_.mates_disk().room.now / 2 <= context_.wal_room;
}

void Durability::TellMateOfDisk() {
  if (!mate_) return;
  mate_->OnOwnDisk(local_.Report());
}

Instant Durability::EndTurn() {
  const bool gathers = !log().PollHurried() && wal() && wal()->is_whole() && !wal()->follower().wants_turn() &&
                       !(mate_ && mate_->follower().wants_turn());
  const Instant seal_at = gathering_.SealAt(context_.watch.now(), gathers ? wal()->follower().unsealed() : 0);
  if (seal_at > context_.watch.now()) return std::min(seal_at, WeighDisks());
  TellMateOfDisk();
  if (mate_) mate_->EndTurn(mate_gates());
  const size_t turn_bytes = local_.EndTurn(relief(), is_sole());
  TrackUnsynced(turn_bytes);
  return WeighDisks();
}

void Durability::TrackUnsynced(size_t turn_bytes) {
  const LogIndex synced = wal() && !rules().wal_waived() ? OnFirstDisk() : log().latest();
  if (unsynced_.empty() || unsynced_.back().index < log().latest()) {
    unsynced_.push_back({log().latest(), turn_bytes, context_.watch.awake()});
    unsynced_bytes_ += turn_bytes;
  }
  for (; !unsynced_.empty() && unsynced_.front().index <= synced; unsynced_.pop_front())
    unsynced_bytes_ -= unsynced_.front().bytes;
}

Instant Durability::WeighDisks() {
  if (!wal()) return kNever;
  const LogIndex first = OnFirstDisk(), second = std::min(wal()->Holds(), OnMatesDisk());
  if (!MatesDiskWorksAndCounts() || !wal()->is_whole()) {
    leads_.clear();
    on_disks_ = first;
    return kNever;
  }
  const AwakeTime awake = context_.watch.awake();
  if (leads_.empty() || leads_.back().index < first) leads_.push_back({first, awake});
  while (!leads_.empty() && leads_.front().index <= second) leads_.pop_front();
  while (leads_.size() > 1 && leads_[1].since <= awake - kGrace) leads_.pop_front();  // One shows that it is late.
  const Duration left = leads_.empty() ? 0s : kGrace - (awake - leads_.front().since);
  on_disks_ = left > 0s ? std::max(std::min(on_disks_, first), second) : first;
  return left > 0s ? context_.watch.now() + left : kNever;
}

bool Durability::IsMateNamed() const {
  return mate_gates() && context_.membership.standby_waited_for() == mate_->incarnation();
}

bool Durability::MatesDiskCounts() const {
  const bool stands_alone = rules().wal_must_stand_alone() && wal() && wal()->keeps_up();
  return context_.config.pair.wal_always && IsMateNamed() && !stands_alone;
}

LogIndex Durability::OnMatesDisk() const {
  const LogIndex holds = local_.mates_disk().holds;
  return MatesDiskCounts() && holds > inherited_ ? holds : LogIndex{};
}

LogIndex Durability::Committed() const {
  LogIndex committed = log().latest();
  if (rules().gating_mate()) committed = mate_gates() ? mate_->Holds() : LogIndex{};
  if (!wal() || rules().wal_waived()) return committed;
  committed = std::min(committed, on_disks_);
  HITLESS_RULE(OutputWaitsForWhatNeitherFollowerHas,
               !wal()->follower().lacks_unreplicated() || wal()->Holds() < wal()->began_at());
  return committed;
}

bool Durability::HasAllRevealed() const { return wal() && wal()->whole_through() >= std::max(released_, inherited_); }

// Under a heavy load a follower's loop has time to write its first snapshot or to relay packets, but not for both.
bool Durability::IsMateSettlingIn() const {
  constexpr Duration kLongest = 1s;
  return context_.load.pace().heavy && context_.config.pair.wal_always && !local_.mates_disk().is_sound &&
         context_.watch.AwakeSince(mate_->lacked_snapshot_at()) < kLongest;
}

void Durability::Describe(pair::Progress& progress) const {
  if (progress.follower) progress.follower->is_settling_in = IsMateSettlingIn();
  if (!wal()) return;
  progress.wal = {
      .position = OnFirstDisk() > inherited_ ? OnFirstDisk().value : 0,
      .has_all_revealed = std::max(wal()->whole_through(), OnMatesDisk()) >= std::max(released_, inherited_),
      .failed = wal()->has_failed() && !MatesDiskWorksAndCounts(),
      .delay = unsynced_.empty() ? 0s : context_.watch.AwakeSince(unsynced_.front().ended_at),
      .is_sound = (wal()->is_whole() && wal()->keeps_up()) || MatesDiskWorksAndCounts()};
}

Unreplicated Durability::unreplicated() const {
  const Follower* const follower = unsent_ ? &*unsent_ : mate_ ? &mate_->follower() : nullptr;
  return follower ? follower->Unacknowledged() : Unreplicated{};
}

Unreplicated Durability::HandOver() {
  // If the successor dies, we may be the first to reveal these facts after all.
  local_.EndTurn({.is_awaited = false});
  Unreplicated left = unreplicated();
  unsent_.reset();
  return left;
}

}  // namespace hitless::log
