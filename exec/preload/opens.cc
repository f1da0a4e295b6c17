// A named pipe outlives the program, as inherited input does (fence/inputs.h). The filter cannot stop the reads of a
// descriptor that is opened later, so the sidecar is told of it.
#include <cstdio>

#include "preload/handles.h"

extern "C" int __open_2(const char* path, int flags);  // NOLINT(bugprone-reserved-identifier): libc's

namespace {

using namespace hitless::exec;

int Opened(int descriptor) {
  const int saved = errno;
  struct stat file {};
  if (descriptor >= 0 && HasSidecar() && fstat(descriptor, &file) == 0 && S_ISFIFO(file.st_mode) &&
      (syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) != O_WRONLY) {
    syscall(SYS_ioctl, -1, kOpenedNamedPipe);
  }
  errno = saved;
  return descriptor;
}

FILE* Opened(FILE* stream) {
  if (stream) Opened(fileno(stream));
  return stream;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

// The mode is passed like a named argument, and means nothing unless the flags ask for one.
int OurOpen(const char* path, int flags, mode_t mode) __asm__("open");
int OurOpen64(const char* path, int flags, mode_t mode) __asm__("open64");
int OurOpenAt(int folder, const char* path, int flags, mode_t mode) __asm__("openat");
int OurOpenAt64(int folder, const char* path, int flags, mode_t mode) __asm__("openat64");
int OurOpen(const char* path, int flags, mode_t mode) { return Opened(HITLESS_NEXT(open)(path, flags, mode)); }
int OurOpen64(const char* path, int flags, mode_t mode) { return Opened(HITLESS_NEXT(open64)(path, flags, mode)); }
int OurOpenAt(int folder, const char* path, int flags, mode_t mode) {
  return Opened(HITLESS_NEXT(openat)(folder, path, flags, mode));
}
int OurOpenAt64(int folder, const char* path, int flags, mode_t mode) {
  return Opened(HITLESS_NEXT(openat64)(folder, path, flags, mode));
}
FILE* fopen(const char* path, const char* mode) { return Opened(HITLESS_NEXT(fopen)(path, mode)); }
FILE* fopen64(const char* path, const char* mode) { return Opened(HITLESS_NEXT(fopen64)(path, mode)); }

// What _FORTIFY_SOURCE makes of open.
int __open_2(const char* path, int flags) { return Opened(HITLESS_NEXT(__open_2)(path, flags)); }
// NOLINTNEXTLINE(bugprone-reserved-identifier): libc's
int __open64_2(const char* path, int flags) { return __open_2(path, flags | O_LARGEFILE); }

}  // extern "C"
#pragma GCC visibility pop
