#include "posix/at_exit.h"

#include <pthread.h>

#include <cstdlib>
#include <map>
#include <mutex>

namespace hitless::client {
namespace {

struct ExitTasks {
  std::mutex mutex;
  std::map<const AtExit*, std::function<void()>> by_owner;
};

// It is never freed, since other threads go on during an exit. A child gets a new one, since the mutex may be held.
ExitTasks* exit_tasks = nullptr;

void RenewExitTasks() { exit_tasks = new ExitTasks; }

void RunExitTasks(int status, void* /*argument*/) {
  if (status != EXIT_SUCCESS) return;
  // A signal's handler may call `exit` while its own thread has the lock.
  const std::unique_lock lock(exit_tasks->mutex, std::try_to_lock);
  if (!lock) return;
  for (const auto& [owner, task] : exit_tasks->by_owner) task();
}

}  // namespace

AtExit::AtExit(std::function<void()> task) {
  static std::once_flag once;
  std::call_once(once, [] {
    RenewExitTasks();
    pthread_atfork(nullptr, nullptr, RenewExitTasks);
    on_exit(RunExitTasks, nullptr);  // It cannot be taken back, so the library is linked never to be unloaded.
  });
  const std::lock_guard lock(exit_tasks->mutex);
  exit_tasks->by_owner[this] = std::move(task);
}

AtExit::~AtExit() {
  const std::lock_guard lock(exit_tasks->mutex);
  exit_tasks->by_owner.erase(this);
}

}  // namespace hitless::client
