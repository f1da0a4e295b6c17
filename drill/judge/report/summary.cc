#include <fmt/format.h>

#include <algorithm>

#include "judge/report/figures.h"
#include "judge/report/report.h"

namespace hitless::judge {
namespace {

constexpr size_t kMostListed = 8;

// A few values are listed; of a soak's hundreds, the distribution says more.
std::string ListOrSpread(std::vector<double> values, int digits) {
  if (values.size() <= kMostListed) return fmt::format("{:.{}f}", fmt::join(values, ", "), digits);
  std::sort(values.begin(), values.end());
  const auto at = [&](size_t percent) {
    return fmt::format("{:.{}f}", values[(values.size() - 1) * percent / 100], digits);
  };
  return fmt::format("({} times) least {}, median {}, p90 {}, p99 {}, worst {}", values.size(), at(0), at(50), at(90),
                     at(99), at(100));
}

}  // namespace

std::string Summary(const Verdict& verdict) {
  constexpr std::array kOutcomes{"PASSED", "FAILED", "INCONCLUSIVE"};
  const Run& run = verdict.run;
  std::string text =
      fmt::format("{}: {}, seed {}{}\n", kOutcomes.at(static_cast<size_t>(verdict.outcome)), run.workload, run.seed,
                  run.scale == 1 ? "" : fmt::format(", at {} of full scale", run.scale));
  for (const Direction direction : kDirections) {
    const Figures figures = FiguresOf(verdict, direction);
    text += fmt::format("  {:8} {:>10} delivered, {} lost; p50 {:.2f} ms, p99 {:.2f} ms, worst {:.1f} ms\n",
                        kDirectionNames[direction], figures.delivered, figures.counts.lost, Milliseconds(figures.p50),
                        Milliseconds(figures.p99), Milliseconds(figures.max_stall));
  }
  std::vector<double> takeover_ms;
  std::vector<double> redundant_s;
  std::vector<double> unprotected_s;
  for (const Takeover& takeover : verdict.takeovers) {
    if (takeover.Took()) takeover_ms.push_back(Milliseconds(*takeover.Took()));
  }
  for (const Rejoin& rejoin : verdict.rejoins) {
    if (rejoin.redundant == kNever) continue;
    redundant_s.push_back(Seconds(rejoin.redundant - rejoin.timed_from));
    unprotected_s.push_back(Seconds(rejoin.redundant - rejoin.fault->begin));
  }
  if (!takeover_ms.empty()) text += fmt::format("  takeover in {} ms\n", ListOrSpread(takeover_ms, 1));
  if (!redundant_s.empty()) {
    text += fmt::format("  redundant again {} s after the return, {} s after the fault\n", ListOrSpread(redundant_s, 2),
                        ListOrSpread(unprotected_s, 2));
  }
  if (verdict.exposure.in_all > 0s) {
    text += fmt::format("  unprotected for {:.2f} s in all, {:.2f} s of it with no fault in force\n",
                        Seconds(verdict.exposure.in_all), Seconds(verdict.exposure.without_fault));
  }
  std::vector<double> stall_ms;
  for (size_t fault = 0; fault < run.faults.size(); ++fault) {
    stall_ms.push_back(Milliseconds(verdict.StallAfter(fault)));
  }
  if (stall_ms.size() > 1) text += fmt::format("  worst stall after each fault {} ms\n", ListOrSpread(stall_ms, 1));
  for (const std::string& failure : verdict.failures) text += fmt::format("  failure: {}\n", failure);
  for (const std::string& note : verdict.notes) text += fmt::format("  note: {}\n", note);
  return text;
}

}  // namespace hitless::judge
