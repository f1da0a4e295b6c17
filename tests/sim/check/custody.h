#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "world/fabric.h"

namespace hitless::sim {

// Which machines have had a copy of each letter, and how each came to be without it.
//
// A letter is destroyed only if a fault took it from every machine that had it. A machine that lets go of one by
// itself, other than for a whole copy of a later epoch, has given it up, and nothing excuses that.
class Custody {
 public:
  struct Source {
    Lineage lineage;
    Epoch epoch;
    bool on_disk = false;
    bool only_in_checkpoint = false;
    bool superseded = false;  // and a successor has gone on without that checkpoint
  };
  using Holdings = std::map<uint32_t, Source>;  // by letter

  void OnHeld(Place machine, const Holdings& holdings) {
    for (const auto& [letter, source] : holdings) {
      std::set<uint32_t>& left = left_in_checkpoint_[Index(machine)];
      if (!source.only_in_checkpoint) left.erase(letter);
      holders_[Index(machine)][letter] = {source, /*destroyed=*/source.superseded && left.contains(letter)};
      if (source.on_disk) written_.insert(letter);
    }
  }
  // What the machine held of earlier epochs, and lacks now, was never acknowledged or has been committed.
  void OnWholeCopy(Place machine, Source whole, const Holdings& holdings) {
    std::erase_if(holders_[Index(machine)], [&](const auto& entry) {
      const auto& [source, destroyed] = entry.second;
      return !destroyed && source.lineage == whole.lineage && source.epoch < whole.epoch &&
             !holdings.contains(entry.first);
    });
  }
  void OnSpooling(Place machine, const Holdings& holdings) {
    for (const auto& [letter, source] : holdings) spooled_[Index(machine)][letter] = source.on_disk;
  }
  // The machine follows that lineage again, so it must keep those letters as if it had never spooled them.
  void OnSpoolReplaced(Place machine, const Lineage& lineage) {
    for (const auto& [letter, held] : holders_[Index(machine)]) {
      if (held.source.lineage == lineage) spooled_[Index(machine)].erase(letter);
    }
  }
  // A spare has removed a spool on the primary's word. Returns the letters that it no longer holds.
  std::vector<uint32_t> OnSpareRelieved(Place machine, const Holdings& holdings) {
    std::vector<uint32_t> letters;
    std::erase_if(holders_[Index(machine)], [&](const auto& entry) {
      const bool is_gone = !entry.second.destroyed && !holdings.contains(entry.first);
      if (is_gone) letters.push_back(entry.first);
      return is_gone;
    });
    return letters;
  }
  void OnFault(Place machine, const Holdings& before, const Holdings& after) {
    for (const auto& [letter, source] : before) {
      const auto left = after.find(letter);
      holders_[Index(machine)][letter] = {source, left == after.end()};
      if (left != after.end() && left->second.only_in_checkpoint && !source.only_in_checkpoint) {
        left_in_checkpoint_[Index(machine)].insert(letter);
      }
    }
  }

  // What the machine has let go of by itself, other than from a spool; and what it has taken off its disk although its
  // spool is not there yet.
  std::vector<uint32_t> GivenUp(Place machine, const Holdings& holdings) {
    std::vector<uint32_t> letters;
    for (const auto& [letter, held] : holders_[Index(machine)]) {
      const auto spooled = spooled_[Index(machine)].find(letter);
      const auto now = holdings.find(letter);
      const bool given_up = spooled == spooled_[Index(machine)].end()
                                ? now == holdings.end()
                                : spooled->second && now != holdings.end() && !now->second.on_disk;
      if (given_up && !held.destroyed) letters.push_back(letter);
    }
    return letters;
  }

  bool IsDestroyed(uint32_t letter) const {
    bool destroyed = false;
    for (const auto& holder : holders_) {
      const auto found = holder.find(letter);
      if (found != holder.end() && !found->second.destroyed) return false;
      destroyed = destroyed || found != holder.end();
    }
    return destroyed;
  }
  // The pair had given up its disks at the time, as `wal.optional` allows.
  void OnConfirmedWithoutWal(uint32_t letter) { confirmed_without_wal_.insert(letter); }
  bool WasConfirmedWithoutWal(uint32_t letter) const { return confirmed_without_wal_.contains(letter); }
  bool WasWritten(uint32_t letter) const { return written_.contains(letter); }
  // Whether it has ever been anywhere but in one machine's memory.
  bool WasReplicated(uint32_t letter) const { return written_.contains(letter) || CountHolders(letter) > 1; }
  size_t CountHolders(uint32_t letter) const {
    return std::ranges::count_if(holders_, [&](const auto& holder) { return holder.contains(letter); });
  }
  bool WasHeldBy(uint32_t letter, Place machine) const { return holders_[Index(machine)].contains(letter); }
  bool WasHeldIn(uint32_t letter, uint64_t lineage) const {
    return std::ranges::any_of(holders_, [&](const auto& holder) {
      return holder.contains(letter) && holder.at(letter).source.lineage.number() == lineage;
    });
  }

 private:
  struct Held {
    Source source;
    bool destroyed = false;
  };

  std::array<std::map<uint32_t, Held>, kMachines> holders_;       // by Place
  std::array<std::set<uint32_t>, kMachines> left_in_checkpoint_;  // a fault has left nothing else of these
  std::set<uint32_t> written_;
  std::set<uint32_t> confirmed_without_wal_;
  std::map<size_t, std::map<uint32_t, bool>> spooled_;  // by machine and letter: whether it was on the disk then
};

}  // namespace hitless::sim
