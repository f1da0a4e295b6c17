#include <fmt/format.h>

#include "judge/report/figures.h"
#include "judge/report/report.h"

namespace hitless::judge {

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
  for (const Takeover& takeover : verdict.takeovers) {
    if (takeover.Took()) takeover_ms.push_back(Milliseconds(*takeover.Took()));
  }
  for (const Rejoin& rejoin : verdict.rejoins) {
    if (rejoin.redundant != kNever) redundant_s.push_back(Seconds(rejoin.redundant - rejoin.fault->end));
  }
  if (!takeover_ms.empty()) text += fmt::format("  takeover in {:.1f} ms\n", fmt::join(takeover_ms, ", "));
  if (!redundant_s.empty()) text += fmt::format("  redundant again in {:.2f} s\n", fmt::join(redundant_s, ", "));
  for (const std::string& failure : verdict.failures) text += fmt::format("  failure: {}\n", failure);
  for (const std::string& note : verdict.notes) text += fmt::format("  note: {}\n", note);
  return text;
}

}  // namespace hitless::judge
