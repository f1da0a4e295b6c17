#pragma once

#include <signal.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/assert.h"
#include "base/time.h"

namespace hitless::host {

// Holds this process's one thread of that name in a signal handler, once it has had time to go to sleep.
class FrozenThread {
 public:
  explicit FrozenThread(const char* name) {
    std::this_thread::sleep_for(50ms);
    wanted_ = true;
    signal(SIGUSR1, [](int) {
      for (frozen_ = true; wanted_;) std::this_thread::sleep_for(1ms);
      frozen_ = false;
    });
    HITLESS_ASSERT(tgkill(getpid(), Find(name), SIGUSR1) == 0);
    while (!frozen_) std::this_thread::yield();
  }
  FrozenThread(const FrozenThread&) = delete;
  ~FrozenThread() {
    for (wanted_ = false; frozen_;) std::this_thread::yield();
  }

 private:
  static pid_t Find(const char* name) {
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::string its_name;
      std::ifstream(task.path() / "comm") >> its_name;
      if (its_name == name) return std::stoi(task.path().filename());
    }
    return 0;
  }

  static inline std::atomic<bool> wanted_, frozen_;
};

}  // namespace hitless::host
