#pragma once

#include "base/event_log.h"
#include "host/config/config.h"
#include "host/system/worker.h"

namespace hitless::host {

// Tells `on_role_change` of each role in turn, and of `stopped` however the gateway ends.
//
// The commands are run by a process of their own, the *runner*, which outlives a gateway that is killed. It notes in
// run_dir which role it has told last. If it is killed too, the next runner therefore begins by telling of the stop.
class RoleHook {
 public:
  // This program is the runner if it is started under that name.
  static constexpr std::string_view kRunnersName = "hitless-hook";
  static void BeRunner();

  explicit RoleHook(EventLog& log);

  // Never waits. Call it after a reload too, since the command may have changed.
  void Tell(const Config& config, std::string_view role);
  std::string_view role() const { return role_; }

 private:
  struct Runner {
    ~Runner();  // waits for its end

    FileDescriptor socket;
    pid_t process = 0;
  };

  absl::Status Run(const Bytes& notice);
  absl::Status StartRunner();

  EventLog& log_;
  std::string_view role_ = "stopped";
  bool is_in_use_ = false;
  std::atomic<bool> exiting_ = false;
  std::unique_ptr<Runner> runner_;  // the worker's
  Worker<Bytes> worker_;
};

}  // namespace hitless::host
