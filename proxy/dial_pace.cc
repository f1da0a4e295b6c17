#include "proxy/dial_pace.h"

namespace hitless::proxy {

Duration DialPace::overdue_after() const {
  constexpr Duration kAtFirst = 250ms, kLeast = 100ms;
  return fastest_ ? std::max(kLeast, 4 * *fastest_) : kAtFirst;
}

Instant DialPace::next_turn_at() const {
  if (waiting_.empty()) return kNever;
  if (under_way_.size() < window_) return paused_until_;
  return std::max(paused_until_, began_.at(under_way_.front()) + overdue_after());
}

Association DialPace::TakeTurn(Instant now) {
  for (; !under_way_.empty() && now >= began_.at(under_way_.front()) + overdue_after(); under_way_.pop_front())
    window_ = kLeastWindow;
  if (waiting_.empty() && began_.empty()) {
    window_ = kLeastWindow;
    fastest_.reset();
  }
  if (now < next_turn_at()) return 0;
  const Association peer = waiting_.front();
  waiting_.pop_front();
  return peer;
}

void DialPace::OnDialled(Instant now, uint64_t context) {
  began_[context] = now;
  under_way_.push_back(context);
}

std::optional<Instant> DialPace::Forget(uint64_t context) {
  const auto dial = began_.extract(context);
  if (!dial) return std::nullopt;
  std::erase(under_way_, context);
  return dial.mapped();
}

void DialPace::OnUp(Instant now, uint64_t context) {
  const std::optional<Instant> began = Forget(context);
  if (!began) return;
  fastest_ = std::min(fastest_.value_or(Duration::max()), now - *began);
  window_ = std::min(window_ + 1, kMostWindow);
  pause_ = kLeastPause;
}

void DialPace::OnFailed(Instant now, uint64_t context, bool is_refused) {
  if (!Forget(context) || !is_refused || now < paused_until_) return;
  window_ = kLeastWindow;
  paused_until_ = now + pause_;
  pause_ = std::min(2 * pause_, kMostPause);
}

}  // namespace hitless::proxy
