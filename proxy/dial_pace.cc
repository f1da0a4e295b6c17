#include "proxy/dial_pace.h"

namespace hitless::proxy {

Instant DialPace::next_turn_at() const {
  if (waiting_.empty()) return kNever;
  if (under_way_.size() < window_) return paused_until_;
  return std::max(paused_until_, under_way_[under_way_.size() - window_].began + kCountsFor);
}

Association DialPace::TakeTurn(Instant now) {
  while (!under_way_.empty() && now >= under_way_.front().began + kCountsFor) under_way_.pop_front();
  if (waiting_.empty() && under_way_.empty()) window_ = kLeastWindow;
  if (now < next_turn_at()) return 0;
  const Association peer = waiting_.front();
  waiting_.pop_front();
  return peer;
}

bool DialPace::Forget(uint64_t context) {
  return std::erase_if(under_way_, [&](const Dial& each) { return each.context == context; }) != 0;
}

bool DialPace::OnUp(uint64_t context) {
  if (!Forget(context)) return false;
  window_ = std::min(window_ + 1, kMostWindow);
  pause_ = kLeastPause;
  return true;
}

bool DialPace::OnFailed(Instant now, uint64_t context, bool is_refused) {
  if (!Forget(context)) return false;
  if (!is_refused || now < paused_until_) return true;
  window_ = kLeastWindow;
  paused_until_ = now + pause_;
  pause_ = std::min(2 * pause_, kMostPause);
  return true;
}

}  // namespace hitless::proxy
