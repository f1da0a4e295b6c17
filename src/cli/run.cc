#include "cli/command.h"
#include "host/daemon/daemon.h"
#include "host/daemon/ownership.h"
#include "host/log.h"
#include "host/system/allocator.h"
#include "host/system/process.h"

namespace hitless::cli {

Outcome Run(const host::Config& config) {
  if (absl::Status status = host::CheckOwnership(config); !status.ok()) return status;
  const host::FileDescriptor signals = host::CatchSignals({SIGTERM, SIGINT, SIGHUP});
  const absl::StatusOr<host::FileDescriptor> state_lock = host::LockFolder(config.state_dir);
  if (!state_lock.ok()) return state_lock.status();
  std::error_code not_there_yet;
  const absl::StatusOr<host::FileDescriptor> run_lock =
      std::filesystem::equivalent(config.run_dir, config.state_dir, not_there_yet) ? host::FileDescriptor()
                                                                                   : host::LockFolder(config.run_dir);
  if (!run_lock.ok()) return run_lock.status();

  if (config.realtime_priority > 0) host::FavourThreads();
  host::TuneAllocator();
  host::Log log(config.log_format, config.pair + "/" + config.self().name);
  const absl::Status status = host::Daemon(config, log).Run(signals.get());
  return status.ok() ? Outcome(Exit::kDone) : status;
}

}  // namespace hitless::cli
