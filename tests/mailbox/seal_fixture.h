#pragma once

#include "spools.h"

namespace hitless::mailbox::testing {

inline const MachineId kA{Side::kA};
inline const MachineId kB{Side::kB};
inline const MachineId kSpare{.name = "spare"};

// `b` has begun the second lineage with a copy of the first that ends at index 10. `a` went on alone, and is away.
class Sealing : public Spools {
 protected:
  Sealing() {
    stale = Named(Strand({"one"}), {kA, kB});
    Run();
    application->Receive();
    application->Commit({}, "after one");
    Run();
    latest = Named(Strand({"two"}), {kA});
    Lose();
    Succeed();
    application->Receive();
    SetRoll({.lineage = kFirst, .reached = {{1}, 15}, .last = {kA}, .earlier = {kB}});
  }

  static Bytes Named(Bytes log, std::vector<MachineId> keepers) {
    AppendRecord(log, ReleasesSettled{.keepers = std::move(keepers)});
    return log;
  }
  void SetRoll(Roll::Entry entry) { b().roll = Roll({std::move(entry)}); }
  void SpoolHere(const Bytes& log, uint64_t index, bool is_partial = false) {
    b().spooled_index = index;
    b().Spool(now, kFirst, {1}, log, /*exact=*/false, is_partial);
    Run(600ms);
  }
  void ReturnWith(const Bytes& log, uint64_t index) {
    Reboot(0);
    a().spooled_index = index;
    a().spooled_maker = {kA};
    a().Spool(now, kFirst, {1}, log, /*exact=*/false);
    Run(2s);
  }
  void GiveUp(const MachineId& machine) {
    b().GiveUp(machine);
    Run(600ms);
  }
  void RestartPrimaryKeepingRoll(sim::SpoolFolder folder) {
    const std::optional<Roll> roll = b().roll;
    const Bytes log(b().replicated().begin(), b().replicated().end());
    Reboot(1);
    b().roll = roll;
    b().folder = std::move(folder);
    b().Serve(now, kSecond, epoch = epoch.next(), log);
    Run(2s);
  }
  size_t CountFiles() { return a().folder.files.size() + b().folder.files.size(); }

  Bytes stale;
  Bytes latest;
};

}  // namespace hitless::mailbox::testing
