#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <unistd.h>

#include <mutex>
#include <thread>

#include "cli/fleet.h"
#include "host/system/clock.h"
#include "host/system/command.h"

namespace hitless::cli {
namespace {

constexpr Duration kPollInterval = 100ms;

// Restarts one pair's machines, the standby first, and never one while the other could not carry on alone.
class PairRoll {
 public:
  PairRoll(FleetMember& member, const RollOptions& options) : member_(member), options_(options) {}

  absl::Status Run() try {
    if (!member_.record.ok()) return member_.record;
    member_.Refresh();
    if (absl::Status status = Protection(); !status.ok()) return Explain("it was not touched", status);
    if (std::any_of(nodes().begin(), nodes().end(), std::mem_fn(&Node::in_maintenance))) {
      return absl::FailedPreconditionError("it was not touched: a machine is in maintenance");
    }
    holders_ = HoldersIn(nodes().front());
    const size_t standby = nodes()[0].Is("standby") ? 0 : 1;
    const absl::Status status = Restart(standby);
    return status.ok() ? Restart(1 - standby) : status;
  } catch (const Json::exception& error) {
    return absl::DataLossError(fmt::format("a gateway's answer makes no sense: {}", error.what()));
  }

 private:
  std::vector<Node>& nodes() { return member_.pair.nodes; }

  static absl::Status Explain(const std::string& what, const absl::Status& why) {
    return absl::FailedPreconditionError(what + ": " + std::string(why.message()));
  }

  absl::Status Protection() {
    for (const Node& node : nodes()) {
      if (!node.status.ok()) return Explain(node.name, node.status.status());
      if (node.protected_pair() || (options_.force && node.has_only_flaws())) continue;
      return absl::FailedPreconditionError(Text(node.status->at("why_unprotected")));
    }
    return absl::OkStatus();
  }

  static Json HoldersIn(const Node& node) { return node.status->value("held_by", Json::object()); }

  // A side's address moves with it, so what answers there may be a spare that has replaced the machine.
  absl::Status SameMachines() {
    for (const Node& asked : nodes()) {
      for (const Node& node : nodes()) {
        const std::string holder = HoldersIn(asked).value(node.name, "");
        if (holder == holders_.value(node.name, "")) continue;
        return absl::FailedPreconditionError(fmt::format("node {} has passed to {}, which has not had the command",
                                                         node.name, holder.empty() ? "its own machine" : holder));
      }
    }
    return absl::OkStatus();
  }

  absl::Status Restart(size_t index) {
    const Node& node = nodes()[index];
    // A fleet with exposed peers is always rolled with --force, so that must not waive a loss.
    absl::Status ready = member_.pair.AwaitSavedSpools(node);
    if (ready.ok()) ready = Protection();  // It may have ended during that wait.
    if (!ready.ok()) return Explain(node.name + " was not stopped", ready);
    const absl::Status safe = options_.force ? absl::OkStatus() : member_.pair.CostOfStopping(node).status();
    if (!safe.ok()) return Explain(node.name + " was not stopped (see --force)", safe);

    const Json old_start = node.status->at("started_ms");
    const std::string command = absl::StrReplaceAll(
        options_.command,
        {{"{pair}", member_.name}, {"{node}", node.name}, {"{address}", member_.addresses[index].ToString()}});
    const absl::Status ran = host::RunCommand({"sh", "-c", command}, FromSeconds(options_.timeout_s));
    if (!ran.ok()) return Explain("the command failed for " + node.name, ran);
    const absl::Status back = AwaitProtection(node, old_start);
    return back.ok() ? SameMachines() : Explain("it did not regain protection after " + node.name + "'s turn", back);
  }

  // The same new process must keep the pair protected for a while, or a build that keeps crashing would be spread.
  absl::Status AwaitProtection(const Node& node, const Json& old_start) {
    const Instant give_up = host::Now() + FromSeconds(options_.timeout_s);
    Json steady_process;
    Instant steady_since;
    for (;; std::this_thread::sleep_for(kPollInterval)) {
      member_.Refresh();
      absl::Status status = Protection();
      const Json process = status.ok() ? node.status->at("started_ms") : Json();
      if (process == old_start) status = absl::FailedPreconditionError("its gateway has not restarted");
      const Instant now = host::Now();
      if (std::exchange(steady_process, process) != process) steady_since = now;
      if (status.ok() && now - steady_since >= FromSeconds(options_.settle_s)) return status;
      if (now > give_up) return status.ok() ? absl::DeadlineExceededError("it has not stayed protected") : status;
    }
  }

  FleetMember& member_;
  const RollOptions& options_;
  Json holders_;  // before its first turn
};

// A line for each pair as it ends, and on a terminal a bar below them.
class Progress {
 public:
  explicit Progress(size_t total) : total_(total) { Draw(); }
  ~Progress() { fmt::print(stderr, "{}", terminal_ ? "\n" : ""); }

  void Ended(const std::string& line) {
    const std::lock_guard lock(mutex_);
    fmt::print(stderr, "{}[{}/{}] {}\n", terminal_ ? "\r\033[K" : "", ++ended_, total_, line);
    Draw();
  }

 private:
  void Draw() const {
    constexpr size_t kWidth = 40;
    if (terminal_) {
      fmt::print(stderr, "[{:.<{}}] {} of {}", std::string(kWidth * ended_ / total_, '#'), kWidth, ended_, total_);
    }
  }

  const bool terminal_ = isatty(STDERR_FILENO);
  const size_t total_;
  std::mutex mutex_;
  size_t ended_ = 0;
};

}  // namespace

absl::Status RollPair(FleetMember& member, const RollOptions& options) { return PairRoll(member, options).Run(); }

Outcome FleetRoll(const FleetOptions& fleet_options, const RollOptions& options, Format format) {
  if (options.settle_s >= options.timeout_s) return absl::InvalidArgumentError("--settle must be less than --timeout");
  absl::StatusOr<std::vector<FleetMember>> fleet = ListFleet(fleet_options);
  if (!fleet.ok()) return fleet.status();

  std::vector<std::optional<absl::Status>> results(fleet->size());
  std::optional<Progress> progress(fleet->size());
  const auto roll = [&](size_t index) {
    const absl::Status& result = results[index].emplace(RollPair((*fleet)[index], options));
    progress->Ended((*fleet)[index].name + ": " + (result.ok() ? "done" : std::string(result.message())));
    return result.ok();
  };
  // The first goes alone, so that a bad build costs one pair its protection and not several.
  if (roll(0)) InParallel(fleet->size() - 1, options.at_once, [&](size_t index) { return roll(index + 1); });
  progress.reset();

  Json json = {{"done", Json::array()}, {"failed", Json::array()}, {"untouched", Json::array()}};
  for (size_t index = 0; index < results.size(); ++index) {
    const std::string& name = (*fleet)[index].name;
    if (results[index] && !results[index]->ok()) {
      json["failed"].push_back({{"pair", name}, {"why", std::string(results[index]->message())}});
    } else {
      json[results[index] ? "done" : "untouched"].push_back(name);
    }
  }
  format == Format::kJson ? PrintJson(json)
                          : fmt::print("{} done, {} failed, {} untouched.\n", json["done"].size(),
                                       json["failed"].size(), json["untouched"].size());
  return json["failed"].empty() ? Exit::kDone : Exit::kFailed;
}

}  // namespace hitless::cli
