#pragma once

#include "check/circumstances.h"
#include "site/machine.h"

namespace hitless::sim {

// Decides whether the faults have destroyed the last good copy of a lineage, which alone excuses a loss.
//
// A good copy is the memory of a node that the lineage's last record names, unless that is a standby which has
// promised; a whole journal that the record names; or what a retired node is handing over.
class Copies {
 public:
  Copies(Run& run, const Arbiter& arbiter, const std::vector<Machine*>& machines, Circumstances& circumstances)
      : run_(run), arbiter_(arbiter), machines_(machines), circumstances_(circumstances) {}

  void BeforeKill(const Machine& machine);
  void OnRetired(const Machine& machine);
  void BeforeDiskDamage(const Machine& machine);
  void OnSwap();

 private:
  struct Journal {
    std::optional<uint64_t> id;
    bool of_retiree = false;
  };

  std::vector<pair::Record> LastRecords() const;
  bool HasInMemory(const Machine& machine, const pair::Record& record) const;
  // `lost` does not count as having it in memory.
  void Audit(const pair::Record& record, const Machine* lost);
  void NoteDestroyed();

  Run& run_;
  const Arbiter& arbiter_;
  const std::vector<Machine*>& machines_;
  Circumstances& circumstances_;
  std::array<Journal, 2> journals_;          // by Side, as of the last death
  std::optional<pair::Record> lone_record_;  // a single gateway keeps its own
};

}  // namespace hitless::sim
