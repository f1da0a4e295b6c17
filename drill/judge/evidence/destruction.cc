#include "judge/evidence/destruction.h"

#include <algorithm>

namespace hitless::judge {
namespace {

// Faults with the same time in the workload are injected one after the other, within this.
constexpr Duration kTogether = 100ms;

// A machine that has come back since the record named it is another incarnation, and holds nothing.
bool LosesMemory(const Run& run, const std::string& machine, Time named, Time time) {
  return std::any_of(run.faults.begin(), run.faults.end(), [&](const Fault& fault) {
    return fault.IsLethal() && fault.host == machine && fault.begin <= time + kTogether &&
           (time < fault.end || named < fault.begin);
  });
}

// A machine that was already paused or cut off still holds the lineage of that time, though another may have begun.
Time OutOfTouchSince(const Run& run, const Fault& blow) {
  Time since = blow.begin;
  for (const Fault& fault : run.faults) {
    const bool silences =
        fault.action == "pause" || fault.action == "isolate" || fault.action == "deaf" || fault.action == "mute";
    if (silences && fault.host == blow.host && blow.begin < fault.end) since = std::min(since, fault.begin);
  }
  return since;
}

// Whether a fault leaves nothing of the primary's state, in a memory or on a disk that will be seen again.
bool DestroysEveryCopy(const Run& run, const Fault& fault) {
  if (!fault.IsLethal() || !fault.IsOnMachine()) return false;
  const Time since = OutOfTouchSince(run, fault);
  auto next = std::partition_point(run.arbiter.begin(), run.arbiter.end(),
                                   [&](const ArbiterRecord& record) { return record.seen <= since; });
  if (next == run.arbiter.begin()) return true;  // Not a pair.
  while (next != run.arbiter.end() && next->seen <= fault.begin && next->lineage == (next - 1)->lineage) ++next;
  const ArbiterRecord& record = *(next - 1);
  if (!record.standby) return fault.host == record.primary.node && (fault.action == "wipe" || fault.end == kNever);
  // While the record names a standby, the two memories are all there is.
  return LosesMemory(run, record.primary.node, record.seen, fault.begin) &&
         LosesMemory(run, record.standby->node, record.seen, fault.begin);
}

}  // namespace

Time LastDestruction(const Run& run) {
  Time last = Time::min();
  for (const Fault& fault : run.faults) {
    if (DestroysEveryCopy(run, fault)) last = fault.begin + kTogether;
  }
  return last;
}

}  // namespace hitless::judge
