#include "host/system/secure_random.h"

#include <sys/random.h>

#include <cerrno>

#include "base/assert.h"

namespace hitless::host {

uint64_t SecureRandom::Next() {
  while (left_ == 0) {
    const ssize_t size = getrandom(pool_.data(), sizeof pool_, 0);
    HITLESS_ASSERT(size > 0 || errno == EINTR);
    if (size > 0) left_ = static_cast<size_t>(size) / sizeof(uint64_t);
  }
  return pool_[--left_];
}

}  // namespace hitless::host
