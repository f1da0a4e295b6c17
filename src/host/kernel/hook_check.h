#pragma once

#include <absl/status/status.h>

#include "base/event_log.h"
#include "host/kernel/config.h"
#include "host/system/output_relay.h"
#include "host/system/poller.h"

namespace hitless::host::kernel {

// Finds out that the steering hook has broken before a takeover needs it, by running it with the verb `check`.
//
// Only a hook whose operator has said that it knows that verb is run, since another may take it for `release`. Of any
// other this sees just whether the program is still there. It has a thread of its own, so no `take` waits for it.
class HookCheck {
 public:
  HookCheck(const Config& config, EventLog& log) : config_(config), log_(log) {}
  ~HookCheck() { stopping_ = true; }

  void RunSoon() {
    is_asked_for_ = true;
    poller_.Wake();
  }
  bool has_failed() const { return has_failed_; }
  Instant passed_at() const { return passed_at_; }  // when the last run that succeeded had begun

 private:
  Instant Step(Instant now);
  absl::Status Run() const;

  const Config& config_;
  EventLog& log_;
  OutputRelay output_{log_, "hook_output"};
  Instant due_at_ = kLongAgo;
  std::atomic<bool> is_asked_for_ = false;
  std::atomic<bool> has_failed_ = false;
  std::atomic<Instant> passed_at_ = kLongAgo;
  std::atomic<bool> stopping_ = false;
  Poller poller_{"hook-check", {}, [this](Instant now) { return Step(now); }};
};

}  // namespace hitless::host::kernel
