#include "node/durability.h"

namespace hitless::node {
namespace {

// The messages that have piled up in a takeover go first. The WAL still gets all that they touch.
constexpr Duration kBeforeFirstSnapshot = 10ms;

// A standby that ends a stall must still do so soon, though its disk may be bad too.
constexpr Duration kLongestWaitForStandIn = 1500ms;

}  // namespace

void Durability::Begin(Standby::Legacy& legacy, std::optional<replication::Position> wal_after) {
  if (!mate_ && term_.standby) unsent_.emplace(log_, replication::Position{});
  // Before any input, so that the WAL hears as live facts all that the first output reveals.
  if (wal_after || rules().wal()) StartWal(term_.wal.id, wal_after.value_or(replication::Position{}));
  if (wal_after) wal_->OnRecovered();
  if (wal_ && legacy.unreplicated) wal_->RestateFirst(*std::move(legacy.unreplicated));
  if (wal_ && legacy.unsaved) wal_->RestateFirst(*std::move(legacy.unsaved));
  if (wal_ && term_.reason == pair::Reason::kTakeover)
    wal_->PauseSnapshot(context_.watch.awake() + kBeforeFirstSnapshot);
}

void Durability::EndTurn() {
  const bool whole = wal_ && wal_->state() == WalState::kComplete;
  if (mate_) mate_->OnSaved(wal_ ? wal_->Holds() : log_.latest(), whole, gap_ && mate_gates());
  if (mate_ && wal_ && wal_->has_all_revealed()) mate_->OnSynced(wal_->progress().durable, wal_->Holds(), mate_gates());
  if (mate_) mate_->EndTurn(mate_gates());
  if (wal_) wal_->EndTurn();
  // Not before the mate has everything: a segment that cannot be marked is removed.
  const bool may_spare_wal = mate_gates() ? mate_->follower().Holds() >= released_ : context_.config.pair.wal_optional;
  if (wal_ && may_spare_wal) wal_->RevokeIfItCannotMove();
}

void Durability::Describe(pair::Progress& progress) const {
  if (wal_) progress.wal = wal_->progress();
  progress.erasing_wal = erasing_wal();
  progress.erasure_moves_home = erasing_wal() && erasure_->home != context_.arbiter.record()->home();
}

// One that ignores disks erases it once it has caught up. But if our disk is bad, only the mate can end the stall.
bool Durability::MateShouldKeepItsWal() const {
  return context_.MateIgnoresDisks() && wal_ && wal_->state() == WalState::kFilling && !wal_->has_all_revealed() &&
         wal_->progress().delay <= context_.config.pair.slow_wal;
}

void Durability::MatchWalToRules() {
  const std::optional<uint64_t> wanted = rules().wal();
  if (wal_ && wal_->id() != wanted) StopWal(wanted.has_value());
  if (gap_) TendGap();
  const bool was_gated = std::exchange(gated_on_mate_, rules().gating_mate().has_value());
  if (wanted && !wal_) {
    // It must reach as far as the record says. A position is left out, so that it cannot seem to continue the
    // revoked one.
    StartWal(*wanted, erasure_ && erasure_->id == wanted ? erasure_->end.next() : replication::Position{});
    if (was_gated) wal_->RestateFirst(unreplicated());
  }
  if (gap_ && wal_ && !gated_on_mate_ && !context_.config.pair.wal_optional) RelyOnWal();
  if (!gated_on_mate_ || (mate_ && mate_->follower().has_snapshot())) unsent_.reset();
}

Unreplicated Durability::unreplicated() const {
  const Follower* const follower = unsent_ ? &*unsent_ : mate_ ? &mate_->follower() : nullptr;
  return follower ? Unreplicated::In(follower->feed()) : Unreplicated{};
}

// One that is only revoked counts: the record still names it, and an earlier copy lacks the mark.
bool Durability::HasWal() const { return wal_ || (erasure_ && is_named(erasure_->id)); }

void Durability::StartWal(uint64_t id, replication::Position after) {
  wal_.emplace(context_, log_, replication::WalName{id, term_.lineage, term_.epoch}, after);
}

// A swap that voids the WAL may land late, when that has become the only second copy. Its successor then replaces it.
void Durability::StopWal(bool has_successor) {
  if (rules().wal_given_up()) {
    GiveUpWal();
  } else if (!has_successor) {
    Wal::Erase(context_);
  }
  if (is_named(wal_->id())) {
    erasure_ = {.id = wal_->id(),
                .end = wal_->follower().feed().sealed(),
                .home = wal_->home(),
                .ticket = ++context_.wal_tickets};
    context_.environment.SyncWalRemovals(erasure_->ticket);
  }
  wal_.reset();
}

void Durability::GiveUpWal() {
  ++context_.counters.wal_give_ups;
  if (gap_ && gap_->has_segments) {
    wal_->RemoveUnlessWhole();
  } else {
    // This changes nothing, but the standby acknowledges it only when its disk has what ours lacks.
    const sctp::Store& store = log_.replica().associations;
    log_.Record(sctp::Founded{store.secret(), store.next_id()});
    gap_ = {log_.latest()};
    // A disk that is only late has not stopped the traffic, and peers with short timers would give up in this wait.
    const bool has_stopped_traffic = wal_->progress().failed || wal_->progress().delay >= kLongShut;
    if (has_stopped_traffic && mate_gates() && mate_->has_unsaved_snapshot())
      gap_->awaits_stand_in_until = context_.watch.awake() + kLongestWaitForStandIn;
  }
  context_.environment.RevokeWal(context_.first_segment, context_.next_segment);
}

// A standby that has just joined must first write all that it holds. That can take longer than it may keep back an
// acknowledgement, however sound its disk is, so it is we who wait.
bool Durability::AwaitsWholeStandIn() const {
  const bool mate_writes_one = context_.config.pair.wal_always && !context_.MateIgnoresDisks();
  return gap_ && mate_writes_one && !mate_has_it_on_disk_ && context_.watch.awake() < gap_->awaits_stand_in_until;
}

// Output relies on this try alone. So if it is given up, it must be kept, and the next standby be told, as at first.
// What the last WAL failed to write may still be in the gate, and no stand-in have had it.
void Durability::RelyOnWal() {
  if (released_ < gap_->standby_told_at) wal_->HoldNothingUntilWhole();
  gap_.reset();
}

// The segments may take the room that the next WAL needs.
void Durability::TendGap() {
  if (wal_) return;
  const bool is_over = !rules().wal() && !rules().wal_given_up();  // with memory alone
  const bool is_replaced = mate_gates() && mate_has_it_on_disk_ && mate_->follower().Holds() >= gap_->standby_told_at;
  const bool makes_room = is_replaced && context_.disk_room / 2 < mate_->follower().snapshot_size() + kMiB;
  if (!is_over && !makes_room) return;
  if (std::exchange(gap_->has_segments, false)) Wal::Erase(context_);
  if (is_over) gap_.reset();
}

void Durability::OnWalSynced(uint64_t ticket) {
  if (erasure_ && erasure_->ticket == ticket) erasure_->durable = true;
  if (wal_) wal_->OnSynced(ticket);
  if (wal_ && wal_->state() == WalState::kComplete) gap_.reset();
}

replication::LogIndex Durability::Committed() const {
  if (erasing_wal()) return {};
  replication::LogIndex committed = log_.latest();
  if (const auto& gating = rules().gating_mate()) {
    committed = mate_ && mate_->incarnation() == *gating ? mate_->Holds() : replication::LogIndex{};
    if (gap_ && committed < gap_->standby_told_at) return {};
    if (AwaitsWholeStandIn()) return {};
  }
  return wal_ ? std::min(committed, wal_->Holds()) : committed;
}

}  // namespace hitless::node
