#include "judge/messages/waits.h"

namespace hitless::judge {
namespace {

// A guest's clock is set from the host's, and may be this far behind.
constexpr Duration kClockError = 2ms;

bool Blocks(const Run& run, const Fault& fault, Direction direction) {
  if (fault.target == "application") return !run.application_is_local && !run.has_workers;
  if (direction == kInbound) return fault.action == "stop-reading" || fault.action == "withhold";
  return fault.action == "peers-stop-reading";
}

std::vector<const Fault*> BlockingFaults(const Run& run, Direction direction) {
  std::vector<const Fault*> blocking;
  for (const Fault& fault : run.faults) {
    if (Blocks(run, fault, direction)) blocking.push_back(&fault);
  }
  return blocking;
}

}  // namespace

Waits::Waits(const Run& run, Direction direction)
    : run_(run),
      bins_(run),
      by_profile_(run.profiles.size()),
      gaps_(run.associations(), BlockingFaults(run, direction)),
      series_(bins_.count()),
      after_fault_(run.faults.size()) {
  for (const Fault* fault : BlockingFaults(run, direction)) releases_.push_back(fault->end);
  std::sort(releases_.begin(), releases_.end());
}

void Waits::Add(const peer::Entry& message, Time delivered) {
  const Time due = TimeOf(message.due_ns);
  const auto next_release = std::upper_bound(releases_.begin(), releases_.end(), delivered + kClockError);
  const bool behind_fault = next_release != releases_.begin() && *(next_release - 1) > due;
  const Duration wait = std::max(Duration(0), delivered - (behind_fault ? *(next_release - 1) : due));

  by_profile_[run_.ProfileOf(message.association)].Add(wait);
  (behind_fault ? behind_faults_ : others_).Add(wait);
  if (run_.hot_association.value_or(message.association) != message.association) beside_hot_.Add(wait);
  if (delivered <= run_.load_end) ++delivered_under_load_;
  if (wait > longest_.wait) longest_ = {wait, message, delivered};
  gaps_.Add(message.association, due, delivered);

  ++series_[bins_.Of(delivered)].delivered;
  Bin& bin = series_[bins_.Of(due)];
  if (behind_fault) {
    bin.behind_fault = std::max(bin.behind_fault, wait);
  } else {
    bin.waits.Add(wait);
  }

  const auto next_fault = std::partition_point(run_.faults.begin(), run_.faults.end(),
                                               [&](const Fault& fault) { return fault.begin <= delivered; });
  if (next_fault != run_.faults.begin()) {
    Duration& longest = after_fault_[next_fault - run_.faults.begin() - 1];
    longest = std::max(longest, wait);
  }
}

Histogram Waits::All() const {
  Histogram all = others_;
  all.Add(behind_faults_);
  return all;
}

}  // namespace hitless::judge
