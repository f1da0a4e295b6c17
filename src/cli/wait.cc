#include <fmt/core.h>

#include <thread>

#include "cli/pair.h"
#include "host/system/clock.h"

namespace hitless::cli {
namespace {

constexpr Duration kBetweenLooksWhileWaiting = 100ms;
constexpr Duration kBetweenReasons = 5s;

// The mate may be out of this command's reach. Its word counts whenever it answers.
std::optional<std::string> WhyWait(const Pair& pair) {
  const Node& self = pair.nodes.front();
  if (!self.status.ok()) return std::string(self.status.status().message());
  if (self.status->at("single")) return self.Is("primary") ? std::nullopt : std::optional("it does not serve yet");
  for (const Node& node : pair.nodes) {
    if (node.status.ok() && !node.redundant_pair()) return node.WhyNotRedundant();
  }
  return std::nullopt;
}

}  // namespace

Outcome Wait(const host::Config& file, std::optional<double> timeout_s, Format format) {
  const Instant give_up = timeout_s ? host::Now() + FromSeconds(*timeout_s) : kNever;
  for (Instant told_at = host::Now();; std::this_thread::sleep_for(kBetweenLooksWhileWaiting)) {
    const std::optional<std::string> why = WhyWait(Pair::Around(AsHeldNow(file)));
    if (!why) break;
    if (host::Now() >= give_up) return absl::DeadlineExceededError("The pair is not redundant: " + *why + ".");
    if (host::Now() < told_at + kBetweenReasons) continue;
    told_at = host::Now();
    fmt::print(stderr, "Still waiting: {}.\n", *why);
  }
  if (format == Format::kJson) PrintJson({{"result", "done"}});
  return Exit::kDone;
}

}  // namespace hitless::cli
