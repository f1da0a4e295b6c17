// Preloaded into a gateway. While the file `hold` exists, its disk takes writes into a cache and flushes nothing.
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int fdatasync(int file) {
  constexpr useconds_t kLookEveryUs = 1000;
  while (access("hold", F_OK) == 0) usleep(kLookEveryUs);
  return static_cast<int>(syscall(SYS_fdatasync, file));
}
