// Preloaded into the gateways, to give their disks a latency and a speed. A sync waits before it begins, so that a
// power cut meanwhile loses what it was to save. With DISK_LIES it saves nothing, which a check must notice.
#include <dlfcn.h>

#include "common.h"

namespace {

uint64_t Written() {  // by this thread
  char text[256] = {};
  const int fd = open("/proc/thread-self/io", O_RDONLY | O_CLOEXEC);
  const bool known = read(fd, text, sizeof text - 1) > 0 && strstr(text, "wchar:");
  close(fd);
  return known ? atoll(strstr(text, "wchar:") + 6) : 0;
}

}  // namespace

// A direct write would be on the disk before its sync has waited.
extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  static const auto real = reinterpret_cast<decltype(&pwrite)>(dlsym(RTLD_NEXT, "pwrite"));
  fcntl(fd, F_SETFL, fcntl(fd, F_GETFL) & ~O_DIRECT);
  return real(fd, bytes, size, offset);
}

extern "C" int fdatasync(int fd) {
  static const auto real = reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "fdatasync"));
  if (getenv("DISK_LIES")) return 0;
  static const double ms = atof(getenv("DISK_MS")), mb_per_s = atof(getenv("DISK_MB_PER_S"));
  thread_local uint64_t synced;
  const uint64_t written = Written();
  usleep(ms * 1000 + (written - synced) / mb_per_s);
  synced = written;
  return real(fd);
}
