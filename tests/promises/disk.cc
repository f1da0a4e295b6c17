// Preloaded into the gateways, to give their disks a latency and a speed. A sync waits before it begins, so that a
// power cut meanwhile loses what it was to save.
#include <dlfcn.h>

#include <algorithm>

#include "common.h"

namespace {

uint64_t Written() {  // by this thread
  char text[256] = {};
  const int fd = open("/proc/thread-self/io", O_RDONLY | O_CLOEXEC);
  const bool known = read(fd, text, sizeof text - 1) > 0 && strstr(text, "wchar:");
  close(fd);
  return known ? atoll(strstr(text, "wchar:") + 6) : 0;
}

thread_local uint64_t waited_for;  // of those bytes
thread_local bool has_waited;      // since the last sync

void Wait(size_t bytes_to_come) {
  static const double ms = atof(getenv("DISK_MS")), mb_per_s = atof(getenv("DISK_MB_PER_S"));
  const uint64_t bytes = std::max(waited_for, Written() + bytes_to_come);
  usleep((has_waited ? 0 : ms * 1000) + (bytes - waited_for) / mb_per_s);
  waited_for = bytes, has_waited = true;
}

}  // namespace

// A direct write is on the disk at once, so it waits in its sync's place.
extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  static const auto real = reinterpret_cast<decltype(&pwrite)>(dlsym(RTLD_NEXT, "pwrite"));
  if (fcntl(fd, F_GETFL) & O_DIRECT) Wait(size);
  return real(fd, bytes, size, offset);
}

extern "C" int fdatasync(int fd) {
  static const auto real = reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "fdatasync"));
  Wait(0), has_waited = false;
  return real(fd);
}
