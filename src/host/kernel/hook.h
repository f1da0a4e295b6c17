#pragma once

#include <optional>

#include "base/event_log.h"
#include "host/kernel/fence.h"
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
    again_[Index(side)] = true;
    poller_.Wake();
  }

 private:
  Instant CatchUp(bool last_time = false);
  absl::Status Run(Side side, bool take) const;

  const Config& config_;
  const Fence& fence_;
  EventLog& log_;
  std::array<std::optional<bool>, 2> told_;  // by Side
  std::array<std::atomic<bool>, 2> again_{};
  std::atomic<bool> stopping_ = false;  // What the thread is running will be overtaken by the last try.
  Poller poller_{"hook", {}, [this](Instant) { return CatchUp(); }};
};

}  // namespace hitless::host::kernel
