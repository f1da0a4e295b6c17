#include "base/assert.h"

#include <poll.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

namespace hitless {

void AssertionFailed(const char* condition, const char* file, int line) {
  if (AssertionsThrow::now()) throw BrokenInvariant(std::string(file) + ":" + std::to_string(line) + ": " + condition);
  // A stuck log must not keep the process from ending, and so from being started again.
  constexpr int kPatienceMs = 100;
  if (pollfd log = {STDERR_FILENO, POLLOUT}; poll(&log, 1, kPatienceMs) != 0)
    std::fprintf(stderr, "%s:%d: broken invariant: %s\n", file, line, condition);
  std::abort();
}

}  // namespace hitless
