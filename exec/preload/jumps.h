#pragma once

#include <csignal>
#include <cstdint>

#include "preload/libc.h"

// A signal's handler may jump out of a call, and then no destructor runs.
namespace hitless::exec {

// Whether a jump between these stack pointers leaves the frame. The differences wrap round if the handler has a stack
// of its own, above the call's.
inline bool IsBetween(uintptr_t frame, uintptr_t from, uintptr_t to) { return frame - from < to - from; }

// While it lasts, a jump that leaves its frame for good calls `undo`. It must be on the stack.
class IfLeft {
 public:
  using Undo = void (*)(uint64_t);

  IfLeft(Undo undo, uint64_t argument);
  IfLeft(const IfLeft&) = delete;
  ~IfLeft();
};

// This thread is unblocking signals, and so takes any that is on its way to another.
inline thread_local volatile bool is_admitting_signals = false;

// How many handlers without SA_RESTART this thread has run.
inline thread_local volatile uint32_t interruptions = 0;

// A call of ours makes many system calls before the one that waits. A signal among those must end it, as on Linux.
class CallStart {
 public:
  bool is_interrupted() const { return interruptions != interruptions_; }

 private:
  uint32_t interruptions_ = interruptions;
};

class DeferredSignals {
 public:
  DeferredSignals() { Defer(&mask_); }
  DeferredSignals(const DeferredSignals&) = delete;
  ~DeferredSignals() { Admit(); }

  // For a wait. If a handler jumps out of it, that descriptor is closed.
  Result AdmitDuring(const auto& wait, int descriptor) const {
    const IfLeft if_left([](uint64_t number) { Owned{static_cast<long>(number)}; }, descriptor);
    Admit();
    const Result result = wait();
    Defer(nullptr);
    return result;
  }

 private:
  static void Defer(sigset_t* before) {
    sigset_t deferred;
    sigfillset(&deferred);
    for (const int fault : {SIGSEGV, SIGBUS, SIGSYS, SIGTRAP}) sigdelset(&deferred, fault);  // They would kill.
    pthread_sigmask(SIG_BLOCK, &deferred, before);
  }
  void Admit() const {
    is_admitting_signals = true;
    pthread_sigmask(SIG_SETMASK, &mask_, nullptr);
    is_admitting_signals = false;
  }

  sigset_t mask_;
};

}  // namespace hitless::exec
