#include "judge/report/figures.h"

namespace hitless::judge {
namespace {

void AddCounts(const Verdict& verdict, Direction direction, size_t profile, Figures& figures) {
  const Audit::Counts& counts = verdict.audit.counts[profile][direction];
  figures.counts.sent += counts.sent;
  figures.counts.lost += counts.lost;
  figures.counts.failed += counts.failed;
  figures.counts.excused += counts.excused;
  const Findings& found = verdict.receiver(direction).findings(profile);
  figures.duplicated += found.Count(Defect::kDuplicated) + found.Count(Defect::kSeenButNotFlagged);
  figures.reordered += found.Count(Defect::kReordered);
  figures.corrupted +=
      found.Count(Defect::kCorrupted) + found.Count(Defect::kMisrouted) + found.Count(Defect::kWrongProtocol);
  (direction == kInbound ? figures.peer_retransmissions : figures.gateway_retransmissions) +=
      verdict.wire.retransmissions[profile][direction];
}

}  // namespace

Figures FiguresOf(const Verdict& verdict, std::optional<Direction> only_direction, std::optional<size_t> only_profile) {
  const size_t first = only_profile.value_or(0);
  const size_t end = only_profile ? first + 1 : verdict.run.profiles.size();
  Figures figures;
  for (size_t profile = first; profile < end; ++profile) figures.restarts += verdict.audit.restarts[profile];
  for (const Direction direction : kDirections) {
    if (only_direction.value_or(direction) != direction) continue;
    Histogram waits;
    for (size_t profile = first; profile < end; ++profile) {
      AddCounts(verdict, direction, profile, figures);
      waits.Add(verdict.receiver(direction).waits().by_profile()[profile]);
    }
    figures.delivered += waits.count();
    figures.max_stall = std::max(figures.max_stall, waits.max());
    figures.p50 = std::max(figures.p50, waits.Quantile(0.5));
    figures.p99 = std::max(figures.p99, waits.Quantile(0.99));
    figures.p999 = std::max(figures.p999, waits.Quantile(0.999));
  }
  return figures;
}

}  // namespace hitless::judge
