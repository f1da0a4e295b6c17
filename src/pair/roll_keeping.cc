#include "pair/roll_keeping.h"

namespace hitless::pair {
namespace {

// These keep the record small. A lineage that is left out counts as unknown, and so many former holders ago a machine
// has nothing that later ones lack.
constexpr size_t kMostLineages = 16;
constexpr size_t kMostEarlierMachines = 6;

MachineId HolderOf(const Record& record, Side side) { return MachineId::Of(side, record.holders.of(side)); }

void Enrol(const Record& record, Roll::Entry& entry) {
  std::vector<MachineId> named = {HolderOf(record, record.primary.side)};
  if (record.standby) named.push_back(HolderOf(record, record.standby->side));
  std::vector<MachineId> earlier;
  for (const std::vector<MachineId>* machines : {&entry.last, &entry.earlier}) {
    for (const MachineId& machine : *machines) {
      const bool is_new = std::ranges::count(named, machine) + std::ranges::count(earlier, machine) == 0;
      if (is_new && earlier.size() < kMostEarlierMachines) earlier.push_back(machine);
    }
  }
  entry.last = std::move(named);
  entry.earlier = std::move(earlier);

  // An epoch begins without a position. Within one, the position goes only when the pair stops writing a WAL.
  if (record.wal.is_waived()) return;
  if (record.wal.position > 0) {
    entry.reached = {record.epoch, record.wal.position};
  } else if (entry.reached.epoch == record.epoch) {
    entry.reached = {};
  }
}

Roll Continue(const std::optional<Record>& before, const Record& next, bool is_founded) {
  if (next.primary.incarnation == Incarnation{}) return before ? before->roll.known : Roll();
  std::vector<Roll::Entry> entries;
  if (before) std::ranges::copy(before->roll.known.entries(), std::back_inserter(entries));
  auto entry = std::ranges::find(entries, next.lineage, &Roll::Entry::lineage);
  if (entry == entries.end()) {
    if (entries.size() == kMostLineages) entries.erase(entries.begin());
    entry = entries.insert(entries.end(), {.lineage = next.lineage});
    if (!is_founded) entry->earlier = {HolderOf(next, Side::kA), HolderOf(next, Side::kB), {Side::kA}, {Side::kB}};
  }
  Enrol(next, *entry);
  return Roll(std::move(entries));
}

}  // namespace

Roll RollAfter(const std::optional<Record>& before, const Record& next) {
  return Continue(before, next, /*is_founded=*/true);
}

Roll RollPresumed(const std::optional<Record>& before, const Record& next) {
  return Continue(before, next, /*is_founded=*/false);
}

Roll RollWithout(const Roll& roll, std::span<const Lineage> released) {
  std::vector<Roll::Entry> entries;
  std::ranges::copy_if(roll.entries(), std::back_inserter(entries),
                       [&](const Roll::Entry& entry) { return std::ranges::count(released, entry.lineage) == 0; });
  return Roll(std::move(entries));
}

}  // namespace hitless::pair
