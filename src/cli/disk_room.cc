#include "cli/disk_room.h"

#include <fmt/core.h>

#include "cli/output.h"
#include "host/wal/disk_trial.h"
#include "log/disk_budget.h"

namespace hitless::cli {

std::optional<std::string> LimitsLoweredByDisk(const host::Config& config) {
  const pair::Config& pair = config.node.pair;
  const size_t room = host::WalRoom(config.state_dir);
  const size_t needed = log::DiskBudget::RoomFor(config.node.sctp);
  if (room >= needed || pair.wal_optional || (pair.single && !pair.wal_always)) return std::nullopt;
  sctp::Config lowered = config.node.sctp;
  log::DiskBudget budget(lowered);
  budget.Follow({room}, log::Replica());
  budget.LimitGrants(lowered);
  return fmt::format(
      "The limits need {} of disk, and the WAL has {}. So this machine holds at most {} of received messages, and {} "
      "of sends",
      SizeText(needed), SizeText(room), SizeText(budget.receive_memory()), SizeText(lowered.send_memory));
}

}  // namespace hitless::cli
