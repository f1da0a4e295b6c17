#include "base/timer_wheel.h"

#include <algorithm>
#include <bit>

namespace hitless {

void TimerWheel::Timer::Cancel() {
  if (!link_) return;
  *link_ = next_;
  if (next_) next_->link_ = link_;
  link_ = nullptr;
}

void TimerWheel::Set(Timer& timer, Instant deadline) {
  timer.Cancel();
  if (deadline == kNever) return;
  const uint64_t due_tick = deadline <= origin_ ? 0 : (deadline - origin_ - 1ns) / kTick + 1;
  const uint64_t slot = std::clamp(due_tick, tick_, tick_ + kSlots - 1) % kSlots;
  timer.deadline_ = deadline;
  timer.next_ = slots_[slot];
  timer.link_ = &slots_[slot];
  if (timer.next_) timer.next_->link_ = &timer.next_;
  slots_[slot] = &timer;
  occupied_[slot / 64] |= uint64_t{1} << slot % 64;
}

std::optional<uint64_t> TimerWheel::PopDue(Instant now) {
  const uint64_t current_tick = std::max(now - origin_, Duration{}) / kTick;
  for (auto next = NextOccupiedTick(); next && *next <= current_tick; next = NextOccupiedTick()) {
    tick_ = *next;
    const uint64_t slot = tick_ % kSlots;
    while (Timer* const timer = slots_[slot]) {
      if (timer->deadline_ <= std::max(now, origin_)) {
        timer->Cancel();
        return timer->owner_;
      }
      Set(*timer, timer->deadline_);
    }
    occupied_[slot / 64] &= ~(uint64_t{1} << slot % 64);
  }
  tick_ = std::max(tick_, current_tick);
  return std::nullopt;
}

Instant TimerWheel::NextVisit() const {
  const auto next = NextOccupiedTick();
  return next ? origin_ + static_cast<Duration::rep>(*next) * kTick : kNever;
}

std::optional<uint64_t> TimerWheel::NextOccupiedTick() const {
  for (uint64_t tick = tick_; tick < tick_ + kSlots; tick += 64 - tick % 64) {
    const uint64_t bits = occupied_[tick % kSlots / 64] >> tick % 64;
    if (bits != 0) return tick + std::countr_zero(bits);
  }
  return std::nullopt;
}

}  // namespace hitless
