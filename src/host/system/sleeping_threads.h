#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <thread>

#include "base/bytes.h"
#include "host/system/semaphore.h"

namespace hitless::host {

// Threads that each do `work` once whenever they are woken. Their owner declares them last, so that they are joined
// before anything that they use is destroyed.
class SleepingThreads {
 public:
  SleepingThreads(const char* name, size_t count, const std::function<void(unsigned number)>& work) : threads_(count) {
    for (unsigned number = 0; number < count; ++number) {
      Thread& each = threads_[number];
      each.thread = std::thread([this, &each, number, work] {
        for (each.wake.Acquire(); !stopping_; each.wake.Acquire()) work(number);
      });
      pthread_setname_np(each.thread.native_handle(), name);
    }
  }
  SleepingThreads(const SleepingThreads&) = delete;
  ~SleepingThreads() {
    stopping_ = true;
    for (Thread& each : threads_) each.wake.Release();
    for (Thread& each : threads_) each.thread.join();
  }

  void Wake(size_t number) { threads_[number].wake.Release(); }
  size_t size() const { return threads_.size(); }
  // Work that may go on for long must look at this.
  bool stopping() const { return stopping_; }

 private:
  struct alignas(kCacheLine) Thread {
    Semaphore wake;
    std::thread thread;
  };

  std::atomic<bool> stopping_ = false;
  std::deque<Thread> threads_;
};

}  // namespace hitless::host
