// The calls of libc by which a process is born and reaped. A worker may be handed a message without ever touching a
// socket, so the sidecar is told of each, and of how it has ended. children.cc has those that run another program.
#include <sys/resource.h>
#include <sys/wait.h>

#include "preload/handles.h"

namespace {

using namespace hitless::exec;

[[gnu::constructor]] void ReportLoading() { Report({ProcessNews::Kind::kLoaded, getpid()}); }

void ReportEnd(pid_t child, int status) { Report({ProcessNews::Kind::kEnds, child, status}); }

pid_t Reap(int* status, const auto& wait) {
  int unwanted = 0;
  int* const how = status ? status : &unwanted;
  const pid_t child = wait(how);
  if (child > 0 && (WIFEXITED(*how) || WIFSIGNALED(*how))) ReportEnd(child, *how);
  return child;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

pid_t fork() noexcept {
  const pid_t child = HITLESS_NEXT(fork)();
  if (child > 0) Report({ProcessNews::Kind::kForked, child});
  return child;
}

pid_t wait(int* status) { return waitpid(-1, status, 0); }
pid_t waitpid(pid_t which, int* status, int options) {
  return Reap(status, [&](int* how) { return HITLESS_NEXT(waitpid)(which, how, options); });
}
pid_t wait3(int* status, int options, rusage* usage) noexcept { return wait4(-1, status, options, usage); }
pid_t wait4(pid_t which, int* status, int options, rusage* usage) noexcept {
  return Reap(status, [&](int* how) { return HITLESS_NEXT(wait4)(which, how, options, usage); });
}
int waitid(idtype_t kind, id_t which, siginfo_t* info, int options) {
  const int result = HITLESS_NEXT(waitid)(kind, which, info, options);
  if (result != 0 || !info || info->si_pid == 0) return result;
  if (info->si_code == CLD_EXITED) ReportEnd(info->si_pid, W_EXITCODE(info->si_status, 0));
  if (info->si_code == CLD_KILLED || info->si_code == CLD_DUMPED) ReportEnd(info->si_pid, info->si_status);
  return result;
}

}  // extern "C"
#pragma GCC visibility pop
