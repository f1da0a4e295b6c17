#include <fmt/format.h>

#include <thread>

#include "cli/pair.h"
#include "host/system/clock.h"

namespace hitless::cli {
namespace {

constexpr Duration kGiveUpTimeout = 15s;
constexpr Duration kGiveUpPoll = 50ms;

// The others that spools still wait for, once the pair has recorded that none waits for this machine.
absl::StatusOr<std::vector<std::string>> AwaitGivenUp(Pair& pair, const std::string& machine) {
  for (const Instant deadline = host::Now() + kGiveUpTimeout; host::Now() < deadline;) {
    std::this_thread::sleep_for(kGiveUpPoll);
    pair.Refresh();
    const absl::StatusOr<const Node*> primary = pair.Primary();
    if (!primary.ok()) break;
    const auto awaited = (*primary)->status->value("spools_wait_for", std::vector<std::string>());
    if (std::ranges::count(awaited, machine) == 0 && (*primary)->client.Command("/sync").ok()) return awaited;
  }
  return absl::DeadlineExceededError("The pair has not confirmed it. Look at `hitless status`, and try again.");
}

}  // namespace

Outcome SpoolGiveUp(const host::Config& config, const std::string& machine, Format format) {
  Pair pair = Pair::Around(config);
  const auto reply = pair.CommandPrimary("/spool/give-up", {{"machine", machine}});
  if (!reply.ok()) return reply.status();
  const absl::StatusOr<std::vector<std::string>> others = AwaitGivenUp(pair, machine);
  if (!others.ok()) return others.status();
  if (format == Format::kJson) {
    PrintJson({{"result", "done"}, {"machine", machine}, {"spools_wait_for", *others}});
    return Exit::kDone;
  }
  fmt::print("No spool waits for {} any more. If it returns with a later copy, that is kept for `spool export`.\n",
             machine);
  if (!others->empty()) fmt::print("Spools still wait for {}.\n", fmt::join(*others, " and "));
  return Exit::kDone;
}

}  // namespace hitless::cli
