// The calls of libc by which a signal handler can leave a call that waits, and no destructor runs.
#include <csetjmp>

#include "preload/holds.h"

namespace {

[[noreturn]] void Jump(auto next, jmp_buf to, int value) {
  hitless::exec::ReleaseHold();
  next(to, value);
  __builtin_unreachable();
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void longjmp(jmp_buf to, int value) noexcept { Jump(HITLESS_NEXT(longjmp), to, value); }
void _longjmp(jmp_buf to, int value) noexcept { Jump(HITLESS_NEXT(_longjmp), to, value); }
void siglongjmp(sigjmp_buf to, int value) noexcept { Jump(HITLESS_NEXT(siglongjmp), to, value); }
// What _FORTIFY_SOURCE makes of all three.
void __longjmp_chk(jmp_buf to, int value) noexcept { Jump(HITLESS_NEXT(__longjmp_chk), to, value); }

}  // extern "C"
#pragma GCC visibility pop
