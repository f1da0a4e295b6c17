#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>

#include "base/bytes.h"
#include "host/system/mutex.h"
#include "host/system/sleeping_threads.h"

namespace hitless::host {

// The threads that help the loop with Environment::RunTogether. They sleep between its calls.
//
// Each thread prefers one task, whose state its cache may still hold, and then takes any that nobody has begun. So does
// the loop. A thread that gets no core therefore costs only its help. One that loses its core amid a task is lent the
// loop's priority, and one that hangs stops the loop, and with it the heartbeats.
class ShardThreads {
 public:
  explicit ShardThreads(size_t threads);

  // The caller does task 0.
  void Run(size_t tasks, absl::FunctionRef<void(size_t)> task);

 private:
  struct alignas(kCacheLine) Helper {
    std::atomic<bool> is_called = false;
    Mutex at_work;
  };

  void Help(size_t number);
  void Work(size_t preferred);

  alignas(kCacheLine) std::atomic<uint32_t> unclaimed_ = 0;  // a bit for each task
  std::atomic<size_t> unfinished_ = 0;
  const absl::FunctionRef<void(size_t)>* task_ = nullptr;  // for whoever has claimed one
  std::deque<Helper> helpers_;
  SleepingThreads threads_;
};

}  // namespace hitless::host
