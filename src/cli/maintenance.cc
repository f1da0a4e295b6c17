#include <fmt/core.h>

#include <thread>

#include "cli/pair.h"
#include "host/daemon/maintenance.h"
#include "host/system/clock.h"

namespace hitless::cli {
namespace {

constexpr Duration kHandOverTimeout = 5s;

std::optional<std::string> ObjectionTo(const Pair& pair) {
  const Node& self = pair.nodes.front();
  if (self.Is("primary") && !self.WhyNotStop(self.name).empty()) return self.WhyNotRedundant();
  if (pair.nodes.size() > 1 && pair.nodes.back().in_maintenance()) return "its mate is in maintenance";
  return std::nullopt;
}

Outcome ReportMaintenance(const std::string& name, const std::optional<std::string>& reason, Format format) {
  if (format == Format::kJson) {
    PrintJson({{"maintenance", reason ? Json(*reason) : Json()}});
  } else if (reason) {
    fmt::print("Node {} is in maintenance until `hitless maintenance off`. It is primary only if it must be.\n", name);
  } else {
    fmt::print("Node {} is not in maintenance.\n", name);
  }
  return Exit::kDone;
}

absl::StatusOr<std::string> NameOfIdleSpare(const host::Config& file) {
  const absl::StatusOr<Json> spare = AskSpare(file);
  if (!spare.ok()) return spare.status();
  if (!spare->contains("pair")) return Text(spare->at("spare"));
  return absl::FailedPreconditionError(
      fmt::format("This machine serves {} now. Give that pair's file.", Text(spare->at("pair"))));
}

// An idle spare has no gateway to tell. Its next one reads the file, unless that has started meanwhile.
Outcome MaintainSpare(const host::Config& file, const std::optional<std::string>& reason, Format format) {
  if (const absl::StatusOr<std::string> before = NameOfIdleSpare(file); !before.ok()) return before.status();
  if (absl::Status written = host::WriteMaintenance(file.state_dir, reason); !written.ok()) return written;
  const absl::StatusOr<std::string> name = NameOfIdleSpare(file);
  return name.ok() ? ReportMaintenance(*name, reason, format) : name.status();
}

}  // namespace

Outcome Maintenance(const host::Config& file, const std::optional<std::string>& reason, bool force, Format format) {
  const host::Config config = AsHeldNow(file);
  if (config.away) return MaintainSpare(file, reason, format);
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
  return ReportMaintenance(self.name, reason, format);
}

}  // namespace hitless::cli
