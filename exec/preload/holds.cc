#include "preload/holds.h"

#include <csignal>

#include "preload/calls.h"

namespace hitless::exec {
namespace {

constexpr uint64_t kCookieMask = (1 << 21) - 1;

struct Holding {
  uint64_t thread : 22 = 0;  // zero while the entry is free
  uint64_t is_copy : 1 = 0;
  uint64_t descriptor : 20 = 0;
  uint64_t cookie : 21 = 0;  // since the number may have gone to another socket

  static Holding Of(uint64_t thread, bool is_copy, int descriptor, uint64_t cookie) {
    return {thread, is_copy, static_cast<uint64_t>(descriptor), cookie & kCookieMask};
  }
  int number() const { return static_cast<int>(descriptor); }
  bool IsOf(const Handle& handle) const {
    return thread != 0 && number() == handle.descriptor && cookie == (handle.cookie & kCookieMask);
  }
  std::optional<Handle> FindCopy() const {
    const std::optional<Handle> copy = is_copy ? Find(number()) : std::nullopt;
    return copy && IsOf(*copy) ? copy : std::nullopt;
  }
};

// Not on the threads' stacks, since a signal handler may jump out of a call.
std::array<std::atomic<Holding>, 1 << 14> holdings;
std::atomic<size_t> holdings_used;
thread_local size_t last_holding = 0;

// A jump may come between any two instructions. So this names its entry from before it has it until after it has freed
// it, and the entry may be another thread's.
struct OwnHold {
  std::atomic<std::atomic<Holding>*> holding;
  std::atomic<uintptr_t> frame;
  std::atomic<pid_t> thread;
};
// The outermost first. The others are those of signals' handlers.
thread_local std::array<OwnHold, 4> own_holds;

void Release(OwnHold& own) {
  std::atomic<Holding>* const holding = own.holding;
  if (!holding) return;
  std::optional<DeferredSignals> deferred;
  for (Holding held = *holding; held.thread == static_cast<uint64_t>(own.thread);) {
    if (held.is_copy && !deferred) deferred.emplace();
    if (!holding->compare_exchange_strong(held, {})) continue;
    const int saved = errno;
    if (const std::optional<Handle> copy = held.FindCopy()) Close(*copy);
    errno = saved;
    break;
  }
  own.holding = nullptr;
}

size_t Depth() {
  size_t depth = own_holds.size();
  while (depth != 0 && !own_holds[depth - 1].holding) --depth;
  return depth;
}

bool IsOnSignalStack() {
  stack_t stack{};
  return sigaltstack(nullptr, &stack) == 0 && (stack.ss_flags & SS_ONSTACK) != 0;
}

// One that is taking a record still uses the old number. Its process may have been stopped, so the wait is bounded.
void AwaitReader(SocketSlot& slot) {
  const DeferredSignals deferred;
  timespec until{};
  clock_gettime(CLOCK_MONOTONIC, &until);
  ++until.tv_sec;
  const int error = pthread_mutex_clocklock(&slot.reading, CLOCK_MONOTONIC, &until);
  if (error == EOWNERDEAD) pthread_mutex_consistent(&slot.reading);
  if (error == 0 || error == EOWNERDEAD) pthread_mutex_unlock(&slot.reading);
}

// The child has none of the other threads, so it must not keep their sockets open.
void ForgetAfterFork() {
  const int saved = errno;
  for (size_t i = 0; i < holdings_used; ++i) {
    const Holding held = holdings[i].exchange({});
    if (held.FindCopy()) syscall(SYS_close, held.number());
  }
  for (OwnHold& own : own_holds) own.holding = nullptr;
  errno = saved;
}

[[gnu::constructor]] void WatchForks() { pthread_atfork(nullptr, nullptr, ForgetAfterFork); }

}  // namespace

void ReleaseHolds() { std::ranges::for_each(own_holds, Release); }

void ReleaseHoldsLeft(uintptr_t from, uintptr_t to) {
  for (OwnHold& own : own_holds) {
    if (IsBetween(own.frame, from, to)) Release(own);
  }
}

Hold::Hold(const Handle& handle) {
  const auto frame = reinterpret_cast<uintptr_t>(this);
  for (OwnHold& own : own_holds) {  // A call may have been left by a way that we do not see.
    if (own.holding && own.frame <= frame && !IsOnSignalStack()) Release(own);
  }
  Release(own_holds.back());
  depth_ = std::min(Depth(), own_holds.size() - 1);
  OwnHold& own = own_holds[depth_];
  const pid_t thread = own.thread = ThreadId();
  own.frame = frame;
  const Holding ours = Holding::Of(thread, /*is_copy=*/false, handle.descriptor, handle.cookie);
  for (size_t step = 0; step < holdings.size(); ++step) {
    const size_t index = (last_holding + step) % holdings.size();
    for (size_t used = holdings_used; used <= index && !holdings_used.compare_exchange_weak(used, index + 1);) {
    }
    if (holdings[index].load().thread != 0) continue;
    own.holding = &holdings[index];
    own.frame = frame;  // A handler may have used this depth meanwhile.
    if (Holding none; !holdings[index].compare_exchange_strong(none, ours)) continue;
    last_holding = index;
    return;
  }
  own.holding = nullptr;
}

Hold::~Hold() { Release(own_holds[depth_]); }

int HeldCopy() {
  const size_t depth = Depth();
  const std::atomic<Holding>* const holding = depth != 0 ? own_holds[depth - 1].holding.load() : nullptr;
  const Holding held = holding ? holding->load() : Holding{};
  return held.is_copy ? held.number() : -1;
}

void CopyForHolders(const Handle& handle) {
  for (OwnHold& own : own_holds) {  // On Linux, too, a call that a handler has interrupted holds nothing.
    if (const std::atomic<Holding>* const holding = own.holding; holding && holding->load().IsOf(handle)) Release(own);
  }
  bool any = false;
  for (size_t i = 0; i < holdings_used; ++i) {
    Holding held = holdings[i];
    if (!held.IsOf(handle)) continue;
    if (tgkill(getpid(), held.thread, 0) != 0) continue;  // It has ended, or we are a child of vfork.
    const int copy = static_cast<int>(syscall(SYS_fcntl, handle.descriptor, F_DUPFD_CLOEXEC, handle.descriptor));
    if (copy < 0) break;
    NoteCopy(handle.descriptor, copy);
    const Holding given = Holding::Of(held.thread, /*is_copy=*/true, copy, handle.cookie);
    if (!holdings[i].compare_exchange_strong(held, given)) syscall(SYS_close, copy);
    any = true;
  }
  if (any) AwaitReader(handle.slot());
}

}  // namespace hitless::exec
