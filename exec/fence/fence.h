#pragma once

#include <deque>
#include <functional>

#include "fence/effects.h"
#include "fence/filter.h"
#include "fence/held_output.h"
#include "fence/open_work.h"
#include "sidecar/poller.h"

namespace hitless::exec {

// Nobody outside the program may learn of a read or a send that can still be undone.
//
// The filter stops each system call that could be seen from outside. The fence lets it go on once all that the program
// had read and sent before it is safe. A write to standard error returns at once instead, and its bytes wait.
class Fence {
 public:
  // It is given the sidecar's end of each connection that the library asks for, with the process that has the other.
  using OnConnection = std::function<void(Descriptor, pid_t)>;

  Fence(Poller& poller, OpenWork& work, FenceCommons& commons, int commons_file, OnConnection on_connection);

  void Confine() const { filter_.Install(); }  // in the child that is to become the program
  void OnStarted();
  void OnCalls();
  // Call it whenever a fate may have changed.
  void Turn();
  // The program has died. What is left of it must not act on messages that pass to a successor, so no effect goes on.
  void Shut();
  // Once no fate can change any more. It passes on the rest of the output.
  void Finish();

  // The program has asked for what it cannot be given. The reason has been logged.
  bool must_end_program() const { return must_end_program_; }
  bool may_have_sent_kill() const { return may_have_sent_kill_; }

 private:
  struct Waiter {
    uint64_t call = 0;
    uint64_t mark = 0;
    uint64_t output = 0;  // FenceCommons::output_taken when it came
  };

  void OnCall(const seccomp_notif& call);
  bool HoldOutput(const seccomp_notif& call);
  void Connect(const seccomp_notif& call);
  void Refuse(const seccomp_notif& call);

  Poller& poller_;
  OpenWork& work_;
  FenceCommons& commons_;
  OnConnection on_connection_;
  Filter filter_;
  Effects effects_;
  HeldOutput output_;
  std::deque<Waiter> waiters_;  // in the order of their marks
  bool is_shut_ = false;
  bool must_end_program_ = false;
  bool may_have_sent_kill_ = false;
};

}  // namespace hitless::exec
