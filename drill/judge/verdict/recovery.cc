#include "judge/verdict/recovery.h"

#include <algorithm>

namespace hitless::judge {
namespace {

// A machine that is back may yet be dropped for its absence. A record counts only if it lasts this long.
constexpr Duration kSettled = 1s;

// The index of the record in force at that time.
size_t RecordAt(const Run& run, Time time) {
  const auto next = std::partition_point(run.arbiter.begin() + 1, run.arbiter.end(),
                                         [&](const ArbiterRecord& record) { return record.seen <= time; });
  return next - run.arbiter.begin() - 1;
}

// What only a peer or a remote application does is load, which the pair must bear with its standby.
bool StrikesThePair(const Fault& fault) {
  return fault.IsOnMachine() || fault.target == "arbiter" || fault.action == "switchover" ||
         fault.action.starts_with("cut-");
}

bool TakesMachineOut(const Fault& fault) {
  return fault.action == "cut-link" ||
         (fault.IsOnMachine() && fault.action != "cut-arbiter" && fault.action != "switchover");
}

// The latest fault to strike the old primary during its term, or else the latest to cut a network under it.
const Fault* FindCause(const Run& run, const Term& before, const Term& term) {
  const Fault* on_primary = nullptr;
  const Fault* on_link = nullptr;
  for (const Fault& fault : run.faults) {
    if (fault.begin > term.seen || fault.end < term.seen - kSettled) continue;
    if (fault.host == kMachineNames.at(static_cast<size_t>(before.machine))) on_primary = &fault;
    if (fault.action == "cut-link" || fault.action == "cut-network") on_link = &fault;
  }
  for (const Fault& fault : run.faults) {
    const bool is_switchover = fault.action == "switchover" && fault.begin > before.seen && fault.begin <= term.seen;
    if (is_switchover && (on_primary == nullptr || on_primary->begin < fault.begin)) on_primary = &fault;
  }
  return on_primary != nullptr ? on_primary : on_link;
}

// A record that names a process which the fault killed is out of date, however long it stands.
bool IsRedundant(const Run& run, const ArbiterRecord& record, const Fault& fault) {
  if (!record.standby) return false;
  if (!fault.IsLethal()) return true;
  const ArbiterRecord& before = run.arbiter[RecordAt(run, fault.begin)];
  const std::optional<Member> victim = before.primary.node == fault.host ? before.primary : before.standby;
  return record.primary != victim && record.standby != victim;
}

Time FindRedundancy(const Run& run, const Fault& fault, Time back, Time until) {
  Time since = kNever;
  for (size_t index = RecordAt(run, back); index < run.arbiter.size(); ++index) {
    const ArbiterRecord& record = run.arbiter[index];
    if (record.seen >= until || (since != kNever && record.seen - since >= kSettled)) break;
    since = IsRedundant(run, record, fault) ? std::min(since, std::max(record.seen, back)) : kNever;
  }
  return since;
}

bool IsRedundantAt(const Run& run, Time time) {
  const ArbiterRecord& record = run.arbiter[RecordAt(run, time)];
  return record.standby && std::all_of(run.faults.begin(), run.faults.end(), [&](const Fault& fault) {
           if (fault.begin > time || !fault.IsOnMachine()) return true;
           return IsRedundant(run, record, fault) && !(fault.action == "pause" && time < fault.OutUntil());
         });
}

}  // namespace

std::optional<Duration> Takeover::Took() const {
  if (cause == nullptr || first_packet == kNever) return std::nullopt;
  return first_packet - cause->begin;
}

std::vector<Takeover> FindTakeovers(const Run& run, const std::vector<Time>& first_output) {
  const std::vector<Term> terms = TermsOf(run);
  std::vector<Takeover> takeovers;
  for (size_t index = 1; index < terms.size(); ++index) {
    takeovers.push_back({terms[index], FindCause(run, terms[index - 1], terms[index]), first_output[index]});
  }
  return takeovers;
}

std::vector<Rejoin> FindRejoins(const Run& run) {
  std::vector<Rejoin> rejoins;
  for (const Fault& fault : run.faults) {
    if (run.arbiter.empty() || !TakesMachineOut(fault)) continue;
    // A spare's arrival counts as the machine's return, timed from the fault. One that fails to arrive is late.
    const bool falls_to_spare = fault.replaced != kNever || (fault.spare_waits && fault.end >= run.end);
    const Time back = fault.OutUntil(), timed_from = falls_to_spare ? fault.begin : fault.end;
    if (timed_from >= run.end) continue;
    Time until = run.end;
    for (const Fault& other : run.faults) {
      const bool hinders = TakesMachineOut(other) || other.action == "cut-arbiter" || other.host == "arbiter";
      const bool outlasts = &other != &fault && other.OutUntil() > timed_from;
      if (hinders && outlasts) until = std::min(until, other.begin);
    }
    // If another fault is still in force, the clock starts when that one ends.
    if (until <= timed_from) continue;
    rejoins.push_back({&fault, timed_from, back < until ? FindRedundancy(run, fault, back, until) : kNever, until});
  }
  return rejoins;
}

Exposure FindExposure(const Run& run) {
  Exposure exposure;
  if (run.arbiter.empty()) return exposure;
  std::vector<Time> changes{run.load_start, run.end};
  for (const ArbiterRecord& record : run.arbiter) changes.push_back(record.seen);
  for (const Fault& fault : run.faults) changes.insert(changes.end(), {fault.begin, fault.OutUntil()});
  std::erase_if(changes, [&](Time time) { return time < run.load_start || time > run.end; });
  std::sort(changes.begin(), changes.end());
  for (size_t index = 0; index + 1 < changes.size(); ++index) {
    const Time from = changes[index];
    if (IsRedundantAt(run, from)) continue;
    exposure.in_all += changes[index + 1] - from;
    if (std::none_of(run.faults.begin(), run.faults.end(),
                     [&](const Fault& fault) { return fault.begin <= from && from < fault.OutUntil(); })) {
      exposure.without_fault += changes[index + 1] - from;
    }
  }
  return exposure;
}

std::vector<Time> FindNeedlessDrops(const Run& run) {
  constexpr Duration kAftermath = 3s;
  std::vector<Time> drops;
  for (size_t index = 1; index < run.arbiter.size(); ++index) {
    const ArbiterRecord &before = run.arbiter[index - 1], &record = run.arbiter[index];
    if (!before.standby || record.standby || record.epoch != before.epoch) continue;
    if (record.seen < run.load_start || record.seen > run.end) continue;
    const auto explains = [&](const Fault& fault) {
      return StrikesThePair(fault) && fault.begin <= record.seen && record.seen - kAftermath < fault.OutUntil();
    };
    if (std::ranges::none_of(run.faults, explains)) drops.push_back(record.seen);
  }
  return drops;
}

std::vector<const Fault*> FindUnansweredFaults(const Run& run, const std::vector<Takeover>& takeovers) {
  std::vector<const Fault*> unanswered;
  for (const Fault& fault : run.faults) {
    if (run.arbiter.empty() || !fault.IsLethal()) continue;
    const ArbiterRecord& record = run.arbiter[RecordAt(run, fault.begin)];
    if (record.primary.node != fault.host || !record.standby) continue;
    const auto follows = [&](const Takeover& takeover) {
      return takeover.term.seen >= fault.begin && takeover.term.seen - kSettled < fault.end;
    };
    if (std::none_of(takeovers.begin(), takeovers.end(), follows)) unanswered.push_back(&fault);
  }
  return unanswered;
}

}  // namespace hitless::judge
