#include "host/kernel/hook_check.h"

#include "host/system/command.h"

namespace hitless::host::kernel {

Instant HookCheck::Step(Instant now) {
  constexpr Duration kLookAgainAfter = 1s;
  if (!is_asked_for_.exchange(false) && now < due_at_) return due_at_;
  const Instant began_at = Now();
  const bool knows_verb = config_.hook_check_interval > 0s;
  const absl::Status status = knows_verb ? Run()
                              : CanRun(config_.hook.front())
                                  ? absl::OkStatus()
                                  : absl::NotFoundError(config_.hook.front() + " is no program");
  if (stopping_) return kNever;
  if (status.ok() && knows_verb) passed_at_ = began_at;
  if (!has_failed_.exchange(!status.ok()) && !status.ok())
    log_.Write(Severity::kAlarm, "hook_failed", std::string(status.message()));
  return due_at_ = status.ok() && knows_verb ? began_at + config_.hook_check_interval : Now() + kLookAgainAfter;
}

absl::Status HookCheck::Run() const {
  std::vector<std::string> command = config_.hook;
  command.emplace_back("check");
  for (const std::vector<IpNetwork>& networks : config_.service) {
    for (const IpNetwork& network : networks) command.push_back(network.address.ToString());
  }
  return RunCommand(command, output_.descriptor(), [this] { return stopping_ ? 0s : kHookTimeLimit; });
}

}  // namespace hitless::host::kernel
