#pragma once

#include "host/daemon/backups.h"
#include "host/spare/repertoire.h"

namespace hitless::host {

// Does for a machine's maintenance, while that serves no pair, what its gateway would: keeps the backup at the arbiter
// of its first pair, and restores it to a new disk.
class IdleMaintenance {
 public:
  IdleMaintenance(const Repertoire& repertoire, EventLog& log);

  // At each answer of that arbiter, which must not outlive this.
  void OnReading(arbiter::Arbiter& arbiter, const pair::Reading& reading);

 private:
  const std::filesystem::path state_dir_;
  EventLog& log_;
  EventLoop answers_;
  Backups backups_;
};

}  // namespace hitless::host
