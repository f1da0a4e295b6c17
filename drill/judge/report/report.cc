#include "judge/report/report.h"

#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "judge/report/figures.h"
#include "page.h"

namespace hitless::judge {
namespace {

using Json = nlohmann::ordered_json;

double Rounded(double value) { return std::round(value * 1000) / 1000; }
double Ms(Duration duration) { return Rounded(Milliseconds(duration)); }
Json AtSeconds(const Run& run, Time time) { return time == kNever ? Json() : Json(Rounded(run.SecondsInto(time))); }

Json ToJson(const Figures& figures) {
  return {{"messages", figures.counts.sent},
          {"delivered", figures.delivered},
          {"lost", figures.counts.lost},
          {"duplicated", figures.duplicated},
          {"reordered", figures.reordered},
          {"corrupted", figures.corrupted},
          {"failed_with_association", figures.counts.failed},
          {"destroyed_and_reported", figures.counts.excused},
          {"restarts", figures.restarts},
          {"max_stall_ms", Ms(figures.max_stall)},
          {"p50_ms", Ms(figures.p50)},
          {"p99_ms", Ms(figures.p99)},
          {"p999_ms", Ms(figures.p999)},
          {"peer_retransmissions", figures.peer_retransmissions},
          {"gateway_retransmissions", figures.gateway_retransmissions}};
}

Json ToJson(const Histogram& waits) {
  return {{"messages", waits.count()},
          {"p50_ms", Ms(waits.Quantile(0.5))},
          {"p99_ms", Ms(waits.Quantile(0.99))},
          {"max_ms", Ms(waits.max())}};
}

Json ToJson(const Expectations& expect) {
  Json json{{"max_stall_ms", expect.max_stall_ms}, {"restarts", expect.restarts_allowed ? "reported" : "none"}};
  if (expect.p99_ms) json["p99_ms"] = *expect.p99_ms;
  if (expect.takeover_ms) json["takeover_ms"] = *expect.takeover_ms;
  if (expect.redundant_s) json["redundant_s"] = *expect.redundant_s;
  if (expect.takeovers) json["takeovers"] = *expect.takeovers;
  if (expect.unprotected_s) json["unprotected_s"] = *expect.unprotected_s;
  if (expect.max_gap_ms) json["max_gap_ms"] = *expect.max_gap_ms;
  return json;
}

void AddBreakdowns(const Verdict& verdict, Json& report) {
  for (const Direction direction : kDirections) {
    Json& json = report["by_direction"][kDirectionNames[direction]] = ToJson(FiguresOf(verdict, direction));
    json["max_gap_ms"] = Ms(verdict.receiver(direction).waits().longest_gap().length);
    json["not_offered"] = verdict.sender(direction).not_offered();
    json["behind_faults"] = ToJson(verdict.receiver(direction).waits().behind_faults());
    json["not_behind_faults"] = ToJson(verdict.receiver(direction).waits().others());
    if (verdict.run.hot_association) json["beside_hot"] = ToJson(verdict.receiver(direction).waits().beside_hot());
    json["carried_per_s"] = Rounded(static_cast<double>(verdict.receiver(direction).waits().delivered_under_load()) /
                                    verdict.run.SecondsInto(verdict.run.load_end));
    json["generator_lateness"] = ToJson(verdict.sender(direction).lateness());
  }
  for (size_t profile = 0; profile < verdict.run.profiles.size(); ++profile) {
    Json& json = report["by_profile"][verdict.run.profiles[profile]] = ToJson(FiguresOf(verdict, {}, profile));
    for (const Direction direction : kDirections) {
      json[kDirectionNames[direction]] = ToJson(FiguresOf(verdict, direction, profile));
    }
  }
}

Json FaultJson(const Verdict& verdict, size_t index) {
  const Fault& fault = verdict.run.faults[index];
  Json json{{"do", fault.action},
            {"target", fault.target},
            {"host", fault.host},
            {"at_s", AtSeconds(verdict.run, fault.begin)},
            {"until_s", AtSeconds(verdict.run, fault.end)},
            {"max_stall_ms", Ms(verdict.StallAfter(index))}};
  for (const Takeover& takeover : verdict.takeovers) {
    if (takeover.cause == &fault && takeover.Took()) json["takeover_ms"] = Ms(*takeover.Took());
  }
  for (const Rejoin& rejoin : verdict.rejoins) {
    if (rejoin.fault == &fault && rejoin.redundant != kNever) {
      json["redundant_s"] = Rounded(Seconds(rejoin.redundant - rejoin.timed_from));
      json["unprotected_s"] = Rounded(Seconds(rejoin.redundant - fault.begin));
    }
  }
  return json;
}

void AddRecovery(const Verdict& verdict, Json& report) {
  Json faults = Json::array();
  for (size_t index = 0; index < verdict.run.faults.size(); ++index) faults.push_back(FaultJson(verdict, index));
  report["takeovers"] = verdict.takeovers.size();
  for (const char* key : {"takeover_ms", "redundant_s"}) {
    report[key] = Json::array();
    for (const Json& fault : faults) {
      if (fault.contains(key)) report[key].push_back(fault[key]);
    }
  }
  report["unprotected_s"] = Rounded(Seconds(verdict.exposure.without_fault));
  report["unprotected_in_all_s"] = Rounded(Seconds(verdict.exposure.in_all));
  report["faults"] = std::move(faults);
}

void AddCost(const Verdict& verdict, Json& report) {
  MachineUsage busier{};
  for (const MachineUsage& machine : verdict.run.machines) {
    busier = {std::max(busier.cpu_s, machine.cpu_s), std::max(busier.peak_rss_mb, machine.peak_rss_mb)};
  }
  const PrimaryUsage used = verdict.run.primary.value_or(PrimaryUsage{.cpu_s = busier.cpu_s});
  const auto delivered = static_cast<double>(FiguresOf(verdict).delivered);
  report["cpu_us_per_message"] = delivered > 0 ? Rounded(used.cpu_s * 1e6 / delivered) : 0;
  if (used.cores_s > 0 && delivered > 0) report["cores_us_per_message"] = Rounded(used.cores_s * 1e6 / delivered);
  report["peak_rss_mb"] = Rounded(busier.peak_rss_mb);
}

void AddMissing(const Verdict& verdict, Json& report) {
  report["missing"] = Json::array();
  for (const Audit::Missing& missing : verdict.audit.missing) {
    Json ids = Json::array();
    for (const IdSet::Range& range : missing.ids.ranges()) ids.push_back({range.first, range.end - 1});
    report["missing"].push_back({{"association", missing.association},
                                 {"direction", kDirectionNames[missing.direction]},
                                 {"reach", KeyOf(missing.reach)},
                                 {"ids", std::move(ids)}});
  }
}

Json Report(const Verdict& verdict) {
  const Run& run = verdict.run;
  Json report{{"passed", verdict.outcome == Verdict::Outcome::kPassed},
              {"inconclusive", verdict.outcome == Verdict::Outcome::kInconclusive},
              {"failures", verdict.failures},
              {"notes", verdict.notes},
              {"workload", run.workload},
              {"description", run.description},
              {"subject", run.subject},
              {"steering", run.steering},
              {"profiles", run.profiles},
              {"seed", run.seed},
              {"scale", run.scale},
              {"peers", run.peers.size()},
              {"associations", run.associations()},
              {"duration_s", AtSeconds(run, run.load_end)},
              {"expect", ToJson(run.expect)}};
  report.update(ToJson(FiguresOf(verdict)));
  report["max_gap_ms"] =
      Ms(std::max(verdict.peers.waits().longest_gap().length, verdict.application.waits().longest_gap().length));
  report["aborts"] = verdict.wire.aborts;
  report["inits"] = verdict.wire.inits;
  AddCost(verdict, report);
  AddRecovery(verdict, report);
  report["generator_was_the_limit"] = verdict.generator_was_the_limit;
  report["wire_was_the_limit"] = verdict.wire_was_the_limit;
  report["wire_lateness"] = {{"p99_ms", Ms(run.wire_lateness.p99)},
                             {"max_ms", Ms(run.wire_lateness.WorstDuring(run.load_start, run.end))}};
  if (run.generator_cores_busy) report["generator_cores_busy"] = Rounded(*run.generator_cores_busy);
  report["capture"] = {{"packets", verdict.wire.packets}, {"dropped", verdict.findings.Count(Defect::kCaptureDropped)}};
  report["defects"] = Json::object();
  for (const auto& [defect, finding] : verdict.findings.all()) report["defects"][KeyOf(defect)] = finding.count;
  AddMissing(verdict, report);
  AddBreakdowns(verdict, report);
  return report;
}

Json Series(const Verdict& verdict) {
  Json series{{"bin_s", Seconds(Bins(verdict.run).width())},
              {"to_address", verdict.wire.to_address},
              {"from_machine", Json::object()},
              {"records", Json::array()}};
  for (const auto& [machine, counts] : verdict.wire.from_machine) {
    series["from_machine"][std::string(kMachineNames.at(static_cast<size_t>(machine)))] = counts;
  }
  for (const Direction direction : kDirections) {
    Json& json = series[kDirectionNames[direction]];
    for (const Waits::Bin& bin : verdict.receiver(direction).waits().series()) {
      const bool any = bin.waits.count() > 0;
      json["delivered"].push_back(bin.delivered);
      json["p50_ms"].push_back(any ? Json(Ms(bin.waits.Quantile(0.5))) : Json());
      json["max_ms"].push_back(any ? Json(Ms(bin.waits.max())) : Json());
      json["behind_fault_ms"].push_back(bin.behind_fault > 0s ? Json(Ms(bin.behind_fault)) : Json());
    }
  }
  for (const ArbiterRecord& record : verdict.run.arbiter) {
    series["records"].push_back({{"at_s", AtSeconds(verdict.run, record.seen)},
                                 {"epoch", record.epoch},
                                 {"primary", record.primary.node},
                                 {"standby", record.standby ? Json(record.standby->node) : Json()}});
  }
  return series;
}

}  // namespace

std::string JsonReport(const Verdict& verdict) { return Report(verdict).dump(2) + '\n'; }

std::string HtmlReport(const Verdict& verdict) {
  // No text in the data may be able to close the script element that holds it.
  const std::string data =
      absl::StrReplaceAll(Json{{"report", Report(verdict)}, {"series", Series(verdict)}}.dump(), {{"<", "\\u003c"}});
  return absl::StrReplaceAll(kPage, {{"/*style*/", kStyle}, {"/*data*/", data}, {"/*script*/", kScript}});
}

}  // namespace hitless::judge
