#include "sidecar/reads.h"

#include "base/assert.h"

namespace hitless::exec {

using Fate = ReadMark::Fate;

void Reads::Add(Entry entry) {
  entries_.push_back(entry);
  last_sequence_ = std::max(last_sequence_, entry.sequence);
}

bool Reads::TakeBackOffer() { return is_offer_taken_back_ = std::exchange(offered_, 0) > last_sequence_; }

Reads::Plan Reads::PlanFor(size_t most) const {
  Plan plan{.consumed = std::min(most, entries_.size())};
  if (plan.consumed != 0) plan.through = entries_[plan.consumed - 1].sequence;
  // A mark that names only consumed messages misleads nobody, and may stay.
  if (plan.consumed == entries_.size() && std::max(begun_, offered_) <= last_sequence_ && !is_offer_taken_back_) {
    return plan;
  }
  if (ReadMark mark = MarkFor(plan.consumed); mark != committed_) plan.mark = std::move(mark);
  return plan;
}

// What a predecessor has said of the messages that this program has not reached still holds.
ReadMark Reads::MarkFor(size_t consumed) const {
  ReadMark mark = inherited_;
  mark.through = std::max(mark.through, last_sequence_);
  mark.spans.clear();
  if (consumed != entries_.size()) mark.spans.push_back({entries_[consumed].sequence, last_sequence_, Fate::kInDoubt});
  if (begun_ > last_sequence_) mark.spans.push_back({begun_, begun_, Fate::kInDoubt});
  for (const ReadMark::Span& span : inherited_.spans) {
    if (span.last <= last_sequence_) continue;
    mark.spans.push_back({std::max(span.first, last_sequence_ + 1), span.last, span.fate});
    if (span.fate == Fate::kOpen && mark.spans.back().first <= offered_) mark.spans.back().fate = Fate::kInDoubt;
  }
  if (offered_ > mark.through) mark.spans.push_back({mark.through + 1, offered_, Fate::kInDoubt});
  return mark;
}

void Reads::OnCommitted(const Plan& plan) {
  HITLESS_ASSERT(plan.consumed <= entries_.size());
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(plan.consumed));
  if (plan.mark) committed_ = *plan.mark;
}

size_t Reads::CountUndone() const { return std::ranges::count_if(entries_, &Entry::is_message); }

// A death counts against each message that a successor would read again.
ReadMark Reads::MarkAfterDeath(bool convicts) const {
  ReadMark mark = committed_;
  const auto first = std::ranges::find_if(entries_, &Entry::is_message);
  if (first == entries_.end()) return mark;
  const bool again = first->sequence <= mark.suspects_through;
  mark.deaths = again ? std::min<uint8_t>(mark.deaths + 1, kDeathsBeforeSuspicion + 1) : 1;
  if (convicts) {
    mark.spans.insert(mark.spans.begin(), {first->sequence, first->sequence, Fate::kDeadly});
  } else {
    mark.suspects_through = std::max(mark.suspects_through, last_sequence_);
  }
  return mark;
}

void Shorten(ReadMark& mark, size_t most_spans) {
  HITLESS_ASSERT(most_spans != 0);
  if (mark.spans.size() <= most_spans) return;
  const auto merged = mark.spans.begin() + static_cast<ptrdiff_t>(most_spans) - 1;
  for (auto each = merged; each != mark.spans.end(); ++each) {
    *merged = {std::min(merged->first, each->first), std::max(merged->last, each->last), Fate::kInDoubt};
  }
  mark.spans.resize(most_spans);
}

}  // namespace hitless::exec
