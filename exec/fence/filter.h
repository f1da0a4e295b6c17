#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>

#include <optional>
#include <vector>

#include "sidecar/system.h"

namespace hitless::exec {

// The seccomp filter that all of the program's processes inherit. A system call that it does not pass waits in the
// kernel until the sidecar has decided on it (seccomp_unotify(2)). Without a sidecar such a call fails with ENOSYS.
//
// It guards against mistakes, and not against a program that sets out to get past it.
class Filter {
 public:
  Filter();

  // In the child of a fork. It passes the outcome to the parent.
  void Install() const;
  // In the parent. Returns an errno, or zero.
  int AwaitInstalled();

  int descriptor() const { return listener_.get(); }
  std::optional<seccomp_notif> Next() const;
  bool IsWaiting(uint64_t call) const;
  // Both return false if the caller is no longer waiting.
  bool Continue(uint64_t call) const;
  bool Return(uint64_t call, int64_t result) const;  // which is a negative errno for a failure
  // Returns a copy of the descriptor to the caller, or else the reason why it cannot have one.
  bool ReturnCopy(uint64_t call, const Descriptor& descriptor) const;

 private:
  bool HasCall() const;

  std::vector<sock_filter> instructions_;
  Descriptor parents_end_, childs_end_;
  Descriptor listener_;
};

}  // namespace hitless::exec
