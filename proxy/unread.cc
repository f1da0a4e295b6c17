#include "proxy/unread.h"

#include "sctp/types/user.h"

namespace hitless::proxy {

Unread::Mark& Unread::MarkOf(Second second) {
  if (unread_.size() == asked_about_ || unread_.back().span.through != second) unread_.push_back({{second, second}});
  return unread_.back();
}

// A message without a copy matters only as the proof that earlier ones have been read.
void Unread::OnSent(Second second, size_t bytes) {
  sent_ += sctp::Charge(bytes);
  if (!unread_.empty()) MarkOf(second).bytes += bytes;
}

void Unread::Inherit(Span span, bool is_late) {
  unread_.push_back({.span = span, .has_copies = true});
  if (is_late) read_late_.push_back({.span = span, .read_in = span.through});
}

void Unread::BeginQuestion() {
  asked_about_ = unread_.size();
  sent_when_asked_ = sent_;
}

void Unread::OnAnswer(Second now, const mailbox::frame::Inspected& answer) {
  size_t left = std::exchange(asked_about_, 0);
  const uint64_t acknowledged = sent_when_asked_ - std::min(sent_when_asked_, answer.queued_bytes);
  // A primary that has had no SACK yet still has the window of the handshake.
  if (acknowledged <= acknowledged_ && answer.peer_window == answer.opening_window) return;
  acknowledged_ = std::max(acknowledged_, acknowledged);
  widest_window_ = std::max({widest_window_, answer.opening_window, answer.peer_window});
  // Linux takes some more than its window, so what that lacks counts twice.
  const uint64_t most_unread = answer.queued_bytes + 2 * uint64_t{widest_window_ - answer.peer_window};
  uint64_t later = 0;
  for (size_t index = 0; index < left; ++index) later += unread_[index].bytes;
  for (; left > 0 && (later -= unread_.front().bytes) >= most_unread; --left, unread_.pop_front()) {
    Mark& mark = unread_.front();
    mark.read_in = now;
    if (mark.has_copies && now > mark.span.through + kReadInTime) read_late_.push_back(mark);
  }
  while (!unread_.empty() && !unread_.front().has_copies) unread_.pop_front();
}

std::optional<Unread::Span> Unread::Late(Second now, Second kept_for) {
  while (!read_late_.empty() && now > read_late_.front().read_in + kept_for) read_late_.pop_front();
  const bool is_overdue = !unread_.empty() && now > unread_.front().span.from + kReadInTime;
  if (is_overdue) return UnreadOrLate();
  if (read_late_.empty()) return std::nullopt;
  return Span{read_late_.front().span.from, read_late_.back().span.through};
}

std::optional<Unread::Span> Unread::UnreadOrLate() const {
  if (unread_.empty() && read_late_.empty()) return std::nullopt;
  return Span{(read_late_.empty() ? unread_ : read_late_).front().span.from,
              (unread_.empty() ? read_late_ : unread_).back().span.through};
}

}  // namespace hitless::proxy
