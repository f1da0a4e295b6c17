#include <fmt/chrono.h>

#include "cli/command.h"
#include "cli/output.h"
#include "host/arbiter/record_json.h"
#include "host/config/parts.h"

namespace hitless::cli {

Outcome History(const host::Config& config, Format format) {
  if (config.node.pair.single) return absl::FailedPreconditionError("a single gateway has no arbiter, and no history");
  const auto arbiter = host::arbiter::Connect(host::ArbiterPart(config));
  if (!arbiter.ok()) return arbiter.status();
  const auto history = (*arbiter)->History();
  if (!history.ok()) return history.status();

  Json json = Json::array();
  Table table = {{"EPOCH", "BEGAN (UTC)", "PRIMARY", "WHY", "ASSOCIATIONS", "LASTED"}};
  for (auto start = history->begin(); start != history->end(); ++start) {
    const pair::Record& record = start->record;
    const bool current = start + 1 == history->end();
    // Two machines' clocks may disagree.
    const Duration lasted =
        std::max<Duration>((current ? std::chrono::system_clock::now() : start[1].at) - start->at, 0s);
    const std::string began =
        fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(start->at), start->at.time_since_epoch() / 1ms % 1000);
    const bool ended = record.reason == pair::Reason::kEnded;
    const Json primary = ended ? Json() : Json(config.machines.at(Index(record.primary.side)).name);
    const std::string spare = ended ? "" : pair::GivenName(record.holders.of(record.primary.side));
    const std::string why(host::arbiter::NameOf(record.reason));
    const bool inherited =
        !ended && record.reason != pair::Reason::kFirstStart && record.reason != pair::Reason::kColdStart;
    json.push_back({{"epoch", record.epoch.value},
                    {"began", began},
                    {"primary", primary},
                    {"held_by", spare.empty() ? Json() : Json(spare)},
                    {"reason", why},
                    {"inherited", inherited},
                    {"lasted_ms", lasted / 1ms},
                    {"current", current}});
    table.push_back({std::to_string(record.epoch.value), began, Text(primary) + (spare.empty() ? "" : " on " + spare),
                     why, inherited ? "kept" : "none inherited", TimeText(lasted) + (current ? " so far" : "")});
  }
  format == Format::kJson ? PrintJson(json) : PrintTable(table);
  return Exit::kDone;
}

}  // namespace hitless::cli
