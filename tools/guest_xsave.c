// Lets Debian 12's user-mode-linux boot on a processor with AMX. tools/guest.sh preloads it.
//
// The guest's kernel restores a process's extended registers from a buffer that predates AMX. The host takes only the
// whole area, and refuses. This hands it the same bytes, followed by zeros.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <elf.h>
#include <stdarg.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

typedef long (*Ptrace)(enum __ptrace_request, pid_t, void*, void*);

static Ptrace real_ptrace;
static char whole_area[1 << 15];  // The guest has one processor, so nothing else uses this meanwhile.

__attribute__((constructor)) static void FindRealPtrace(void) { real_ptrace = (Ptrace)dlsym(RTLD_NEXT, "ptrace"); }

long ptrace(enum __ptrace_request request, ...) {
  va_list rest;
  va_start(rest, request);
  const pid_t process = va_arg(rest, pid_t);
  void* const register_set = va_arg(rest, void*);
  struct iovec* const registers = va_arg(rest, struct iovec*);
  va_end(rest);
  if (request != PTRACE_SETREGSET || register_set != (void*)NT_X86_XSTATE || registers->iov_len > sizeof whole_area) {
    return real_ptrace(request, process, register_set, registers);
  }
  memcpy(whole_area, registers->iov_base, registers->iov_len);
  return real_ptrace(request, process, register_set, &(struct iovec){whole_area, sizeof whole_area});
}
