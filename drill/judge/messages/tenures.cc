#include "judge/messages/tenures.h"

#include <algorithm>

#include "application/entries.h"
#include "judge/evidence/binary_file.h"
#include "judge/evidence/destruction.h"

namespace hitless::judge {
namespace {

using peer::Entry;
using peer::Record;

template <typename Predicate>
std::optional<Record> FindRecord(const Tenure& tenure, Predicate matches) {
  BinaryFile<Record> file(tenure.path);
  while (const Record* record = file.Next()) {
    if (tenure.Covers(*record) && matches(record->entry)) return *record;
  }
  return std::nullopt;
}

bool HasConfirmedCommit(const Tenure& tenure, uint64_t after = 0) {
  const auto confirms = [&](const Entry& entry) { return entry.kind == drill::kCommitConfirmed && entry.id > after; };
  return FindRecord(tenure, confirms).has_value();
}

bool HasHadSpool(const Tenure& tenure) {
  return FindRecord(tenure, [](const Entry& entry) { return entry.kind == drill::kSpooled; }).has_value();
}

bool Names(const Entry& checkpoint, const Tenure& tenure) {
  return static_cast<uint64_t>(checkpoint.due_ns) == tenure.resumed.entry.id;
}

std::optional<uint64_t> FindSpooledCommit(const Run& run, const Tenure& lost, std::span<const Tenure> later) {
  std::optional<uint64_t> best;
  const auto improves = [&](const Entry& entry) {
    return entry.kind == drill::kSpooled && Names(entry, lost) && entry.size > best;
  };
  for (const Tenure& tenure : later) {
    while (const std::optional<Record> spooled = FindRecord(tenure, improves)) best = spooled->entry.size;
  }
  // With every good copy destroyed, a stale one may come back. It says nothing of the commits that came after it.
  const bool stale = best && LastDestruction(run) >= TimeOf(lost.resumed.time_ns) && HasConfirmedCommit(lost, *best);
  return stale ? std::nullopt : best;
}

// Only a new lineage starts without the checkpoint. A gateway with no arbiter leaves no record to hold it to.
bool MayHaveLostCheckpoint(const Run& run, const Tenure& tenure) {
  if (!run.expect.restarts_allowed) return false;
  constexpr std::chrono::seconds kSeenWithin{1};
  const auto begins_lineage = [&](const ArbiterRecord& before, const ArbiterRecord& after) {
    return after.lineage != before.lineage && after.seen > TimeOf(tenure.resumed.time_ns) &&
           after.seen < tenure.succeeded + kSeenWithin;
  };
  return run.arbiter.empty() ||
         std::adjacent_find(run.arbiter.begin(), run.arbiter.end(), begins_lineage) != run.arbiter.end();
}

// An instance may sleep through its twin's whole tenure and the loss of that lineage, so that nobody is left to depose
// it. It then owns the next lineage, with nothing of its twin's checkpoint: to us, a new tenure that makes a cold
// start.
std::optional<Tenure> SplitOffFork(Tenure& tenure, const Tenure& heir) {
  Tenure fork{.path = tenure.path, .resumed = heir.resumed, .forked = true};
  const auto loss = FindRecord(fork, [](const Entry& entry) { return entry.kind == drill::kStateLost; });
  if (!loss) return std::nullopt;
  fork.resumed = {loss->time_ns, {.id = tenure.resumed.entry.id}};
  if (!HasConfirmedCommit(fork, heir.resumed.entry.size)) return std::nullopt;
  tenure.until = TimeOf(loss->time_ns);
  return fork;
}

void AddForks(std::vector<Tenure>& tenures) {
  for (size_t index = 0, count = tenures.size(); index < count; ++index) {
    const auto succeeds = [&](const Tenure& heir) {
      return Names(heir.resumed.entry, tenures[index]) && HasConfirmedCommit(heir);
    };
    const auto heir = std::find_if(tenures.begin(), tenures.end(), succeeds);
    if (heir == tenures.end()) continue;
    if (const std::optional<Tenure> fork = SplitOffFork(tenures[index], *heir)) tenures.push_back(*fork);
  }
}

// From the last back through the checkpoints. A tenure that is passed over left no commit behind.
void FollowCheckpoints(const Run& run, std::span<Tenure> tenures) {
  for (size_t heir = tenures.size() - 1, index = heir; index-- > 0;) {
    Tenure& tenure = tenures[index];
    const Record& resumed = tenures[heir].resumed;
    tenure.succeeded = TimeOf(resumed.time_ns);
    const uint64_t named_commit = Names(resumed.entry, tenure) ? resumed.entry.size : 0;
    if (resumed.entry.due_ns == 0 && MayHaveLostCheckpoint(run, tenure) && HasConfirmedCommit(tenure, named_commit)) {
      tenures[heir].is_cold_start = true;
      tenure.followed_by_spool = std::ranges::any_of(tenures.subspan(heir), HasHadSpool);
      tenure.inherited = FindSpooledCommit(run, tenure, tenures.subspan(heir));
      heir = index;
    } else if (Names(resumed.entry, tenure)) {
      tenure.inherited = resumed.entry.size;
      heir = index;
    } else {
      tenure.inherited = 0;
    }
  }
}

}  // namespace

std::vector<Tenure> FindTenures(const Run& run) {
  std::vector<Tenure> tenures;
  for (const std::filesystem::path& path : run.application_records) {
    BinaryFile<Record> file(path);
    const Record* first = file.Next();
    if (first == nullptr) continue;  // It was killed at birth.
    if (first->entry.kind != drill::kResumed) throw std::runtime_error(path.string() + " is not a tenure's record");
    tenures.push_back({path, *first});
  }
  AddForks(tenures);
  std::sort(tenures.begin(), tenures.end(), [](auto& a, auto& b) { return a.resumed.time_ns < b.resumed.time_ns; });
  // An instance that slept through its whole term begins its tenure last of all, and can commit nothing.
  while (tenures.size() > 1 && !HasConfirmedCommit(tenures.back())) tenures.pop_back();
  if (!tenures.empty()) FollowCheckpoints(run, tenures);
  return tenures;
}

}  // namespace hitless::judge
