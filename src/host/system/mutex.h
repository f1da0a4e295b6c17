#pragma once

#include <pthread.h>

#include "base/assert.h"

namespace hitless::host {

// Lends its holder the priority of whoever waits. With a plain mutex, an ordinary thread that was preempted while
// holding it could keep the real-time loop waiting long enough for a takeover.
class Mutex {
 public:
  Mutex() {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    HITLESS_ASSERT(pthread_mutex_init(&mutex_, &attributes) == 0);
    pthread_mutexattr_destroy(&attributes);
  }
  Mutex(const Mutex&) = delete;
  ~Mutex() { pthread_mutex_destroy(&mutex_); }

  // Nobody holds one for as long as it takes to sleep and be woken, unless preempted. So it tries for a while first.
  void lock() {
    constexpr int kTries = 1000;
    for (int tries = 0; tries < kTries; ++tries) {
      if (pthread_mutex_trylock(&mutex_) == 0) return;
    }
    HITLESS_ASSERT(pthread_mutex_lock(&mutex_) == 0);
  }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_;
};

}  // namespace hitless::host
