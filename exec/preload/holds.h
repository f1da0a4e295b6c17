#pragma once

#include "preload/handles.h"

// On Linux a call holds its socket, and goes on if another thread closes the descriptor. Ours are made of several
// system calls, which name the socket by its number. So whoever closes it first gives each such call a copy.
namespace hitless::exec {

// Says, while it lasts, that this thread is in a call on that socket. It must be on the stack.
class Hold {
 public:
  explicit Hold(const Handle& handle);
  Hold(const Hold&) = delete;
  ~Hold();

 private:
  size_t depth_;  // how many of the thread's calls a signal's handler had interrupted
};

// Ends this thread's holds: all, or those that a jump between these stack pointers leaves.
void ReleaseHolds();
void ReleaseHoldsLeft(uintptr_t from, uintptr_t to);
// The copy that this thread's innermost call has been given, or -1.
int HeldCopy();
// Before a descriptor is closed or replaced.
void CopyForHolders(const Handle& handle);

}  // namespace hitless::exec
