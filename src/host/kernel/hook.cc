#include "host/kernel/hook.h"

#include <fmt/format.h>

#include "host/system/command.h"

namespace hitless::host::kernel {
namespace {

constexpr Duration kHookRetry = 1s;

}  // namespace

Hook::~Hook() {
  poller_.Stop();
  CatchUp();
}

Instant Hook::CatchUp() {
  Instant next = kNever;
  for (const Side side : kSides) {
    const bool again = again_[Index(side)].exchange(false);
    const bool take = fence_.IsClaimed(side);
    std::optional<bool>& told = told_[Index(side)];
    if ((told == take && !(take && again)) || config_.service[Index(side)].empty()) continue;
    const absl::Status status = Run(side, take);
    told = status.ok() ? std::optional(take) : std::nullopt;
    if (status.ok()) continue;
    log_.Write(Severity::kAlarm, "hook_failed", std::string(status.message()));
    next = Now() + kHookRetry;
  }
  return next;
}

absl::Status Hook::Run(Side side, bool take) const {
  std::vector<std::string> command = config_.hook;
  command.emplace_back(take ? "take" : "release");
  for (const IpNetwork& network : config_.service[Index(side)]) command.push_back(network.address.ToString());
  return RunCommand(command, kHookTimeLimit);
}

}  // namespace hitless::host::kernel
