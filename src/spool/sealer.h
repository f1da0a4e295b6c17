#pragma once

#include "spool/disposal.h"
#include "spool/selection.h"

namespace hitless::spool {

// Decides on the primary when an ended lineage's spools may be read, and of which files they consist.
//
//   ended --> every machine that could have a later copy has handed it in, or is given up --> sealed --> released
//
// A machine that has handed in its copy has left the lineage for good, so nothing of a sealed lineage is served
// anywhere. Two sources say which machines count: the record's roll, and the keepers that the latest copy or trace
// names, which hold even if the arbiter was put back. If the copies are damaged or fall short of the roll's position,
// every machine on the roll counts, and the application is told of what is still missing then. No timer ends a wait.
// If neither source can say to whom the lineage has passed, the wait is for kUnknownSpare.
//
// A lineage's log has the seals and releases of earlier ones. So the latest is sealed first, and nothing is offered
// while any is unsealed. tests/model/sealed.pml has these rules.
class Sealer {
 public:
  // The machines that have nothing more to give.
  using HandedIn = std::set<MachineId>;

  Sealer(Collection& collection, const Disposal& disposal) : collection_(collection), disposal_(disposal) {}

  // The log must have all that the spools pass on.
  Decisions Decide(const View& view, const HandedIn& handed_in);
  // The names under which the log says that a machine is not waited for, for each lineage that may wait now.
  std::vector<SpoolDigest> MarksToGiveUp(const View& view, const MachineId& machine) const;
  // What a reading of a lineage that is on offer gives.
  Selection Select(const std::string& application, const Lineage& lineage) const;

 private:
  // One call of Decide.
  struct Round {
    const View& view;
    const HandedIn& handed_in;
    Decisions decisions;
    std::set<std::string> held_up;  // applications whose next spool is not ready
  };

  // Those that its seal names, if it has one. If one of those is missing, also the copies that can make up for it.
  std::vector<const Spool*> SpoolsOf(const std::string& application, const Lineage& lineage) const;
  // Nothing, unless one of the share's spools has gone on its owner's word.
  std::optional<Selection> SelectAfterRemoval(const mailbox::Seal::Share& share, const Lineage& lineage) const;
  std::vector<SpoolId> MissingOf(const mailbox::Seal::Share& share) const;
  std::vector<Lineage> Unreleased(const View& view) const;
  bool IsUnparked(const mailbox::Seal::Share& share, const Lineage& lineage) const;
  void TryToSeal(const Lineage& lineage, Round& round);
  void Tend(const mailbox::Seal& seal, Round& round);
  void Tend(const mailbox::Seal::Share& share, const Lineage& lineage, Round& round);
  bool Await(const std::set<MachineId>& machines, const Lineage& lineage, Round& round) const;
  std::optional<std::set<MachineId>> AwaitHandIns(const std::set<MachineId>& machines, const Lineage& lineage,
                                                  const std::vector<const Spool*>& copies, Round& round) const;
  void Dismiss(const mailbox::Seal::Share& share, const Lineage& lineage, Round& round) const;

  Collection& collection_;
  const Disposal& disposal_;
};

}  // namespace hitless::spool
