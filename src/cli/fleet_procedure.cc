// What the commands that change a fleet share: they go pair by pair, and stop at the first that fails.

#include <fmt/core.h>
#include <unistd.h>

#include <mutex>
#include <thread>

#include "cli/fleet.h"
#include "host/system/clock.h"

namespace hitless::cli {
namespace {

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

absl::StatusOr<std::string> Treat(FleetMember& member, const Procedure& procedure) try {
  if (!member.record.ok()) return member.record;
  return procedure(member);
} catch (const Json::exception& error) {
  return absl::DataLossError(fmt::format("a gateway's answer makes no sense: {}", error.what()));
}

// One that is down reads its files when it starts. One that serves has been treated with its pair.
void TreatSpares(const FleetOptions& fleet_options, const std::vector<FleetMember>& fleet, bool dry_run,
                 const SpareProcedure& procedure, Json& report) {
  absl::StatusOr<std::vector<FleetSpare>> spares = ListSpares(fleet_options, fleet);
  if (!spares.ok()) {  // The user of a fleet that has none may not be allowed to look.
    return fmt::print(stderr, "Any idle spares are passed over: {}\n", std::string(spares.status().message()));
  }
  for (FleetSpare& spare : *spares) {
    spare.Refresh();
    if (spare.state == "down") fmt::print(stderr, "spare {}: passed over, since it is down\n", spare.name);
    if (!spare.waits_for_side()) continue;
    const absl::StatusOr<std::string> result = procedure(spare, fleet);
    const std::string text = result.value_or(std::string(result.status().message()));
    fmt::print(stderr, "spare {}: {}\n", spare.name, text);
    report["spares"][spare.name] = text;
    if (result.ok()) continue;
    report["failed"].push_back({{"pair", *spare.pairs.begin()}, {"spare", spare.name}, {"why", text}});
    if (!dry_run) return;
  }
}

}  // namespace

absl::Status Explain(const std::string& what, const absl::Status& why) {
  return absl::FailedPreconditionError(what + ": " + std::string(why.message()));
}

absl::Status FleetMember::Protection(bool bears_flaws) const {
  for (const Node& node : pair.nodes) {
    if (!node.status.ok()) return Explain(node.name, node.status.status());
    if (node.redundant_pair() || (bears_flaws && node.has_only_flaws())) continue;
    return absl::FailedPreconditionError(node.WhyNotRedundant());
  }
  return absl::OkStatus();
}

// The same two processes must keep it so for a while, or a change that keeps crashing them would be spread.
absl::Status FleetMember::AwaitSteady(const ProcedureOptions& options, const std::function<absl::Status()>& condition) {
  constexpr Duration kBetweenLooks = 100ms;
  const Instant give_up = host::Now() + FromSeconds(options.timeout_s);
  Json steady_processes;
  Instant steady_since;
  for (;; std::this_thread::sleep_for(kBetweenLooks)) {
    Refresh();
    absl::Status status = condition();
    Json processes;
    for (const Node& node : pair.nodes) processes.push_back(status.ok() ? node.status->at("started_ms") : Json());
    const Instant now = host::Now();
    if (std::exchange(steady_processes, processes) != processes) steady_since = now;
    if (status.ok() && now - steady_since >= FromSeconds(options.settle_s)) return status;
    if (now > give_up) return status.ok() ? absl::DeadlineExceededError("it has not stayed protected") : status;
  }
}

Outcome TreatFleet(const FleetOptions& fleet_options, const ProcedureOptions& options, const Procedure& procedure,
                   const SpareProcedure& for_spares, Format format, bool spares_first) {
  if (options.settle_s >= options.timeout_s) return absl::InvalidArgumentError("--settle must be less than --timeout");
  absl::StatusOr<std::vector<FleetMember>> fleet = ListFleet(fleet_options);
  if (!fleet.ok()) return fleet.status();

  Json json = {
      {"done", Json::array()}, {"failed", Json::array()}, {"untouched", Json::array()}, {"what", Json::object()}};
  if (for_spares && spares_first) TreatSpares(fleet_options, *fleet, options.dry_run, for_spares, json);

  std::vector<std::optional<absl::StatusOr<std::string>>> results(fleet->size());
  std::optional<Progress> progress(fleet->size());
  const auto treat = [&](size_t index) {
    const absl::StatusOr<std::string>& result = results[index].emplace(Treat((*fleet)[index], procedure));
    progress->Ended((*fleet)[index].name + ": " + result.value_or(std::string(result.status().message())));
    return result.ok() || absl::IsCancelled(result.status()) || options.dry_run;
  };
  // The first goes alone, so that a bad change costs one pair its protection and not several.
  size_t next = 0;
  bool goes_on = json["failed"].empty();
  for (bool is_first = true; goes_on && is_first && next < fleet->size(); ++next) {
    goes_on = treat(next);
    is_first = absl::IsCancelled(results[next]->status());
  }
  if (goes_on) InParallel(fleet->size() - next, options.at_once, [&](size_t index) { return treat(next + index); });
  progress.reset();

  for (size_t index = 0; index < results.size(); ++index) {
    const std::string& name = (*fleet)[index].name;
    const auto& result = results[index];
    if (!result || absl::IsCancelled(result->status())) {
      json["untouched"].push_back(name);
    } else if (result->ok()) {
      json["done"].push_back(name);
      json["what"][name] = **result;
    } else {
      json["failed"].push_back({{"pair", name}, {"why", std::string(result->status().message())}});
    }
  }
  if (for_spares && !spares_first && json["failed"].empty())
    TreatSpares(fleet_options, *fleet, options.dry_run, for_spares, json);
  format == Format::kJson
      ? PrintJson(json)
      : fmt::print("{} {}, {} failed, {} untouched.\n", json["done"].size(), options.dry_run ? "checked" : "done",
                   json["failed"].size(), json["untouched"].size());
  return json["failed"].empty() && json["untouched"].empty() ? Exit::kDone : Exit::kFailed;
}

}  // namespace hitless::cli
