#include "sidecar/commits.h"

#include <fmt/format.h>

#include "base/assert.h"
#include "sidecar/context.h"

namespace hitless::exec {
namespace {

using Kind = Cadence::Commit;

// What nobody waits for goes with the next commit. It gets one of its own after the first time, or if that would put
// reads in doubt after the second.
constexpr Duration kDuesWait = 5ms, kDuesWaitForRest = 1s;
// When one of its processes dies, the others have this long to follow. Then it is not the death of the program.
constexpr Duration kDeathSpreadsWithin = 50ms;
constexpr Duration kHungAfter = 1s;
constexpr Duration kRetryAfter = 1ms;
constexpr Duration kStalledAfter = 20ms;

void ListUndone(const Association& association, size_t reads, std::span<const Write> writes, size_t& lines_left) {
  constexpr size_t kBytesShown = 16;
  if ((reads == 0 && writes.empty()) || lines_left == 0) return;
  --lines_left;
  std::string list;
  for (const Write& write : writes) {
    const ByteView head = ByteView(write.payload).first(std::min(write.payload.size(), kBytesShown));
    list += fmt::format("; stream {}, {} bytes, {:02x}", write.info.sinfo_stream, write.payload.size(),
                        fmt::join(head, ""));
  }
  Log("Undone for {}: {} reads, {} writes{}.", association.Describe(), reads, writes.size(), list);
}

}  // namespace

Commits::Commits(Context& context)
    : context_(context),
      cadence_(context.settings.contract.needs_frequent_rests()),
      collected_(context.commons.steps),
      committed_(collected_),
      safe_(collected_),
      exposed_(safe_) {
  context.commons.safe_steps = safe_;
  context.commons.fences_sends = context.settings.fence_every_send;
}

Commits::Mark Commits::Await(Urgency urgency) {
  is_effect_due_ |= urgency == Urgency::kEffect;
  if (urgency == Urgency::kEffect) {
    const bool has_open_sends = HasOpenSends();
    const bool has_answered = std::exchange(written_at_effect_, written_) != written_;
    const bool waits_for_reads_alone = has_had_effect_ && !has_answered && sees_effects_ && !has_open_sends;
    const Mark mark = Hurry();
    if (waits_for_reads_alone && context_.succession.Is<Serving>()) context_.inflow.MarkUnread();
    return mark;
  }
  const Mark mark = context_.commons.steps;
  if (mark > committed_) output_since_ = std::min(output_since_, context_.now);
  return mark;
}

// It takes a step of its own, since an effect exposes open requests even if the program has done nothing else.
Commits::Mark Commits::Hurry() {
  deadline_ = context_.now;
  awaited_since_ = std::min(awaited_since_, context_.now);
  OnStir();
  waits_.push_back(awaited_ = ++context_.commons.steps);
  cadence_.OnWait(waits_.size());
  return awaited_;
}

Commits::Mark Commits::Hasten() {
  deadline_ = context_.now;
  return ++context_.commons.steps;
}

Commits::Fate Commits::FateOf(Mark mark) const {
  if (mark > void_.first && mark <= void_.second) return Fate::kVoid;
  return mark <= safe_ ? Fate::kSafe : Fate::kOpen;
}

bool Commits::HasOpenSends() {
  context_.outflow.CollectWrites();
  return FateOf(written_) != Fate::kSafe;
}

void Commits::OnFence(Caller caller) { senders_.emplace_back(Hurry(), std::move(caller)); }

void Commits::OnFence(WriteOutbox::Cell& cell) { senders_.emplace_back(Hurry(), &cell); }

void Commits::Release(Sender& sender, bool is_safe) {
  if (Caller* const caller = std::get_if<Caller>(&sender)) return caller->Finish(is_safe ? 0 : ECONNRESET);
  std::get<WriteOutbox::Cell*>(sender)->GiveReceipt(is_safe);
}

void Commits::AssumeUnseenEffects() {
  sees_effects_ = false;
  context_.commons.fences_sends = true;
  context_.clearance.Begin();
}

void Commits::OnStir() {
  last_stir_ = context_.now;
  cadence_.OnStir(context_.now);
}

void Commits::OnRead(const Association& association, bool is_message) {
  last_stir_ = context_.now;
  cadence_.OnRead(context_.now);
  if (!is_message) return;
  last_read_ = context_.now;
  has_uncommitted_reads_ |= !association.forgotten && !association.lost;
  if (association.forgotten && !association.lost) Void();  // It is a successor's.
}

void Commits::OnWritten() { written_ = std::max<Mark>(context_.commons.steps, committed_ + 1); }

// Its parent learns that it has exited, and so that its sends have returned.
void Commits::OnExit(bool has_finished) { exit_ = std::max(exit_, has_finished ? Exit::kFinished : Exit::kUnfinished); }

void Commits::OnProcessDied() {
  died_at_ = std::min(died_at_, context_.now);
  OnStir();
}

// No message is to blame, unless one may have made it hang.
void Commits::OnKilledByAnother() {
  context_.inflow.CollectReads();
  may_have_died_of_read_ = last_read_ < context_.now - kHungAfter;
}

bool Commits::is_pair_stalled() const { return awaited_since_ < context_.now - kStalledAfter; }

bool Commits::has_news() const {
  return cadence_.is_clear() && context_.can_commit() && context_.uplink->has_output() && context_.now >= retry_at_;
}

// The writes before the reads: whatever the program had read when it wrote is then in the same commit.
void Commits::Collect() {
  collected_ = context_.commons.steps;
  context_.outflow.CollectWrites();
  // So only a message of which it had had a part by now can have led to those writes, and yet not be among the reads.
  for (Socket* const socket : context_.sockets.unread) socket->begun_before_writes = socket->slot.last_begun;
  context_.inflow.CollectReads();
  context_.receipts.open().Match();
}

bool Commits::HasAllWrites() const {
  const auto has_writes = [](const auto& entry) { return !entry.second->dues.writes.empty(); };
  return std::ranges::none_of(context_.associations.connecting, has_writes);
}

// A program that keeps messages for a full socket sleeps like one at rest. Nothing shows that it has dropped them.
bool Commits::MayRest() const {
  const auto holds_work = [](const auto& entry) {
    return entry.second->for_work || !entry.second->dues.writes.empty();
  };
  return context_.sockets.backed_up.empty() && !(context_.uplink && context_.uplink->has_writes_left_out()) &&
         std::ranges::none_of(context_.associations.connecting, holds_work);
}

Instant Commits::Turn() {
  const Instant now = context_.now;
  Collect();
  const bool awaits_pair = awaited_ > safe_;
  if (context_.clearance.Ask()) Collect();
  Instant due = kNever;
  if (died_at_ != kNever) {
    due = died_at_ + kDeathSpreadsWithin;
    if (now >= due || cadence_.is_clear() || now >= deadline_) SetFreshReadsAside();
  }
  if (now < retry_at_) {
    due = retry_at_;
  } else if (died_at_ == kNever) {
    const bool has_dues = context_.can_commit() && context_.uplink->has_dues();
    dues_since_ = has_dues ? std::min(dues_since_, now) : kNever;
    const bool is_over = context_.succession.Is<Settling>();
    const Duration wait = is_over ? 0s : cadence_.is_clear() ? kDuesWait : kDuesWaitForRest;
    Instant deadline = has_dues ? std::min(deadline_, dues_since_ + wait) : deadline_;
    if (output_since_ != kNever)
      deadline = std::min(deadline, output_since_ + (cadence_.is_clear() ? 0s : cadence_.PatienceWithRunners()));
    const Cadence::Pending pending{.has_output = context_.can_commit() && context_.uplink->has_output(),
                                   .has_unread = !context_.sockets.unread.empty(),
                                   .may_rest = !is_over && MayRest(),
                                   .awaits_pair = awaits_pair,
                                   .is_pair_stalled = is_pair_stalled(),
                                   .deadline = deadline};
    const Cadence::Decision decision = cadence_.Decide(now, pending, context_.threads);
    due = decision.commit == Kind::kNone ? decision.due : now;
    if (decision.commit == Kind::kClean && !cadence_.is_clear() && context_.commons.steps != collected_) {
      cadence_.OnStir(now);
    } else if (decision.commit != Kind::kNone) {
      Commit(is_over ? Kind::kDoubtful : decision.commit);
    }
  }
  PollSafety();
  if (context_.clearance.Collect()) due = now;
  // The thread that has waited is not at rest, though it may not have been woken yet.
  if (awaits_pair && awaited_ <= safe_) OnStir();
  return awaits_pair && awaited_ <= safe_ ? now : due;
}

void Commits::CommitNow() {
  Collect();
  Commit(Kind::kDoubtful);
}

// Marks what a successor would otherwise be given again. Returns whether nothing of the kind is left.
bool Commits::Expose(bool has_effect) {
  OpenReads& open = context_.receipts.open();
  bool is_all = true;
  for (const Socket* const socket : context_.sockets.unread) {
    const Record* const begun = socket->pipe.begun();
    if (!begun || begun->association->forgotten) continue;
    const bool may_have_output = context_.uplink->has_output() && begun->header.serial == socket->begun_before_writes;
    if (!has_effect && !may_have_output) {
      is_all = false;
    } else if (begun->sequence == 0) {
      open.Expose(open.FindUnread(begun->name));
    } else if (begun->association->reads.OnBegun(begun->sequence)) {
      context_.uplink->Note(*begun->association);
    }
  }
  return ExposeRequests(has_effect) && is_all;
}

bool Commits::ExposeRequests(bool has_effect) {
  if (has_effect) context_.receipts.open().OnEffect();
  return !HasRepeatable();
}

bool Commits::HasRepeatable() const { return context_.receipts.open().has_repeatable(); }

void Commits::Commit(Kind kind) {
  const bool has_rested = kind == Kind::kClean && !cadence_.is_clear();
  has_had_effect_ |= is_effect_due_ && !cadence_.is_clear();
  bool is_exposed = true, has_moved_on = false;
  if (context_.can_commit()) {
    if (!context_.succession.is_over()) is_exposed = Expose(is_effect_due_ || !sees_effects_);
    if (parted_ == Parted::kLivesOn) is_exposed = ExposeRequests(is_effect_due_ || !sees_effects_);
  }
  context_.receipts.BeforeCommit(has_rested);
  context_.aside.Save();  // before those messages are consumed
  context_.retainer.Save();
  if (context_.can_commit()) {
    // The program need not wait while the commit is made. What it does meanwhile is collected only afterwards.
    if (has_rested && context_.succession.Is<Serving>()) {
      cadence_.OnCommitted(kind);
      context_.inflow.Feed();
      has_moved_on = true;
    }
    if (is_awaited()) context_.uplink->client().Hurry();
    if (HasRepeatable()) context_.uplink->checkpoint().clock = context_.clocks.latest();
    const Uplink::Outcome outcome = context_.uplink->Commit({kind == Kind::kClean, collected_, HasAllWrites()});
    if (has_moved_on && outcome != Uplink::Outcome::kAsAsked) cadence_.OnRead(context_.now);  // They need another rest.
    if (outcome == Uplink::Outcome::kTableFull) context_.receipts.MakeRoom();
    if (outcome == Uplink::Outcome::kJammed || outcome == Uplink::Outcome::kTableFull) {
      is_jammed_ = true;
      retry_at_ = context_.now + kRetryAfter;
      return cadence_.OnStir(context_.now);
    }
    if (outcome == Uplink::Outcome::kDoubtful) kind = Kind::kDoubtful;
    context_.counters.clean_commits += has_rested && kind == Kind::kClean ? 1 : 0;
    context_.counters.doubtful_commits += has_uncommitted_reads_ && kind == Kind::kDoubtful ? 1 : 0;
  } else {
    context_.receipts.open().Settle(collected_, kind == Kind::kClean);
  }
  context_.receipts.open().OnStepCommitted();
  committed_ = collected_;
  if (is_exposed) exposed_ = collected_;
  deadline_ = awaited_ > committed_ ? context_.now : kNever;
  dues_since_ = output_since_ = kNever;
  is_jammed_ = is_effect_due_ = has_uncommitted_reads_ = false;
  if (!has_moved_on) cadence_.OnCommitted(kind);
  if (kind == Kind::kClean) {
    if (has_rested) exit_ = Exit::kNone;
    has_had_effect_ = false;
  }
  if (context_.can_commit()) context_.uplink->PlaceOrders();
}

void Commits::PollSafety() {
  const Mark before = safe_;
  safe_ = std::max(safe_, context_.can_commit() ? context_.uplink->PollAccepted() : committed_);
  if (lets_effects_pass_ && exposed_ >= safe_) context_.commons.safe_steps = safe_;
  if (safe_ != before) awaited_since_ = awaited_ > safe_ ? context_.now : kNever;
  while (!waits_.empty() && waits_.front() <= safe_) waits_.pop_front();
  for (; !senders_.empty() && FateOf(senders_.front().first) != Fate::kOpen; senders_.pop_front()) {
    Release(senders_.front().second, FateOf(senders_.front().first) == Fate::kSafe);
  }
}

void Commits::SetFreshReadsAside() {
  died_at_ = kNever;
  if (!context_.can_commit() || context_.succession.is_over()) return;
  context_.receipts.OnProcessDied();
  context_.retainer.KeepAll();
}

void Commits::SetUnfinishedAside(Association& association) {
  if (context_.can_commit() && !association.forgotten && !association.lost) context_.receipts.OnReaderDied(association);
}

// A program may have acted on a part of a message, or on a peek, and may have died of that.
void Commits::TakeBegunAsRead() {
  for (Socket* const socket : context_.sockets.unread) {
    const Record* const begun = socket->pipe.begun();
    if (!begun || begun->header.serial <= socket->slot.last_read) continue;
    socket->slot.last_read = begun->header.serial;
    --context_.counters.messages_read;  // which counts only whole ones
  }
  context_.inflow.CollectReads();
}

// For a collector that has died with messages marked that it had not read. Returns whether a last commit must say so.
bool Commits::TakeBackOffers() {
  bool has_any = false;
  for (const auto& [id, each] : context_.associations.all) {
    if (!each->reads.TakeBackOffer()) continue;
    has_any = true;
    context_.uplink->Note(*each);
  }
  return has_any;
}

// To undo the last step would put such a read in doubt, though it is finished.
bool Commits::HasReceiptOfEarlierRead() const {
  return std::ranges::any_of(context_.receipts.open().all(), [](const auto& entry) {
    const OpenReads::Read& read = entry.second;
    return read.has_receipt && !read.may_repeat && read.place == OpenReads::Read::Place::kTable;
  });
}

// A program that lives on may yet have an effect, so only a dead one's reads can be undone.
void Commits::Conclude(Parted parted) {
  const bool has_ended = parted != Parted::kLivesOn;
  HITLESS_ASSERT(context_.commons.muted);
  parted_ = parted;
  Collect();
  const bool has_failed = has_ended && exit_ != Exit::kFinished;
  if (has_failed) TakeBegunAsRead();
  const bool has_left_in_order = has_ended && exit_ == Exit::kFinished && !context_.threads.has_members() &&
                                 died_at_ == kNever && !context_.uplink->has_writes_left_out();
  died_at_ = kNever;
  if (!context_.can_commit()) return;
  const bool is_last_read_to_blame = may_have_died_of_read_ && context_.receipts.IsLastReadToBlame();
  const bool undoes = has_ended && exit_ == Exit::kNone && sees_effects_ && !context_.settings.close_on_exit &&
                      !TakeBackOffers() && !HasReceiptOfEarlierRead();
  if (undoes && has_uncommitted_reads_) {
    Undo(is_last_read_to_blame);
    void_ = {committed_, parted == Parted::kDied ? UINT64_MAX : context_.commons.steps++};
  } else if (has_left_in_order) {
    context_.receipts.OnOrderlyExit();
  }
  context_.clearance.TakeBack();
  if (!undoes) Expose(/*has_effect=*/!sees_effects_);
  if (!has_failed || !may_have_died_of_read_) return;
  // Two programs have then ended over that request. The first has left it in doubt, and the peer will ask again.
  for (const auto& [id, association] : context_.associations.all) {
    if (!association->is_last_read_replayed || !association->dues.writes.empty()) continue;
    association->dues.transcript_changed |= association->transcript.ForgetOpenRequestsOfPeer();
    context_.uplink->Note(*association);
  }
  context_.receipts.OnDeath(is_last_read_to_blame);
}

void Commits::Undo(bool is_last_read_to_blame) {
  constexpr size_t kMostLines = 4096;
  size_t lines_left = kMostLines;
  const Counters before = context_.counters;
  const auto undo = [&](Association& association) {
    Dues& dues = association.dues;
    const auto first = std::ranges::find_if(dues.writes, [&](const Write& write) { return write.step > committed_; });
    const std::vector<Write> writes(std::make_move_iterator(first), std::make_move_iterator(dues.writes.end()));
    dues.writes.erase(first, dues.writes.end());
    for (const Write& write : writes) dues.charge -= write.charge();
    if (dues.writes.empty()) dues.ending = association.down ? Ending::kNone : association.transcript.parting().ending;
    const size_t reads = association.reads.CountUndone();
    context_.counters.reads_undone += reads;
    context_.counters.writes_undone += writes.size();
    ListUndone(association, reads, writes, lines_left);
    if (association.up.association == 0) return;

    const Reads& old = association.reads;
    ReadMark mark = may_have_died_of_read_ ? old.MarkAfterDeath(is_last_read_to_blame) : old.committed_mark();
    dues.transcript_changed = reads != 0 || mark != old.committed_mark();
    association.reads = Reads(std::move(mark));
    association.transcript = Transcript::Restore(association.up.checkpoint);
    association.transcript.read_mark() = {};
    association.unread = Association::Unread::kLeft;
    // Its checkpoint reaches a successor only if its Up is consumed. But one that the program has connected must not
    // begin without the first writes.
    if (association.up_sequence != 0 && association.up.context == 0)
      association.reads.OnPassed(association.up_sequence);
    context_.uplink->Note(association);
  };
  for (const AssociationRef& association : context_.associations.OldestFirst()) undo(*association);
  for (const auto& [context, attempt] : context_.associations.connecting) {
    undo(*attempt);
    attempt->for_work = false;
  }
  context_.uplink->DropOrders();
  context_.receipts.open().Undo(committed_);
  Log("The program's last {} reads and {} writes are undone. Its successor makes those reads again.",
      context_.counters.reads_undone - before.reads_undone, context_.counters.writes_undone - before.writes_undone);
  has_uncommitted_reads_ = false;
}

void Commits::Void() {
  if (void_.second != UINT64_MAX) void_ = {safe_, UINT64_MAX};
  LetNoEffectPass();
}

void Commits::LetNoEffectPass() {
  if (std::exchange(lets_effects_pass_, false)) ++context_.commons.steps;
}

bool Commits::must_end_program() const { return void_.second == UINT64_MAX && !context_.succession.is_over(); }

void Commits::WriteOff(bool is_undone) {
  if (!context_.uplink) return;
  Collect();
  PollSafety();
  const bool is_open = has_uncommitted_reads_ || context_.uplink->has_output() || committed_ > safe_;
  const bool holds_reads = parted_.value_or(Parted::kLivesOn) == Parted::kLivesOn && context_.receipts.HoldsAny();
  // Those may be fed back to its twin. A program that is told to stop may still store them, and is soon ended.
  const bool may_hold_doubts = !context_.succession.is_leaving() && context_.receipts.has_left_reads_in_doubt();
  if (is_undone && (is_open || holds_reads || may_hold_doubts)) Void();
  context_.uplink->WriteOff();
  committed_ = collected_ = context_.commons.steps;
  safe_ = std::max(safe_, committed_);
  is_jammed_ = has_uncommitted_reads_ = false;
  context_.receipts.open().ForgetTable();
  context_.retainer.KeepAll();
  context_.clearance.Forget();
  context_.forwards = {};
  awaited_since_ = kNever;
  for (auto& [mark, sender] : std::exchange(senders_, {})) Release(sender, /*is_safe=*/false);
}

}  // namespace hitless::exec
