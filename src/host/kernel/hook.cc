#include "host/kernel/hook.h"

#include <fmt/format.h>

#include "host/system/command.h"

namespace hitless::host::kernel {
namespace {

constexpr Duration kHookRetry = 1s;
constexpr Duration kLimitOfOvertakenHook = 1s;

}  // namespace

Hook::~Hook() {
  stopping_ = true;
  poller_.Stop();
  stopping_ = false;
  CatchUp(/*last_time=*/true);
}

// The exit waits for this. A hook that is slow gets its time for each side, but one that hangs gets it only once.
Instant Hook::CatchUp(bool last_time) {
  Instant next = kNever;
  for (const Side side : last_time ? std::array{config_.side, Other(config_.side)} : kSides) {
    if (stopping_) break;
    const bool again = again_[Index(side)].exchange(false);
    const bool take = fence_.IsClaimed(side);
    std::optional<bool>& told = told_[Index(side)];
    if ((told == take && !(take && again)) || config_.service[Index(side)].empty()) continue;
    const Instant began_at = Now();
    const absl::Status status = Run(side, take);
    told = status.ok() ? std::optional(take) : std::nullopt;
    if (status.ok()) continue;
    log_.Write(Severity::kAlarm, "hook_failed", std::string(status.message()));
    if (last_time && Now() >= began_at + kHookTimeLimit) break;
    next = Now() + kHookRetry;
  }
  return next;
}

absl::Status Hook::Run(Side side, bool take) const {
  std::vector<std::string> command = config_.hook;
  command.emplace_back(take ? "take" : "release");
  for (const IpNetwork& network : config_.service[Index(side)]) command.push_back(network.address.ToString());
  return RunCommand(command, [this] { return stopping_ ? kLimitOfOvertakenHook : kHookTimeLimit; });
}

}  // namespace hitless::host::kernel
