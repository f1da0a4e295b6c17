#include "base/assert.h"

#include <cstdio>
#include <cstdlib>
#include <string>

namespace hitless {

void AssertionFailed(const char* condition, const char* file, int line) {
  if (AssertionsThrow::now()) throw BrokenInvariant(std::string(file) + ":" + std::to_string(line) + ": " + condition);
  std::fprintf(stderr, "%s:%d: broken invariant: %s\n", file, line, condition);
  std::abort();
}

}  // namespace hitless
