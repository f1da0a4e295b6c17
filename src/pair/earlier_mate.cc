#include "pair/earlier_mate.h"

namespace hitless::pair {

Findings FindingsOfEarlierMate(const NodeStatus& mate) {
  const Equipment& equipment = mate.fitness.equipment;
  Findings findings;
  findings.Note(Check::kDisk, !equipment.lacks_disk && !mate.wal_keeps_failing);
  findings.Note(Check::kFence, !equipment.lacks_fence);
  findings.Note(Check::kAddress, !equipment.lacks_address);
  findings.Note(Check::kBfd, !equipment.lacks_bfd);
  findings.Note(Check::kRoute, !equipment.lacks_route);
  findings.Note(Check::kUnsavedSpool, !mate.has_unsaved_spool);
  return findings;
}

void TellEarlierMate(const Findings& ours, NodeStatus& status) {
  Equipment& equipment = status.fitness.equipment;
  equipment.lacks_fence = ours[Check::kFence].is_flaw();
  equipment.lacks_address = ours[Check::kAddress].is_flaw();
  equipment.lacks_bfd = ours[Check::kBfd].is_flaw();
  equipment.lacks_route = ours[Check::kRoute].is_flaw();
  status.has_unsaved_spool = ours[Check::kUnsavedSpool].is_flaw();
  status.wal_keeps_failing = status.role == Role::kPrimary && ours[Check::kDisk].is_flaw();
}

}  // namespace hitless::pair
