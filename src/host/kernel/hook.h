#pragma once

#include <algorithm>

#include "base/event_log.h"
#include "host/kernel/fence.h"
#include "host/system/output_relay.h"
#include "host/system/poller.h"

namespace hitless::host::kernel {

// Tells the operator's command of each change in the addresses that this node claims, until the command succeeds.
// It begins by releasing both sides', since it cannot know what an earlier process had taken.
class Hook {
 public:
  Hook(const Config& config, const Fence& fence, EventLog& log) : config_(config), fence_(fence), log_(log) {}
  ~Hook();  // after one last try to catch up

  // A side that was ours already is taken again: the mate may have taken it meanwhile.
  void OnClaimed(Side side) {
    claimed_at_ = Now();
    again_[Index(side)] = true;
    poller_.Wake();
  }
  bool HasTaken(Side side) const { return told_[Index(side)] == Told::kTake; }
  // In its last run for some side.
  bool has_failed() const { return told_[0] == Told::kInVain || told_[1] == Told::kInVain; }

 private:
  enum class Told : uint8_t { kNothing, kInVain, kTake, kRelease };
  // Peers are waiting for an address that has yet to be taken, and perhaps for one that is taken again.
  enum class Urgency : uint8_t { kNone, kRelease, kTakeAgain, kTake };

  Instant Step(Instant now);
  Urgency UrgencyOf(Side side) const;
  void Tell(Side side);
  absl::Status Run(Side side, bool take) const;

  const Config& config_;
  const Fence& fence_;
  EventLog& log_;
  OutputRelay output_{log_, "hook_output"};
  std::array<std::atomic<Told>, 2> told_{};  // these three by Side
  std::array<Instant, 2> retry_at_{kLongAgo, kLongAgo};
  std::array<std::atomic<bool>, 2> again_{};
  std::atomic<Instant> claimed_at_ = kLongAgo;
  std::atomic<bool> stopping_ = false;  // What the thread is running will be overtaken by the last try.
  Poller poller_{"hook", {}, [this](Instant now) { return Step(now); }};
};

}  // namespace hitless::host::kernel
