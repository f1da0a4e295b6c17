#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <utility>

#include "host/system/channel.h"
#include "host/system/clock.h"

namespace hitless::host {

// What keeps the pair alive is always heard. The load may be left waiting in the kernel.
enum class Urgency { kControl, kLoad };

class Watch;

// Waits for descriptors, and calls their handlers. For one thread, but for Post and Watch::Ring.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Sleeps until `deadline`, or until something at least as urgent as `heed` is ready.
  // Returns false in the first case.
  bool Wait(Instant deadline, Urgency heed);
  // Calls the handlers of what Wait found: all control, then `between` if there is both, then the load until `budget`
  // is spent. Each works in small slices, at least one, and is called again after the next Wait if it has left
  // something. True if there was load.
  bool Dispatch(Duration budget = 1s, const std::function<void()>& between = nullptr);
  // Whether the running handler, if it is due `percent` of the budget, may begin another slice. Time is the measure,
  // because on a crowded host any count is too many.
  bool has_time(int percent) const { return Now() < handler_began_ + budget_ * percent / 100; }

  // Whether any handler has run since the last call, but for those that have said meanwhile that it was routine.
  bool PollNews() { return std::exchange(has_news_, false); }
  void NoteRoutine() { is_routine_ = true; }

  // Has the loop's thread run `task` soon, as control.
  void Post(std::function<void()> task);
  // The same, and waits for the result. Nothing comes if the task is dropped, or has not run within `patience`.
  template <typename Task>
  std::optional<std::invoke_result_t<Task>> Ask(Task task, Duration patience) {
    using Result = std::invoke_result_t<Task>;
    auto packaged = std::make_shared<std::packaged_task<Result()>>(std::move(task));
    std::future<Result> result = packaged->get_future();
    Post([packaged = std::move(packaged)] { (*packaged)(); });
    if (result.wait_for(patience) != std::future_status::ready) return std::nullopt;
    try {
      return std::optional<Result>(std::in_place, result.get());
    } catch (const std::future_error&) {
      return std::nullopt;
    }
  }
  // The loop will turn no more. Each task that waits, or is posted later, is destroyed without being run.
  void DropTasks();

 private:
  friend class Watch;

  bool Control(int operation, Watch& watch);
  [[nodiscard]] bool Add(Watch& watch);
  void Forget(Watch& watch);
  void Call(Watch& watch);
  void RunTasks();

  // Changing what is heeded costs nothing, because control is in both sets.
  FileDescriptor control_set_;
  FileDescriptor whole_set_;
  std::vector<Watch*> ready_;    // null for one that has been destroyed since
  std::vector<Watch*> refused_;  // The kernel had no room for these. Each Wait offers them again.
  size_t rotation_ = 0;
  Duration budget_{};
  Instant handler_began_;
  bool is_routine_ = false;
  bool has_news_ = false;
  FileDescriptor alarm_ = NewBell();  // Nobody reads it, since only its edges count.
  Mutex mutex_;
  std::vector<std::function<void()>> tasks_;  // These four are under that.
  bool drops_tasks_ = false;
  std::vector<Watch*> rung_;
  std::optional<Urgency> sleeps_heeding_;
  std::unique_ptr<Watch> tasks_watch_;
};

// While it lives, the loop calls `handler` whenever the descriptor is readable or has failed.
class Watch {
 public:
  // The handler may destroy the watch, if that is the last thing that it does.
  Watch(EventLoop& loop, int descriptor, Urgency urgency, std::function<void()> handler);
  // This one has no descriptor, and is only rung.
  Watch(EventLoop& loop, Urgency urgency, std::function<void()> handler)
      : Watch(loop, -1, urgency, std::move(handler)) {}
  Watch(const Watch&) = delete;
  ~Watch() { loop_.Forget(*this); }

  // For any thread: has the handler called once more. That costs a system call only if it must wake the loop.
  void Ring();
  // Whether to call the handler when the descriptor is writable, too.
  void WantWritable(bool wanted);
  bool wants_writable() const { return wants_writable_; }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  const int descriptor_;
  const Urgency urgency_;
  const std::function<void()> handler_;
  bool wants_writable_ = false;
  std::atomic<bool> is_rung_ = false;  // changed under the loop's lock
};

}  // namespace hitless::host
