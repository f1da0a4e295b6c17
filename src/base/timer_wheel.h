#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace hitless {

// Any number of timers, each set, cancelled or found due in constant time. They fire up to one tick late, never early.
class TimerWheel {
 public:
  static constexpr Duration kTick = 1ms;

  // Lives inside its owner, so that setting it allocates nothing. It must not outlive the wheel that it is set on.
  class Timer {
   public:
    explicit Timer(uint64_t owner) : owner_(owner) {}
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer() { Cancel(); }

    void Cancel();
    Instant deadline() const { return link_ ? deadline_ : kNever; }

   private:
    friend class TimerWheel;

    uint64_t owner_;
    Instant deadline_;
    Timer* next_ = nullptr;
    Timer** link_ = nullptr;  // what points to this timer, while it is set
  };

  explicit TimerWheel(Instant now) : origin_(now) {}
  TimerWheel(const TimerWheel&) = delete;
  TimerWheel& operator=(const TimerWheel&) = delete;

  void Set(Timer& timer, Instant deadline);
  // Cancels one timer that is due, and returns its owner.
  std::optional<uint64_t> PopDue(Instant now);
  // When PopDue should next be called. It may find nothing then.
  Instant NextVisit() const;
  // When a timer with that deadline fires.
  Instant RoundUp(Instant deadline) const { return origin_ + (deadline - origin_ + kTick - 1ns) / kTick * kTick; }

 private:
  // A timer that is further off than one revolution waits in the last slot, and is set again from there.
  static constexpr uint64_t kSlots = 4096;

  std::optional<uint64_t> NextOccupiedTick() const;

  Instant origin_;
  uint64_t tick_ = 0;  // every earlier one has been emptied
  std::array<Timer*, kSlots> slots_{};
  std::array<uint64_t, kSlots / 64> occupied_{};  // a bit for each slot; a cancelled timer leaves its bit set
};

}  // namespace hitless
