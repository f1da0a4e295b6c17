#pragma once

#include "base/event_log.h"
#include "host/config/config.h"
#include "host/daemon/backup_slot.h"

namespace hitless::host {

// The operator's lasting commands are on the machines' disks. The arbiter keeps a backup of them, for a machine whose
// disk has missed one or is new, and whose mate cannot tell it.
//
// Each side has a backup of the blocks, which only a primary writes. Each machine has one of its
// maintenance, which counts only for a new disk.
class Backups {
 public:
  using Reason = std::optional<std::string>;  // for maintenance

  Backups(const Config& config, EventLoop& loop, EventLog& log);

  // Call it before each of the following. `arbiter` must stay valid for those.
  void Look(Instant now, arbiter::Arbiter& arbiter, const pair::Reading& reading);

  // Each returns false while the arbiter is yet to answer, and true once it has that or has failed.
  bool KeepBlocks(const sctp::Blocks& blocks);  // for a primary
  bool KeepMaintenance(const Reason& reason);
  bool has_blocks() const { return has_blocks_; }  // the last that were to be kept

  // For a node that is neither primary nor standby.
  sctp::Blocks RecallBlocks();
  // Nothing until the arbiter has answered.
  std::optional<Reason> RecallMaintenance();

 private:
  bool Keep(BackupSlot& slot, const std::string& text, std::string_view what);

  const Side side_;
  EventLog& log_;
  std::array<BackupSlot, 2> blocks_;  // by Side
  BackupSlot maintenance_;
  bool has_blocks_ = false;
  Instant now_;
  arbiter::Arbiter* arbiter_ = nullptr;
  pair::Reading reading_;
  std::map<std::string_view, std::string> failed_;  // the text that was last reported, by what it is of
};

}  // namespace hitless::host
