#include "sidecar/reads.h"

#include "base/assert.h"
#include "replay/protocol.h"

namespace hitless::exec {
namespace {

using Fate = ReadMark::Fate;
using Standing = Reads::Entry::State;

// A message that has been among the last reads of so many programs is given alone to the next. If that dies too, the
// message has killed two successors in a row.
constexpr uint8_t kDeathsBeforeSuspicion = 2;
// A request may kill some time after its read. One that has been open at so many deaths is not excused by a later read.
constexpr uint8_t kDeathsBeyondExcuse = 3;

// An unfinished message leaves the window at the first age, or at the second if it holds up so much that a small
// receive window may be full, or at once if it holds up half of the default window.
struct Patience {
  Duration longest;
  Duration under_pressure;
};
constexpr Patience kForFresh{1s, 100ms};
constexpr Patience kForRequests{30s, 2s};  // RFC 3539's watchdog, and twice what a Diameter router waits for an answer
constexpr size_t kPressure = 32 * kKiB, kMostCharge = kMiB;

size_t ChargeOf(const Reads::Entry& entry) { return entry.message.payload.size() + sizeof entry; }
bool AwaitsRest(const Reads::Entry& entry) { return entry.state == Standing::kFresh || entry.state == Standing::kHeld; }
bool IsUndone(const Reads::Entry& entry) { return !entry.is_committed && !entry.message.payload.empty(); }

Fate FateOf(const Reads::Entry& entry, const Reads::Terms& terms) {
  switch (entry.state) {
    case Standing::kFresh:
      return terms.is_clean ? Fate::kFinished : Fate::kInDoubt;
    case Standing::kHeld:
      return Fate::kUnanswered;
    case Standing::kOpen:
      return Fate::kOpen;
    case Standing::kExposed:
      return Fate::kInDoubt;
    case Standing::kAnswered:
      if (entry.answered_in <= terms.written_through) return entry.is_in_hand ? Fate::kInDoubt : Fate::kFinished;
      return entry.was_exposed ? Fate::kInDoubt : Fate::kOpen;
    default:
      return Fate::kFinished;
  }
}

}  // namespace

bool Reads::IsSuspect(uint64_t sequence) const {
  return inherited_.deaths >= kDeathsBeforeSuspicion && sequence <= inherited_.suspects_through;
}

void Reads::OnPassed(uint64_t sequence) {
  charge_ += ChargeOf(entries_.emplace_back(Entry{.sequence = sequence}));
  last_sequence_ = std::max(last_sequence_, sequence);
}

void Reads::OnRead(Instant now, uint64_t sequence, client::Message message, bool is_request, Balance::Ordinal ordinal,
                   Hands::Read read) {
  owed_ += ordinal != 0 ? 1 : 0;
  if (ordinal != 0) previous_ordinal_ = std::exchange(last_ordinal_, ordinal);
  const bool has_had_effect = begun_ == sequence;
  const Standing state = !is_request ? Standing::kFresh : has_had_effect ? Standing::kExposed : Standing::kOpen;
  fresh_ += state == Standing::kFresh ? 1 : 0;
  entries_.push_back({.sequence = sequence,
                      .state = state,
                      .read = read,
                      .read_at = now,
                      .ordinal = ordinal,
                      .message = std::move(message)});
  charge_ += ChargeOf(entries_.back());
  last_sequence_ = std::max(last_sequence_, sequence);
}

bool Reads::OnBegun(uint64_t sequence) { return std::exchange(begun_, sequence) != sequence; }

bool Reads::TakeBackOffer() { return is_offer_taken_back_ = std::exchange(offered_, 0) > last_sequence_; }

bool Reads::OnOpaqueWrite(bool precedes_last_read) {
  if (owed_ == 0) return false;
  if (--owed_ == 0) answered_through_ = last_ordinal_;
  if (owed_ == 1 && precedes_last_read && !entries_.empty() && entries_.back().ordinal == last_ordinal_) {
    answered_through_ = previous_ordinal_;
  }
  return true;
}

void Reads::OnAnswer(ByteView answer, uint64_t step) {
  const auto request = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.is_open() && HopByHopOf(entry.message.payload) == HopByHopOf(answer);
  });
  if (request == entries_.end()) return;
  request->was_exposed = std::exchange(request->state, Standing::kAnswered) == Standing::kExposed;
  request->answered_in = step;
  request->is_in_hand = request->read.number != 0;  // until the next look
}

bool Reads::OnEffect() {
  bool changed = false;
  for (Entry& entry : entries_) {
    entry.was_exposed = true;
    if (entry.state != Standing::kOpen) continue;
    entry.state = Standing::kExposed;
    changed = true;
  }
  return changed;
}

// One that has been answered is fresh again, so that only a commit which has its answer finishes it.
bool Reads::OnRest(const Balance& balance) {
  bool changed = false;
  for (Entry& entry : entries_) {
    if (!AwaitsRest(entry)) continue;
    const bool is_owed = entry.is_in_hand || StandingOf(entry.ordinal, balance, 0) == Balance::Standing::kOwed;
    if (is_owed == (entry.state == Standing::kHeld)) continue;
    entry.state = is_owed ? Standing::kHeld : Standing::kFresh;
    is_owed ? --fresh_ : ++fresh_;
    changed = true;
  }
  return changed;
}

size_t Reads::CountUnfinished(const std::function<bool(Balance::Ordinal)>& which) const {
  return std::ranges::count_if(entries_,
                               [&](const Entry& each) { return AwaitsRest(each) && (!which || which(each.ordinal)); });
}

bool Reads::OnUnanswerable(const std::function<Balance::Ordinal(const Entry&)>& owe) {
  bool changed = false;
  for (Entry& entry : entries_) {
    if (entry.is_open()) {
      entry.state = Standing::kHeld;
      entry.ordinal = owe(entry);
    } else if (entry.state == Standing::kAnswered) {
      entry.state = Standing::kFresh;
      ++fresh_;
    } else {
      continue;
    }
    changed = true;
  }
  return changed;
}

bool Reads::NoteHands(const Hands& hands, uint32_t socket) {
  bool changed = false;
  for (Entry& entry : entries_) {
    if (!AwaitsRest(entry) && entry.state != Standing::kAnswered) continue;
    const bool was_in_hand = std::exchange(entry.is_in_hand, hands.Has(entry.read, socket));
    changed |= entry.state == Standing::kAnswered && was_in_hand != entry.is_in_hand;
  }
  return changed;
}

bool Reads::HasAnswered() const { return std::ranges::count(entries_, Standing::kAnswered, &Entry::state) != 0; }

bool Reads::HasRepeatable() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) { return entry.state == Standing::kOpen; });
}

Reads::Plan Reads::PlanFor(const Terms& terms) const {
  Plan plan;
  for (const Entry& entry : entries_) {
    if (FateOf(entry, terms) != Fate::kFinished) break;
    if (plan.consumed == terms.most) {
      plan.is_whole = false;
      break;
    }
    ++plan.consumed;
    plan.through = entry.sequence;
  }
  // A mark that names only consumed messages misleads nobody, and may stay.
  if (plan.consumed == entries_.size() && std::max(begun_, offered_) <= last_sequence_ && !is_offer_taken_back_) {
    return plan;
  }
  if (ReadMark mark = MarkFor(terms, plan.consumed); mark != committed_) plan.mark = std::move(mark);
  return plan;
}

// What a predecessor has said of the messages that this program has not reached still holds.
ReadMark Reads::MarkFor(const Terms& terms, size_t consumed) const {
  ReadMark mark = inherited_;
  mark.through = std::max(mark.through, last_sequence_);
  mark.spans = convicted_;
  Fate previous = Fate::kFinished;
  for (size_t i = consumed; i < entries_.size(); ++i) {
    const Entry& entry = entries_[i];
    const Fate fate = FateOf(entry, terms);
    if (fate != Fate::kFinished && fate != previous) mark.spans.push_back({entry.sequence, entry.sequence, fate});
    if (fate != Fate::kFinished) mark.spans.back().last = entry.sequence;
    previous = fate;
  }
  if (begun_ > last_sequence_) mark.spans.push_back({begun_, begun_, Fate::kInDoubt});
  for (const ReadMark::Span& span : inherited_.spans) {
    if (span.last <= last_sequence_) continue;
    mark.spans.push_back({std::max(span.first, last_sequence_ + 1), span.last, span.fate});
    if (span.fate == Fate::kOpen && mark.spans.back().first <= offered_) mark.spans.back().fate = Fate::kInDoubt;
  }
  if (offered_ > mark.through) mark.spans.push_back({mark.through + 1, offered_, Fate::kInDoubt});
  return mark;
}

void Reads::OnCommitted(const Terms& terms, const Plan& plan) {
  HITLESS_ASSERT(plan.consumed <= entries_.size());
  for (Entry& entry : entries_) {
    entry.is_committed = true;
    if (FateOf(entry, terms) == Fate::kFinished) Finish(entry);
  }
  for (size_t count = plan.consumed; count > 0; --count, entries_.pop_front()) charge_ -= ChargeOf(entries_.front());
  if (plan.mark) committed_ = *plan.mark;
  HITLESS_ASSERT(!terms.is_clean || fresh_ == 0);
}

void Reads::Finish(Entry& entry) {
  fresh_ -= entry.state == Standing::kFresh ? 1 : 0;
  if (entry.state != Standing::kNoMessage) entry.state = Standing::kFinished;
}

bool Reads::Review(Instant now, const Balance& balance, size_t threads, Spared spared,
                   const std::function<void(const Entry&)>& park) {
  bool changed = false;
  size_t held_up = charge_;
  for (Entry& entry : entries_) {
    const Patience& patience = entry.is_open() ? kForRequests : kForFresh;
    const Duration allowed = held_up > kMostCharge ? 0s
                             : held_up > kPressure ? patience.under_pressure
                                                   : patience.longest;
    held_up -= ChargeOf(entry);
    const bool is_spared = spared == Spared::kAll ? entry.state == Standing::kFresh
                                                  : spared == Spared::kLast && &entry == &entries_.back();
    if (is_spared || !(AwaitsRest(entry) || entry.is_open() || entry.is_answered_in_hand())) continue;
    const Balance::Standing standing =
        entry.is_open() || entry.is_in_hand ? Balance::Standing::kOwed : StandingOf(entry.ordinal, balance, threads);
    const bool is_finished = standing == Balance::Standing::kFinished ||
                             (standing == Balance::Standing::kAnswered && entry.state == Standing::kHeld);
    if (!is_finished && now < entry.read_at + allowed) continue;
    if (standing == Balance::Standing::kOwed) park(entry);
    Finish(entry);
    changed = true;
  }
  return changed;
}

bool Reads::FinishAnsweredInTurn(const Balance& balance, bool spares_last) {
  bool changed = false;
  for (Entry& entry : entries_) {
    if (!AwaitsRest(entry) || entry.is_in_hand || (spares_last && &entry == &entries_.back())) continue;
    if (!balance.HasHadItsOnlyAnswer(entry.ordinal)) continue;
    Finish(entry);
    changed = true;
  }
  return changed;
}

size_t Reads::CountUndone() const { return std::ranges::count_if(entries_, IsUndone); }

bool Reads::HasUndoneSuspect() const {
  return std::ranges::any_of(entries_,
                             [&](const Entry& entry) { return IsUndone(entry) && IsSuspect(entry.sequence); });
}

// A death counts against each message that a successor would read again.
ReadMark Reads::Accuse(ReadMark mark, Culprit culprit) const {
  const auto is_read_again = [](const Entry& entry) { return IsUndone(entry) || entry.state == Standing::kOpen; };
  const auto first = std::ranges::find_if(entries_, is_read_again);
  if (first == entries_.end()) return mark;
  const bool convicts_open = culprit == Culprit::kOpenRequests || mark.deaths >= kDeathsBeyondExcuse;
  std::vector<ReadMark::Span> convicted;
  for (const Entry& entry : entries_) {
    const bool is_culprit = IsUndone(entry) ? culprit == Culprit::kLastRead : convicts_open && is_read_again(entry);
    if (is_culprit && IsSuspect(entry.sequence)) convicted.push_back({entry.sequence, entry.sequence, Fate::kDeadly});
  }
  mark.spans.insert(mark.spans.begin(), convicted.begin(), convicted.end());
  const bool again = first->sequence <= mark.suspects_through;
  mark.deaths = again ? std::min<uint8_t>(mark.deaths + 1, kDeathsBeyondExcuse) : 1;
  if (convicted.empty()) mark.suspects_through = std::max(mark.suspects_through, last_sequence_);
  return mark;
}

void Reads::OnDeath(Culprit culprit) {
  ReadMark verdict = Accuse({.deaths = inherited_.deaths, .suspects_through = inherited_.suspects_through}, culprit);
  inherited_.deaths = verdict.deaths;
  inherited_.suspects_through = verdict.suspects_through;
  convicted_ = std::move(verdict.spans);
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
