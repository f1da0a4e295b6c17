#pragma once

#include <set>

#include "spool/orders.h"

// A machine that has handed in its copies may fail or be retired while the seal still waits for another. So the log
// notes who has handed in, with the files that the primary then had. The note counts wherever all those files are.
// It is a release whose items are the machines.
namespace hitless::spool {

// `editions` are those of that lineage's spools on this machine.
std::set<MachineId> NotedAsHandedIn(const mailbox::Releases& releases, const Lineage& lineage,
                                    const std::set<MachineId>& machines, const std::set<SpoolDigest>& editions);
// Nothing, if the log has it all.
std::optional<Decisions::Release> NoteOfHandIns(const mailbox::Releases& releases, const Lineage& lineage,
                                                const std::set<MachineId>& handed_in,
                                                const std::set<SpoolDigest>& editions);

}  // namespace hitless::spool
