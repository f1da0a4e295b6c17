// Preloaded into one gateway, to step its wall clock and nobody else's. A time namespace cannot move that clock.
#include <dlfcn.h>

#include "common.h"

extern "C" int clock_gettime(clockid_t clock, timespec* t) {
  static const auto real = reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = real(clock, t);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    static const auto* control =
        static_cast<Control*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(getenv("CLOCK_CONTROL"), O_RDONLY), 0));
    t->tv_sec += control->clock[*getenv("CLOCK_NODE") == 'b'];
  }
  return result;
}
