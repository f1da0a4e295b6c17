#include <fmt/core.h>

#include <thread>

#include "cli/pair.h"
#include "host/arbiter/arbiter.h"
#include "host/config/parts.h"
#include "host/spare/claim_lock.h"
#include "host/system/clock.h"

namespace hitless::cli {
namespace {

constexpr Duration kSettleTimeout = 5s;
constexpr Duration kStartTimeout = 15s;  // for this machine's gateway to be running; catching up may take any time

absl::Status Refusal(const host::Config& config, std::string_view why) {
  return absl::FailedPreconditionError(fmt::format("Node {} was not given back: {}.", config.self().name, why));
}

// With both holders dead, no primary is left to consent.
absl::Status Seize(const host::Config& config) {
  const auto arbiter = host::arbiter::Connect(host::ArbiterPart(config));
  const absl::StatusOr<pair::Reading> reading = arbiter.ok() ? (*arbiter)->Read() : arbiter.status();
  if (!reading.ok()) return reading.status();
  if (!reading->record || reading->record->arbiter != reading->arbiter) {
    return absl::FailedPreconditionError("the arbiter has no record of the pair; see the runbook");
  }
  pair::Record seized = *reading->record;
  ++seized.sequence;
  seized.holders.names[Index(config.node.pair.side)].clear();
  seized.holders.vacant = false;
  const absl::StatusOr<pair::Reading> after = (*arbiter)->Swap(*reading, seized);
  if (!after.ok() || after->record == seized) return after.status();
  return absl::FailedPreconditionError("the record has just changed, so a node of the pair is running");
}

std::string StateOfSpare(const host::Config& config) {
  return AskSpare(config).value_or(Json::object()).value("state", "");
}

// Runs `give` only while this machine is idle, and claims no other side.
absl::Status WithoutClaims(const host::Config& config, const std::function<absl::Status()>& give) {
  host::ClaimLock lock(config.run_dir);
  absl::Status status = lock.Reserve();
  if (!status.ok()) return status;
  status =
      StateOfSpare(config) == "idle" ? give() : absl::FailedPreconditionError("this machine has just taken a side");
  if (absl::IsFailedPrecondition(status)) lock.EndReservation();  // After any other error it may yet be given.
  return status;
}

absl::Status TakeBack(const host::Config& config, bool force) {
  host::Config away = config;
  away.away = true;
  Pair pair = Pair::Around(away);
  if (force && !pair.nodes.front().status.ok() && !pair.nodes.back().status.ok()) {
    return WithoutClaims(config, [&] { return Seize(away); });
  }
  if (absl::Status status = RelieveSpare(pair, force); !status.ok()) return status;
  const Node& mate = pair.nodes.back();
  if (!mate.Is("primary")) return absl::FailedPreconditionError(mate.name + " is not the primary");
  const Json request = {{"format", AskSpare(config).value_or(Json::object()).value("format", FormatLevel::k3_0)}};
  return WithoutClaims(config, [&] { return mate.client.Command("/hand-back", request.dump()).status(); });
}

}  // namespace

absl::Status RelieveSpare(Pair& pair, bool force) {
  const Node& holder = pair.nodes.front();
  // No application can reach a spare that has lost its side, so --force does not waive this.
  if (absl::Status saved = pair.AwaitSavedSpools(holder); !saved.ok()) return saved;
  absl::Status risk = pair.CostOfStopping(holder).status();
  if (!holder.Is("primary") || (!risk.ok() && !force)) return force ? absl::OkStatus() : risk;
  if (absl::Status status = pair.SwitchOver(force).status(); !status.ok()) return status;
  return force ? absl::OkStatus() : pair.AwaitSafeToStop(holder, kSettleTimeout).status();
}

Outcome Reclaim(const host::Config& config, bool force, Format format) {
  if (!config.spares) return Refusal(config, "the pair has no [spares], so its sides never change hands");
  if (const std::string state = StateOfSpare(config); state != "own-side") {
    if (state != "idle") return Refusal(config, "`hitless run` is not waiting on this machine as an idle spare");
    if (absl::Status status = TakeBack(config, force); !status.ok())
      return Refusal(config, std::string(status.message()));
  }
  Node self{config.self().name, host::AdminClient::Local(config)};
  for (const Instant give_up = host::Now() + kStartTimeout; !self.status.ok(); self.Refresh()) {
    if (host::Now() > give_up)
      return absl::DeadlineExceededError("It was begun, but this machine's gateway has not started.");
    std::this_thread::sleep_for(50ms);
  }
  if (format == Format::kJson) {
    PrintJson({{"result", "done"}});
  } else {
    fmt::print("This machine is node {} again. `hitless status` shows when it has caught up.\n", self.name);
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
