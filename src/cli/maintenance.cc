#include <fmt/core.h>

#include <thread>

#include "cli/pair.h"
#include "host/system/clock.h"

namespace hitless::cli {
namespace {

constexpr Duration kHandOverTimeout = 5s;

std::optional<std::string> ObjectionTo(const Pair& pair) {
  const Node& self = pair.nodes.front();
  if (self.Is("primary") && !self.WhyNotStop(self.name).empty()) return Text(self.status->at("why_unprotected"));
  if (pair.nodes.size() > 1 && pair.nodes.back().in_maintenance()) return "its mate is in maintenance";
  return std::nullopt;
}

}  // namespace

Outcome Maintenance(const host::Config& config, const std::optional<std::string>& reason, bool force, Format format) {
  Pair pair = Pair::Around(config);
  const Node& self = pair.nodes.front();
  if (!self.status.ok()) return self.status.status();
  if (const auto objection = ObjectionTo(pair); objection && reason && !force) {
    return absl::FailedPreconditionError(
        fmt::format("Node {} cannot be spared now: {}. Give --force to go on regardless.", self.name, *objection));
  }
  const Json request = reason ? Json{{"reason", *reason}} : Json::object();
  if (const auto reply = self.client.Command("/maintenance", request.dump()); !reply.ok()) return reply.status();
  const Instant give_up = host::Now() + kHandOverTimeout;
  for (; reason && self.Is("primary") && !ObjectionTo(pair) && host::Now() < give_up; pair.Refresh()) {
    std::this_thread::sleep_for(10ms);
  }

  if (format == Format::kJson) {
    PrintJson({{"maintenance", reason ? Json(*reason) : Json()}});
  } else if (reason) {
    fmt::print("Node {} is in maintenance until `hitless maintenance off`. It is primary only if it must be.\n",
               self.name);
  } else {
    fmt::print("Node {} is not in maintenance.\n", self.name);
  }
  return Exit::kDone;
}

}  // namespace hitless::cli
