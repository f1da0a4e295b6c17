// The calls of libc by which a signal's handler can leave a call that waits.
#include "preload/jumps.h"

#include <ucontext.h>

#include <bit>
#include <csetjmp>

#include "preload/holds.h"

extern "C" void* __libc_stack_end;

namespace hitless::exec {
namespace {

struct Undoing {
  std::atomic<uintptr_t> frame;  // zero while the entry is free
  std::atomic<IfLeft::Undo> undo;
  uint64_t argument;
};

// Not in the frames themselves, which a way out that we do not see would leave dead.
thread_local std::array<Undoing, 8> undoings;

uintptr_t AddressOf(const void* place) { return reinterpret_cast<uintptr_t>(place); }

void Forget(Undoing& undoing) {
  undoing.undo = nullptr;
  undoing.frame = 0;
}

// The stack pointer that a jump restores. glibc scrambles it, as its PTR_MANGLE says.
std::optional<uintptr_t> LandingOf([[maybe_unused]] const jmp_buf to) {
#if defined(__x86_64__) && !defined(__ILP32__)
  constexpr int kStackPointer = 6, kRotation = 17;
  uintptr_t guard = 0;
  asm("mov %%fs:0x30, %0" : "=r"(guard));
  return std::rotr(static_cast<uintptr_t>(to->__jmpbuf[kStackPointer]), kRotation) ^ guard;
#else
  return std::nullopt;
#endif
}

// A scheduler of coroutines may come back from another stack. So both must be near the top of the thread's own, above
// which glibc keeps the variables of every thread but the first.
bool IsLeftForGood(uintptr_t frame, uintptr_t landing) {
  constexpr uintptr_t kDeepest = 1 << 20;
  if (frame >= landing) return false;
  const uintptr_t top = AddressOf(gettid() == getpid() ? __libc_stack_end : &undoings);
  return landing <= top && top - frame <= kDeepest;
}

[[noreturn]] void Jump(auto next, jmp_buf to, int value) {
  const int saved = errno;
  const uintptr_t here = AddressOf(&saved), landing = LandingOf(to).value_or(0);
  for (Undoing& each : undoings) {
    if (each.frame == 0 || !IsBetween(each.frame, here, landing) || !IsLeftForGood(each.frame, landing)) continue;
    const DeferredSignals deferred;
    if (const IfLeft::Undo undo = each.undo) undo(each.argument);
    Forget(each);
  }
  landing != 0 ? ReleaseHoldsLeft(here, landing) : ReleaseHolds();
  errno = saved;
  next(to, value);
  __builtin_unreachable();
}

// A receipt is still the parent's.
[[gnu::constructor]] void ForgetAtForks() {
  pthread_atfork(nullptr, nullptr, [] { std::ranges::for_each(undoings, Forget); });
}

}  // namespace

IfLeft::IfLeft(Undo undo, uint64_t argument) {
  for (Undoing& each : undoings) {
    if (uintptr_t none = 0; !each.frame.compare_exchange_strong(none, AddressOf(this))) continue;
    each.argument = argument;
    each.undo = undo;
    return;
  }
}

IfLeft::~IfLeft() {
  for (Undoing& each : undoings) {
    if (each.frame == AddressOf(this)) Forget(each);
  }
}

}  // namespace hitless::exec

#pragma GCC visibility push(default)
extern "C" {

using hitless::exec::Jump;
using hitless::exec::ReleaseHolds;

void longjmp(jmp_buf to, int value) noexcept { Jump(HITLESS_NEXT(longjmp), to, value); }
void _longjmp(jmp_buf to, int value) noexcept { Jump(HITLESS_NEXT(_longjmp), to, value); }
void siglongjmp(sigjmp_buf to, int value) noexcept { Jump(HITLESS_NEXT(siglongjmp), to, value); }
// What _FORTIFY_SOURCE makes of all three.
void __longjmp_chk(jmp_buf to, int value) noexcept { Jump(HITLESS_NEXT(__longjmp_chk), to, value); }

int setcontext(const ucontext_t* to) noexcept {
  ReleaseHolds();
  return HITLESS_NEXT(setcontext)(to);
}
int swapcontext(ucontext_t* from, const ucontext_t* to) noexcept {
  ReleaseHolds();
  return HITLESS_NEXT(swapcontext)(from, to);
}

}  // extern "C"
#pragma GCC visibility pop
