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
// A timer may keep in step with the reads for a while, so that each batch has one write for each.
constexpr uint64_t kSteadyReads = 256;
// A program that leaves so many reads unanswered for so long is taken to owe no answers.
constexpr uint64_t kMostOverdue = 1024;
constexpr Duration kOverdueAfter = 30s;
constexpr Duration kTrialLasts = 1s;

}  // namespace

Balance::Ordinal Balance::OnRead(uint64_t serial, uint64_t content) {
  relayed_.OnRead(content);
  turns_.OnRead(++reads_, serial);
  return reads_;
}

void Balance::OnWritten(uint64_t content) {
  ++writes_;
  if (content != 0) relayed_.OnWritten(content);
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

// A review may have met the sleeper while it ran, and so have let go of the batch that woke it.
void Balance::OnRestBesideSleeper(Instant now) {
  sleeper_at_ = now;
  const std::optional<Batch> batch = std::exchange(first_unrested_, std::nullopt);
  if (batch && batch->first == rested_through_ + 1)
    owed_.insert(std::ranges::lower_bound(owed_, batch->first, {}, &Batch::first), *batch);
}

bool Balance::Close(Instant now, Rest rest) {
  const uint64_t owed_before = owed(), answered_late_before = answered_late_;
  const Ordinal first = std::exchange(closed_through_, reads_) + 1;
  const bool is_between_rests = rest == Rest::kWhole && rested_through_ + 1 == first;
  CountWrites(now, reads_ + 1 - first);
  HITLESS_ASSERT(owed() <= reads_);
  turns_.Close();
  relayed_.Close(owed_.empty() ? first : owed_.front().first);
  if (owed() == 0) turns_.ForgetReads();
  if (owed() != owed_before) steady_since_ = reads_;
  if (owed() < owed_before && prompt_from_ != UINT64_MAX) prompt_from_ = reads_ + kSteadyReads;
  if (reads_ - steady_since_ >= (owed() == 0 ? kAnswersThatShowAHabit : kSteadyReads)) {
    prompt_from_ = std::min(prompt_from_, reads_);
  }
  // A late answer may be the first of several parts.
  if (owed() == 0 && !owed_.empty()) rested_through_ = std::min(rested_through_, owed_.front().first - 1);
  if (rest == Rest::kBesideSleeper) OnRestBesideSleeper(now);
  if (rest == Rest::kWhole) {
    rested_through_ = reads_;
    sleeper_at_ = kLongAgo;
  }
  if (owed() == 0 && !has_unrested()) {
    const bool had_any = !owed_.empty();
    owed_.clear();
    return had_any;
  }
  if (!owed_.empty()) owed_.back().least_owed = std::min(owed_.back().least_owed, owed());
  if (first > reads_) return false;
  Batch batch{first,
              reads_,
              owed() > owed_before ? put_by_ : 0,
              owed_before,
              owed(),
              answered_late_before,
              now,
              is_between_rests && first > prompt_from_,
              rest};
  // Without a rest, nobody has looked for a sleeper yet.
  if (rest == Rest::kNone || IsOwed(now, batch)) owed_.push_back(batch);
  return false;
}

bool Balance::IsAnsweredInTurn(Ordinal first, Ordinal last) const {
  return turns_.Covers(first) && last <= closed_through_ - owed() && !turns_.HasUnanswered(first, last);
}

bool Balance::IsAnswered(const Batch& batch) const {
  if (turns_.Covers(batch.first)) return IsAnsweredInTurn(batch.first, batch.last);
  return batch.last <= closed_through_ - owed() && batch.put_by_through <= answered_late_ &&
         batch.least_owed <= batch.owed_before;
}

bool Balance::IsOwed(Instant now, const Batch& batch) const {
  if (!IsAnswered(batch) && batch.least_owed != 0) return true;
  if (IsUncertain(batch) && now < batch.closed_at + kOverdueAfter && reads_ - batch.last < presumes_after_) return true;
  if (batch.last <= rested_through_ || now >= sleeper_at_ + kSleeperLasts) return false;
  // Without a rest nothing ties a sleeper to this batch, and one that lets so many turns pass has no part in them.
  if (batch.rest == Rest::kNone && reads_ - batch.last > kMostQueued && turns_.Covers(reads_ - kMostQueued))
    return false;
  return batch.first == rested_through_ + 1 || (!is_one_for_one() && reads_ - batch.last < kMostQueued);
}

bool Balance::Review(Instant now) {
  uint64_t least = owed(), overdue = 0;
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
    if (batch.first == rested_through_ + 1 && batch.rest == Rest::kNone && batch.least_owed == 0)
      first_unrested_ = batch;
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
  if (!is_one_for_one() || !IsAnsweredInTurn(read, read)) return false;
  const auto batch = std::ranges::lower_bound(owed_, read, {}, &Batch::last);
  return batch == owed_.end() || batch->first != rested_through_ + 1 || Of(read, 0) != Standing::kOwed;
}

Balance::Standing Balance::Of(Ordinal read, size_t threads, bool is_answered_by_its_link) const {
  if (read == 0) return Standing::kAnswered;
  const auto batch = std::ranges::lower_bound(owed_, read, {}, &Batch::last);
  if (read > closed_through_) return Standing::kOwed;
  if (batch != owed_.end() && batch->first <= read) {
    const bool has_own_write =
        relayed_.Has(read) || ((is_answered_by_its_link || IsAnsweredInTurn(read, read)) && is_one_for_one());
    if (!has_own_write || batch->least_owed == 0) return Standing::kOwed;
  }
  return is_one_for_one() && read + threads <= closed_through_ - owed() ? Standing::kFinished : Standing::kAnswered;
}

}  // namespace hitless::exec
