#include "host/daemon/daemon.h"

#include <fmt/format.h>
#include <sys/signalfd.h>

#include "host/daemon/routes.h"
#include "host/sentinels.h"
#include "host/system/clock.h"
#include "host/system/process.h"

namespace hitless::host {
namespace {

// Peers' packets and applications' bytes are taken at most this often. Each round of them wakes the mate, an
// application and a helper, which costs as much as ten messages do. What comes after a quiet spell does not wait.
constexpr Duration kGatherFor = 500us;
// Long turns are cheap turns, because more messages share a packet. Only overload makes one this long.
constexpr Duration kInputPerTurn = 2000us;
// Within the 10 s that the service manager gives us.
constexpr Duration kStopPatience = 8s;
// The successor needs us while it takes up its role: we relay for it, and it gates on us. If it is stopping too, we
// must stay long enough to notice, and take the state back.
constexpr Duration kLingerAfterSwitchover = 200ms;

}  // namespace

Daemon::Daemon(Config config, EventLog& log)
    : config_(std::move(config)), log_(log), gateway_(config_, loop_, log), admin_(config_.key, log) {
  admin_.SetKeys(config_.accepted_keys());
  AddRoutes(admin_, *this);
}

absl::Status Daemon::Run(int stop_signals) {
  if (absl::Status status = gateway_.Start(); !status.ok()) return status;
  if (absl::Status status = admin_.Start(config_); !status.ok()) return status;
  PinCode();
  const Watch signals(loop_, stop_signals, Urgency::kControl, [&] { OnStopSignal(stop_signals); });
  const Sentinels sentinels(gateway_.heartbeats(), config_.node.pair.heartbeat_interval, config_.realtime_priority);
  duty_cycle_.emplace(config_.realtime_priority, config_.node.pair.suspect_after, log_);
  log_.Write(Severity::kInfo, "started",
             fmt::format("Running as process {}, with {} shards.", getpid(), config_.shards));

  const Duration input_per_turn = std::min(kInputPerTurn, config_.node.pair.suspect_after / 6);
  Instant loaded_at = kLongAgo;
  for (Instant deadline = gateway_.Turn(); !MayStop(Now());) {
    const Instant due = std::min(deadline, stop_at_);
    Wait(due, loaded_at + kGatherFor);
    const Instant woke = Now();
    // What the standby has just acknowledged should not wait behind more load.
    if (loop_.Dispatch(input_per_turn, [this] { gateway_.Turn(); })) loaded_at = woke;
    deadline = gateway_.Turn();
    duty_cycle_->EndTurn(due, woke);
  }
  duty_cycle_.reset();  // Freeing everything is no work for a real-time thread.
  log_.Write(Severity::kInfo, "stopped", "Stopping, as asked.");
  return absl::OkStatus();
}

void Daemon::Adopt(const Config& reloaded) {
  config_ = reloaded;
  admin_.SetKeys(config_.accepted_keys());
  gateway_.OnReconfigured();
  log_.Write(Severity::kInfo, "reloaded", "Read the configuration again.");
}

void Daemon::Wait(Instant due, Instant load_due) {
  // A timer that falls due meanwhile waits too, since a turn of its own would cost as much as one with load.
  if (Now() < std::min(due, load_due) && loop_.Wait(load_due, Urgency::kControl)) return;
  loop_.Wait(due, gateway_.heed());
}

void Daemon::OnStopSignal(int stop_signals) {
  signalfd_siginfo signal;
  if (read(stop_signals, &signal, sizeof signal) <= 0) return;
  const Instant now = Now();
  const bool first_signal = std::exchange(stop_at_, now) == kNever;
  if (!first_signal || config_.node.pair.single || gateway_.node().role() != node::Role::kPrimary) return;
  stop_at_ = now + kStopPatience;
  if (const std::optional<std::string> refusal = gateway_.node().Switchover(now)) {
    log_.Write(Severity::kAlarm, "stopping_as_primary", "Stopping without a switchover: " + *refusal + ".");
  }
}

// A primary holds messages that peers have seen acknowledged, so it leaves them with a successor or in the journal.
bool Daemon::MayStop(Instant now) {
  if (stop_at_ == kNever) return false;
  if (now >= stop_at_) return true;
  if (gateway_.node().role() != node::Role::kPrimary) {
    relieved_at_ = std::min(relieved_at_, now);
    return now - relieved_at_ >= kLingerAfterSwitchover + config_.node.pair.suspect_after;
  }
  relieved_at_ = kNever;
  const node::Status status = gateway_.node().status();
  return status.journal == node::JournalState::kComplete && status.reading.record && !status.reading.record->standby;
}

}  // namespace hitless::host
