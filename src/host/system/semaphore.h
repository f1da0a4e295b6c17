#pragma once

#include <semaphore.h>

#include <cerrno>

#include "base/assert.h"
#include "base/time.h"

namespace hitless::host {

// Instead of std::counting_semaphore, which in GCC 12 can sleep through a release.
class Semaphore {
 public:
  explicit Semaphore(unsigned count = 0) { sem_init(&semaphore_, 0, count); }
  Semaphore(const Semaphore&) = delete;
  ~Semaphore() { sem_destroy(&semaphore_); }

  void Release() { sem_post(&semaphore_); }
  void Acquire() {
    while (sem_wait(&semaphore_) != 0) HITLESS_ASSERT(errno == EINTR);
  }
  // It may give up early.
  void AcquireUntil(Instant deadline) {
    const timespec until = {deadline.time_since_epoch() / 1s, (deadline.time_since_epoch() % 1s).count()};
    deadline == kNever ? sem_wait(&semaphore_) : sem_clockwait(&semaphore_, CLOCK_MONOTONIC, &until);
  }

 private:
  sem_t semaphore_;
};

}  // namespace hitless::host
