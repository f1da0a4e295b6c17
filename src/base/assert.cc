#include "base/assert.h"

#include <cstdio>
#include <cstdlib>

namespace hitless {

void AssertionFailed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: broken invariant: %s\n", file, line, condition);
  std::abort();
}

}  // namespace hitless
