#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/log_stamp.h"

namespace hitless {

// The machine that a side was set up with has the empty name. Any other has the same name on either side.
struct MachineId {
  Side side = Side::kA;
  std::string name;

  static MachineId Of(Side side, const std::string& name) { return {name.empty() ? side : Side::kA, name}; }
  friend auto operator<=>(const MachineId&, const MachineId&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.side, self.name); }
};

// Stands for any spare that a lineage may have passed to, when nothing says which. Only an operator ends a wait for it.
inline const MachineId kUnknownSpare{.name = "unknown-spare"};

// Which machines have held the living lineage, and each ended one whose spools are not released yet, and how far those
// are known to have got. It is part of the arbiter's record. A lineage that it lacks may have been on any machine.
//
// It never changes, so that the record stays cheap to copy.
class Roll {
 public:
  struct Entry {
    Lineage lineage;
    LogStamp reached;                // Some disk had the log up to here. Zero if that is not known.
    std::vector<MachineId> last;     // the primary and the standby of its last record
    std::vector<MachineId> earlier;  // the latest first

    bool Names(const MachineId& machine) const {
      return std::ranges::count(last, machine) + std::ranges::count(earlier, machine) > 0;
    }
    friend bool operator==(const Entry&, const Entry&) = default;
  };

  Roll() = default;
  explicit Roll(std::vector<Entry> entries)
      : entries_(std::make_shared<const std::vector<Entry>>(std::move(entries))) {}

  // The oldest first.
  std::span<const Entry> entries() const { return entries_ ? *entries_ : std::span<const Entry>(); }
  const Entry* Find(const Lineage& lineage) const {
    const std::span<const Entry> all = entries();
    const auto found = std::ranges::find(all, lineage, &Entry::lineage);
    return found == all.end() ? nullptr : &*found;
  }
  bool HasOtherThan(const Lineage& living) const { return entries().size() > (Find(living) != nullptr ? 1 : 0); }
  // Whether that machine may be waited for, since some lineage but the living one has ended.
  bool MayAwait(const MachineId& machine, const Lineage& living) const {
    return HasOtherThan(living) &&
           std::ranges::any_of(entries(), [&](const Entry& entry) { return entry.Names(machine); });
  }

  friend bool operator==(const Roll& a, const Roll& b) { return std::ranges::equal(a.entries(), b.entries()); }

 private:
  std::shared_ptr<const std::vector<Entry>> entries_;
};

}  // namespace hitless
