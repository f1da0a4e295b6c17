#include "sidecar/balance.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace hitless::exec {
namespace {

// A sleeper may be missed while it runs. It holds the batch that woke it, and so many reads may queue behind it.
constexpr Duration kSleeperLasts = 3s;
constexpr uint64_t kMostQueued = 1024;
constexpr uint64_t kAnswersThatShowAHabit = 16;
// A program that leaves so many reads unanswered for so long is taken to owe no answers.
constexpr uint64_t kMostOverdue = 1024;
constexpr Duration kOverdueAfter = 30s;
constexpr Duration kTrialLasts = 1s;

}  // namespace

Balance::Ordinal Balance::OnRead(const Pairing::Read& read) {
  pairing_.OnRead(read);
  return ++reads_;
}

void Balance::OnWritten(const Turn& turn, uint64_t content) {
  pairing_.OnWritten(turn, content);
  ++writes_;
}

void Balance::CountWrites(Instant now, uint64_t reads) {
  const uint64_t writes = std::exchange(writes_, 0);
  if (habit_ == Habit::kAnswers) {
    const uint64_t surplus = writes - std::min(reads, writes);
    answers_in_a_row_ = surplus > owed() ? 0 : answers_in_a_row_ + writes;
    if (surplus > owed()) last_surplus_ = now;
    answered_late_ += std::min(surplus, owed());
    put_by_ += reads - std::min(reads, writes);
  } else if (habit_ == Habit::kListens) {
    trial_reads_ += static_cast<int64_t>(reads);
    trial_writes_ += static_cast<int64_t>(writes);
    if (now < trial_began_ + kTrialLasts || std::cmp_less(trial_reads_, kAnswersThatShowAHabit)) return;
    if (trial_writes_ >= trial_reads_) habit_ = Habit::kAnswers;
    trial_began_ = now;
    trial_reads_ = trial_writes_ = 0;
  }
}

bool Balance::Close(Instant now, Rest rest, uint64_t put_by_through) {
  const uint64_t owed_before = owed(), writes = writes_;
  const Ordinal first = std::exchange(closed_through_, reads_) + 1;
  CountWrites(now, reads_ + 1 - first);
  HITLESS_ASSERT(owed() <= reads_);
  has_rested_owing_ |= rest != Rest::kNone && owed() != 0;
  pairing_.Close({writes, maybe_owed(), is_count_void() ? UINT64_MAX : put_by_through});
  // A late answer may be the first of several parts.
  if (owed() == 0 && !owed_.empty()) rested_through_ = std::min(rested_through_, owed_.front().first - 1);
  if (rest == Rest::kBesideSleeper) sleeper_at_ = now;
  if (rest == Rest::kWhole) {
    rested_through_ = reads_;
    sleeper_at_ = kLongAgo;
  }
  if (maybe_owed() == 0 && !has_unrested()) {
    const bool had_any = !owed_.empty();
    owed_.clear();
    return had_any;
  }
  if (!owed_.empty()) owed_.back().least_owed = std::min(owed_.back().least_owed, maybe_owed());
  if (first > reads_) return false;
  Batch batch{first, reads_, owed() > owed_before ? put_by_ : 0, owed_before, maybe_owed(), now, rest};
  // Without a rest, nobody has looked for a sleeper yet.
  if (rest == Rest::kNone || IsOwed(now, batch)) owed_.push_back(batch);
  return false;
}

bool Balance::IsAnswered(const Batch& batch) const {
  return batch.last <= closed_through_ - owed() && batch.put_by_through <= answered_late_ &&
         batch.least_owed <= batch.owed_before;
}

bool Balance::IsOwed(Instant now, const Batch& batch) const {
  const bool is_young = now < batch.closed_at + kOverdueAfter && reads_ - batch.last < presumes_after_;
  if (IsUncertain(batch) && (is_young || !IsAnswered(batch) || pairing_.HasSuspect(batch.first, batch.last))) {
    return true;
  }
  if (batch.last <= rested_through_ || now >= sleeper_at_ + kSleeperLasts) return false;
  // Without a rest nothing ties a sleeper to this batch, and one that lets so many turns pass has no part in them.
  if (batch.rest == Rest::kNone && reads_ - batch.last > kMostQueued && pairing_.IsInTurnSince(reads_ - kMostQueued))
    return false;
  return batch.first == rested_through_ + 1 || (!is_one_for_one() && reads_ - batch.last < kMostQueued);
}

bool Balance::Review(Instant now) {
  uint64_t least = maybe_owed(), overdue = 0;
  for (auto batch = owed_.rbegin(); batch != owed_.rend(); ++batch) {
    least = batch->least_owed = std::min(batch->least_owed, least);
    if (now >= batch->closed_at + kOverdueAfter) overdue = std::max(overdue, batch->put_by_through);
  }
  const bool gives_up = overdue > answered_late_ + kMostOverdue;
  if (gives_up) ExpectNoAnswers(now);
  presumed_.clear();
  std::erase_if(owed_, [&](const Batch& batch) {
    if (IsOwed(now, batch)) return false;
    if (IsUncertain(batch)) presumed_.push_back(batch);
    pairing_.Forget(batch.first, batch.last);
    return true;
  });
  return gives_up;
}

bool Balance::HasPresumed(Ordinal read) const {
  const auto batch = std::ranges::lower_bound(presumed_, read, {}, &Batch::last);
  return batch != presumed_.end() && batch->first <= read;
}

void Balance::ExpectNoAnswers(Instant now) {
  if (habit_ != Habit::kAnswers) return;
  habit_ = Habit::kListens;
  answered_late_ = put_by_;
  answers_in_a_row_ = 0;
  for (Batch& batch : owed_) batch.least_owed = 0;
  trial_began_ = now;
  trial_reads_ = trial_writes_ = 0;
}

bool Balance::is_one_for_one() const { return answers_in_a_row_ >= kAnswersThatShowAHabit; }

// Of such a program's batches, a sleeper can hold only the one that woke it.
bool Balance::HasHadItsOnlyAnswer(Ordinal read) const {
  if (read > closed_through_ || !is_one_for_one()) return false;
  if (!pairing_.IsInTurnSince(read) || pairing_.HasOpen(read, read)) return false;
  const auto batch = std::ranges::lower_bound(owed_, read, {}, &Batch::last);
  return batch == owed_.end() || batch->first != rested_through_ + 1 || Of(read, 0) != Standing::kOwed;
}

Balance::Standing Balance::Of(Ordinal read, size_t threads) const {
  if (read == 0) return Standing::kAnswered;
  const auto batch = std::ranges::lower_bound(owed_, read, {}, &Batch::last);
  if (read > closed_through_) return Standing::kOwed;
  if (batch != owed_.end() && batch->first <= read &&
      !(is_one_for_one() && batch->least_owed != 0 && !pairing_.HasOpen(read, read))) {
    return Standing::kOwed;
  }
  return is_one_for_one() && read + threads <= closed_through_ - owed() ? Standing::kFinished : Standing::kAnswered;
}

}  // namespace hitless::exec
