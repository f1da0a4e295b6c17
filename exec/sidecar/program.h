#pragma once

#include <csignal>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "sidecar/system.h"

namespace hitless::exec {

inline constexpr int kOwnFailure = 125;  // an exit status, as in env(1)

// The program's processes. If its first forks the rest and leaves, as a daemon does, it lives on in those.
class Program {
 public:
  // Must come before any thread is started. From now on signals arrive on descriptor().
  Program();

  // `confine` runs in the child, just before the program.
  void Start(const std::vector<std::string>& command, const std::string& library,
             const std::map<std::string, std::string>& environment, const std::function<void()>& confine);
  // Ends it at once, with our own failure as its status.
  void Refuse();
  int descriptor() const { return signals_.get(); }
  // Deals with children that have ended, and passes on what is not a request to stop. Returns whether one came.
  bool OnSignals();
  void Signal(int number) const;
  void NoteCaller(pid_t process);  // It has made a call on an SCTP socket.
  // A process that fails before any such call may be the daemon or a neighbour. This is its status, if no call has
  // followed.
  int FailedStart(Duration allowed) const;
  // Whether a process lives that has had nothing to do with the sockets, and is no ancestor of one that has.
  bool HasHelpers() const;
  // Whether one of its processes has begun to exit, and we have not heard of its end yet.
  bool IsDying() const;

  // By a SIGKILL, and not for want of memory. False if that can no longer be told.
  bool WasKilled() const;

  static bool HasEnded(pid_t process);                      // or has begun to
  static std::optional<int> StatusOfZombie(pid_t process);  // as waitpid would give it, unless it has been reaped

  bool IsCaller(pid_t process) const { return callers_.contains(process); }  // or the ancestor of one

  bool has_ended() const { return ended_; }
  bool has_started() const { return started_; }
  bool is_running() const { return started_ && !ended_; }
  int status() const { return status_; }  // as a shell would give it

 private:
  void Reap();
  void End(int status);
  bool IsBystander(pid_t process) const;

  sigset_t inherited_mask_;
  Descriptor signals_;
  pid_t first_ = 0;          // zero once it has ended
  std::set<pid_t> heirs_;    // that it has left, or that those have; other orphans of the program do not count
  std::set<pid_t> callers_;  // with their ancestors
  size_t prune_at_ = 64;
  bool started_ = false;
  bool ended_ = false;
  Instant started_at_;
  uint64_t earlier_oom_kills_ = 0;  // on this machine
  int early_failure_ = 0;           // the status of such a process
  int status_ = 0;
};

}  // namespace hitless::exec
