#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"
#include "mailbox/share.h"

namespace hitless::mailbox {

// How long a worker may be silent. To dismiss one costs all of them their work in hand, which makes an overloaded
// machine worse. So each time that a dismissed worker comes straight back, the timeout doubles for a while.
class WorkerTimeout {
 public:
  static constexpr Duration kLeast = 200ms;
  static constexpr Duration kMost = 4 * kLeast;

  Duration At(Instant now) const { return now < raised_until_ ? raised_ : kLeast; }

  void OnDismissed(Instant now, WorkerId worker) {
    if (dismissed_.size() == kMaxWorkers) dismissed_.pop_front();
    dismissed_.push_back({worker, now});
  }

  void OnJoined(Instant now, WorkerId worker) {
    const auto is_recent = [&](const Dismissal& each) { return each.worker == worker && now < each.at + kMost; };
    if (std::ranges::none_of(dismissed_, is_recent)) return;
    raised_ = std::min(2 * At(now), kMost);
    raised_until_ = now + kRemembered;
  }

 private:
  static constexpr Duration kRemembered = 10s;

  struct Dismissal {
    WorkerId worker;
    Instant at;
  };

  std::deque<Dismissal> dismissed_;
  Duration raised_ = kLeast;
  Instant raised_until_ = kLongAgo;
};

}  // namespace hitless::mailbox
