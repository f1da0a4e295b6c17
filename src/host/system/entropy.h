#pragma once

#include <sys/random.h>

#include <cstdint>

#include "base/assert.h"

namespace hitless::host {

inline uint64_t RandomNumber() {
  uint64_t number = 0;
  HITLESS_ASSERT(getrandom(&number, sizeof number, 0) == sizeof number);
  return number;
}

}  // namespace hitless::host
