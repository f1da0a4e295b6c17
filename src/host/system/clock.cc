#include "host/system/clock.h"

#include <fstream>

namespace hitless::host {

// time_namespaces(7). The file is missing on a kernel without them.
Duration MonotonicClockOffset() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  for (int64_t seconds = 0, nanoseconds = 0; offsets >> clock >> seconds >> nanoseconds;) {
    if (clock == "monotonic") return seconds * 1s + nanoseconds * 1ns;
  }
  return 0s;
}

}  // namespace hitless::host
