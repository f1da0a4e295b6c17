#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "host/loop/thread_mover.h"
#include "host/system/claim.h"
#include "host/system/mutex.h"
#include "host/system/semaphore.h"

namespace hitless::host {

// The threads that carry traffic: the loop's, and a *worker* for each further core. See journal/one-pool.md.
//
// All of them do two kinds of work. A *fork* runs the shards side by side while the loop waits. A *job* makes the
// system calls of one socket or one send queue, in short steps and on one thread at a time, and touches no state of the
// node. A fork goes first, so jobs fill the time in which the loop works alone.
//
// To wake a thread costs as much as ten packets do. So no descriptor wakes a worker: busy sockets are read at common
// ticks. And a worker is woken only for a job that has waited, or for a fork that is long enough to share.
//
// All calls are for the loop's thread.
class Pool {
 public:
  class Job {
   public:
    // It works for about 100 µs at most, and returns when to be called again.
    using Step = std::function<Instant()>;

    // Once it has been due for `patience`, it is worth waking a worker. One that has none even goes before a fork.
    Job(Pool& pool, Duration patience, Step step);
    Job(const Job&) = delete;
    ~Job();  // waits for the step under way

    // Makes it due. It runs after the next Dispatch at the latest.
    void Wake();
    // No step begins after this. Returns false while one is still under way.
    bool Stop();
    bool is_stopped() const { return is_stopped_; }
    // How long it has been due, or in one step.
    Duration Lateness(Instant now) const;

   private:
    friend class Pool;

    bool is_free() const { return running_since_ == kNever && !is_stopped_ && due_ != kNever; }
    Instant deadline() const { return due_ + patience_; }

    Pool& pool_;
    const Duration patience_;
    const Step step_;
    // These are under the pool's lock.
    Instant due_ = kNever;
    Instant behind_since_ = kNever;  // Each step since then has left more to do.
    Instant running_since_ = kNever;
    bool is_stopped_ = false;
  };

  static constexpr size_t kMostTasks = 64;
  // A job that has found nothing looks again at a tick, so that one wake-up serves all such jobs.
  static Instant TickAfter(Instant moment);

  explicit Pool(unsigned threads);  // with the loop's
  ~Pool();

  unsigned threads() const { return static_cast<unsigned>(workers_.size()) + 1; }
  // While they are not in use, the loop runs every job. It alone can claim a core that other programs fill.
  void UseWorkers(bool in_use);
  bool has_workers() const { return !workers_.empty() && in_use_; }

  // As in node::Environment. A worker that loses its core amid a task is lent the loop's priority, and one that hangs
  // there stops the loop, and with it the heartbeats.
  void RunTogether(size_t tasks, absl::FunctionRef<void(size_t)> task);

  // Ends a turn, and has the jobs run that are due. While the workers all sleep, the loop spends what time it has to
  // spare on them, and it helps when they lag. It works for a millisecond at most, and returns when to be called again.
  Instant Dispatch(Instant now, Instant spare_until = kLongAgo);
  // For a loop that has a moment to spare: takes one step of a job, if any is due.
  bool Help();

  // The next worker that falls asleep on that core leaves it to the loop.
  void MoveLoopTo(int core) { loop_mover_.Wish(core); }

  // Whether for a fifth of a second a worker has been in one step, or none has run though one should have.
  bool Hangs(Instant now);

 private:
  using Lock = std::unique_lock<Mutex>;
  using WorkerSet = uint64_t;

  // When a counter was last seen to move.
  struct Progress {
    uint64_t count = 0;
    Instant at = kNever;

    Duration StoodStillFor(Instant now, uint64_t new_count, bool should_move);
  };

  struct alignas(kCacheLine) Worker {
    // These three are under the pool's lock.
    bool sleeps = true;
    Instant looks_at = kNever;  // for work: when it was called, or when its sleep ends
    uint64_t steps = 0;
    Progress progress;  // the loop's
    Semaphore wake;
    Claim in_step;
    Mutex in_fork;
    std::thread thread;
  };

  void Work(size_t number);
  void Sleep(Worker& worker, Lock& lock);
  Job* MostUrgent(Instant now) const;
  Instant NextDue() const;
  void RunStep(Job& job, Lock& lock);
  bool RunTask(size_t thread);
  void CallForFork();
  WorkerSet CallForJobs(Instant now);
  WorkerSet Call(size_t count, Instant now);
  void UnlockAndWake(Lock& lock, WorkerSet called);

  std::deque<Worker> workers_;
  ThreadMover loop_mover_;

  // The loop's.
  Duration cost_of_task_ = 1ms;  // of late
  Progress progress_;
  Instant looked_for_hang_at_ = kLongAgo;
  bool hangs_ = false;

  alignas(kCacheLine) mutable Mutex mutex_;
  std::vector<Job*> jobs_;
  bool in_use_ = true;
  bool stopping_ = false;

  alignas(kCacheLine) std::atomic<uint64_t> unclaimed_ = 0;  // a bit for each task of the fork
  std::atomic<size_t> unfinished_ = 0;
  const absl::FunctionRef<void(size_t)>* task_ = nullptr;  // for whoever has claimed one
};

}  // namespace hitless::host
