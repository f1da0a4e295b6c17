// Holds up each sync for a random time: 14 ms at the median, and at most 450.
// See journal/bug-late-samples-lengthen-the-timeout.md.

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <random>

extern "C" int fdatasync(int file) {
  thread_local std::mt19937 random{std::random_device{}()};
  const double milliseconds = std::min(14 * std::lognormal_distribution<>(0, 1.3)(random), 450.0);
  usleep(static_cast<useconds_t>(1000 * milliseconds));
  return static_cast<int>(syscall(SYS_fdatasync, file));
}
