#include "judge/wire/tsn_window.h"

#include <algorithm>

namespace hitless::judge {
namespace {

// No receiver keeps a chunk that is further ahead than a gap block can say (RFC 9260, 3.3.4).
constexpr int64_t kFurthestJump = UINT16_MAX;

}  // namespace

TsnWindow::Transmission TsnWindow::OnData(const Sighting& chunk) {
  const int64_t index = IndexOf(chunk.data.tsn);
  if (index < 0) return Transmission::kRepeat;
  if (index > std::ssize(slots_) + kFurthestJump) return Transmission::kFirst;
  if (index >= std::ssize(slots_)) slots_.resize(index + 1);
  Slot& slot = slots_[index];
  if (slot.sent) return slot.digest == chunk.data.digest ? Transmission::kRepeat : Transmission::kDifferent;
  slot = {chunk.data.digest, chunk.data.association, chunk.data.id, chunk.flags, true, false};
  return Transmission::kFirst;
}

void TsnWindow::OnAcknowledgement(const Sighting::Acknowledgement& acknowledgement, const OnMessage& on_message) {
  const int64_t last = IndexOf(acknowledgement.cumulative_tsn);
  Acknowledge(cumulative_, last, on_message);
  while (cumulative_ <= last && cumulative_ < std::ssize(slots_)) ++cumulative_;
  for (const Sighting::Gap& gap : acknowledgement.gaps) {
    if (gap.start != 0) Acknowledge(std::max(last + gap.start, cumulative_), last + gap.end, on_message);
  }
}

void TsnWindow::Acknowledge(int64_t first, int64_t last, const OnMessage& on_message) {
  for (int64_t index = first; index <= last && index < std::ssize(slots_); ++index) {
    Slot& slot = slots_[index];
    if (!slot.sent || slot.acknowledged) continue;
    slot.acknowledged = true;
    if (const Slot* start = StartOfAcknowledgedMessage(index)) on_message(start->association, start->id);
  }
}

// A message's fragments have consecutive TSNs (RFC 9260, 6.9).
const TsnWindow::Slot* TsnWindow::StartOfAcknowledgedMessage(size_t index) const {
  for (size_t at = index; (slots_[at].flags & kLastFragment) == 0;) {
    if (++at == slots_.size() || !slots_[at].acknowledged) return nullptr;
  }
  while ((slots_[index].flags & kFirstFragment) == 0) {
    if (index == 0 || !slots_[--index].acknowledged) return nullptr;
  }
  return &slots_[index];
}

void TsnWindow::Forget(Time now, Duration memory) {
  if (now - marked_ < memory) return;
  while (old_ > 0 && (slots_[old_ - 1].flags & kLastFragment) == 0) --old_;  // Whole messages only.
  slots_.erase(slots_.begin(), slots_.begin() + old_);
  first_tsn_ += static_cast<uint32_t>(old_);
  cumulative_ -= old_;
  old_ = cumulative_;
  marked_ = now;
}

}  // namespace hitless::judge
