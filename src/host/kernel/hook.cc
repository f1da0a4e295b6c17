#include "host/kernel/hook.h"

#include <fmt/format.h>

#include "host/system/command.h"

namespace hitless::host::kernel {
namespace {

constexpr Duration kHookRetry = 1s;
constexpr Duration kLimitOfOvertakenHook = 1s;
constexpr Duration kClaimsComeWithin = 2ms;  // A new primary claims both sides, one after the other.

}  // namespace

// The exit waits for this. A hook that is slow gets its time for each side, but one that hangs gets it only once.
Hook::~Hook() {
  stopping_ = true;
  poller_.Stop();
  stopping_ = false;
  for (const Side side : {config_.side, Other(config_.side)}) {
    const Instant began_at = Now();
    if (UrgencyOf(side) != Urgency::kNone) Tell(side);
    if (Now() >= began_at + kHookTimeLimit) break;
  }
}

// It runs the command once, since what is most urgent may change meanwhile.
Instant Hook::Step(Instant now) {
  if (const Instant settled_at = claimed_at_.load() + kClaimsComeWithin; now < settled_at) return settled_at;
  const auto urgency = [&](Side side) { return now < retry_at_[Index(side)] ? Urgency::kNone : UrgencyOf(side); };
  if (const Side side = std::ranges::max(kSides, {}, urgency); urgency(side) != Urgency::kNone && !stopping_) {
    Tell(side);
    return now;
  }
  const auto due_at = [&](Side side) { return UrgencyOf(side) == Urgency::kNone ? kNever : retry_at_[Index(side)]; };
  return std::min(due_at(Side::kA), due_at(Side::kB));
}

Hook::Urgency Hook::UrgencyOf(Side side) const {
  if (config_.service[Index(side)].empty()) return Urgency::kNone;
  if (!fence_.IsClaimed(side)) return told_[Index(side)] == Told::kRelease ? Urgency::kNone : Urgency::kRelease;
  if (!HasTaken(side)) return Urgency::kTake;
  return again_[Index(side)] ? Urgency::kTakeAgain : Urgency::kNone;
}

void Hook::Tell(Side side) {
  again_[Index(side)] = false;
  const bool take = fence_.IsClaimed(side);
  std::atomic<Told>& told = told_[Index(side)];
  if (!take && HasTaken(side)) told = Told::kNothing;
  const absl::Status status = Run(side, take);
  if (status.ok()) {
    told = take ? Told::kTake : Told::kRelease;
    return;
  }
  told = Told::kInVain;
  retry_at_[Index(side)] = Now() + kHookRetry;
  log_.Write(Severity::kAlarm, "hook_failed", std::string(status.message()));
}

absl::Status Hook::Run(Side side, bool take) const {
  std::vector<std::string> command = config_.hook;
  command.emplace_back(take ? "take" : "release");
  for (const IpNetwork& network : config_.service[Index(side)]) command.push_back(network.address.ToString());
  return RunCommand(command, output_.descriptor(),
                    [this] { return stopping_ ? kLimitOfOvertakenHook : kHookTimeLimit; });
}

}  // namespace hitless::host::kernel
