#include "host/loop/pool.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "host/kernel/lapse.h"
#include "host/system/clock.h"

namespace hitless::host {
namespace {

constexpr Duration kTick = 500us;
// A worker that has been called and has not come by then gets no core, and another is called.
constexpr Duration kLongestWakeUp = 1ms;
constexpr Duration kForkPerThread = 60us;
// A loop that slept would have to wait for its core again, and the others have begun only a little later than it has.
constexpr Duration kLongestSpinAtJoin = 200us;

// What the loop does by itself in a turn, at least and at most.
constexpr Duration kLoopsLeastWork = 50us;
constexpr Duration kLoopsLongestWork = 1ms;
// A loop that runs in real time can keep the workers from their cores.
constexpr Duration kLagOfJob = 10ms;
constexpr Duration kLongestStep = 5ms;
constexpr Duration kLookForHangEvery = 25ms;

}  // namespace

Pool::Job::Job(Pool& pool, Duration patience, Step step) : pool_(pool), patience_(patience), step_(std::move(step)) {
  const Lock lock(pool_.mutex_);
  pool_.jobs_.push_back(this);
}

Pool::Job::~Job() {
  while (!Stop()) std::this_thread::sleep_for(kTick);
  const Lock lock(pool_.mutex_);
  std::erase(pool_.jobs_, this);
}

void Pool::Job::Wake() {
  const Instant now = Now();
  const Lock lock(pool_.mutex_);
  due_ = std::min(due_, now);
}

bool Pool::Job::Stop() {
  const Lock lock(pool_.mutex_);
  is_stopped_ = true;
  return running_since_ == kNever;
}

Duration Pool::Job::Lateness(Instant now) const {
  const Lock lock(pool_.mutex_);
  return now - std::min({due_, running_since_, now});
}

Instant Pool::TickAfter(Instant moment) { return moment + kTick - moment.time_since_epoch() % kTick; }

Pool::Pool(unsigned threads) : workers_(threads - 1) {
  for (size_t number = 0; number < workers_.size(); ++number) {
    workers_[number].thread = std::thread([this, number] { Work(number); });
    pthread_setname_np(workers_[number].thread.native_handle(), "pool");
  }
}

Pool::~Pool() {
  Lock lock(mutex_);
  HITLESS_ASSERT(jobs_.empty());
  stopping_ = true;
  UnlockAndWake(lock, Call(workers_.size(), Now()));
  for (Worker& worker : workers_) worker.thread.join();
}

void Pool::UseWorkers(bool in_use) {
  if (in_use == in_use_) return;
  const Lock lock(mutex_);
  in_use_ = in_use;
}

void Pool::RunTogether(size_t tasks, absl::FunctionRef<void(size_t)> task) {
  HITLESS_ASSERT(tasks >= 1 && tasks <= kMostTasks);
  task_ = &task;
  unfinished_ = tasks - 1;
  unclaimed_ = (~uint64_t{0} >> (kMostTasks - tasks)) - 1;
  CallForFork();
  Instant began = Now();
  task(0);
  do {
    // The limit is for a loop that was preempted.
    cost_of_task_ += (std::min(Now() - began, 4 * cost_of_task_ + kForkPerThread) - cost_of_task_) / 4;
    CallForFork();
    began = Now();
  } while (RunTask(0));
  while (unfinished_ > 0 && Now() < began + kLongestSpinAtJoin) continue;
  for (Worker& worker : workers_) {
    if (unfinished_ == 0) return;
    const std::lock_guard wait(worker.in_fork);
  }
}

void Pool::CallForFork() {
  const int64_t tasks = std::popcount(unclaimed_.load());
  const int64_t wanted = std::min(tasks, tasks * cost_of_task_ / kForkPerThread);
  if (wanted == 0) return;
  Lock lock(mutex_);
  const int64_t awake = std::ranges::count(workers_, false, &Worker::sleeps);
  UnlockAndWake(lock, Call(std::max<int64_t>(wanted - awake, 0), Now()));
}

// Each thread prefers the same tasks in every fork, since its cache may still hold their state. It then takes from the
// end, which the others would come to last.
bool Pool::RunTask(size_t thread) {
  for (uint64_t open = unclaimed_; open != 0; open = unclaimed_) {
    const size_t last = std::bit_width(open) - 1;
    size_t task = thread;
    while (task < last && (open >> task & 1) == 0) task += threads();
    task = std::min(task, last);
    if ((unclaimed_.fetch_and(~(uint64_t{1} << task)) >> task & 1) == 0) continue;
    (*task_)(task);
    --unfinished_;
    return true;
  }
  return false;
}

Instant Pool::Dispatch(Instant now, Instant spare_until) {
  for (Worker& worker : workers_) worker.in_step.HurryIfOlderThan(kLongestStep);
  Lock lock(mutex_);
  const auto lags = [&](const Job* job) {
    return job->is_free() && std::min(job->due_, job->behind_since_) < now - kLagOfJob;
  };
  const auto has_nothing_to_do = [](const Worker& worker) { return worker.sleeps && worker.looks_at == kNever; };
  const bool must_work = !has_workers() || std::ranges::any_of(jobs_, lags);
  const bool may_work = std::ranges::all_of(workers_, has_nothing_to_do);
  now = Now();
  const Duration own_share = std::clamp(spare_until - now, kLoopsLeastWork, kLoopsLongestWork);
  const Instant until = now + (must_work ? kLoopsLongestWork : may_work ? own_share : 0s);
  for (Job* job = nullptr; now < until && (job = MostUrgent(now)) != nullptr; now = Now()) RunStep(*job, lock);
  const Instant due = NextDue();
  UnlockAndWake(lock, CallForJobs(now));
  return must_work ? due : kNever;
}

bool Pool::Help() {
  Lock lock(mutex_);
  Job* const job = MostUrgent(Now());
  if (!job) return false;
  RunStep(*job, lock);
  UnlockAndWake(lock, CallForJobs(Now()));
  return true;
}

void Pool::Work(size_t number) {
  Worker& worker = workers_[number];
  worker.wake.Acquire();
  for (Lock lock(mutex_); !stopping_; ++worker.steps) {
    const Instant now = Now();
    worker.looks_at = kLongAgo;
    Job* const job = in_use_ ? MostUrgent(now) : nullptr;
    if (unclaimed_ != 0 && !(job && job->patience_ == 0s)) {
      lock.unlock();
      worker.in_fork.lock();
      RunTask(number + 1);
      worker.in_fork.unlock();
      lock.lock();
    } else if (job) {
      worker.in_step.Take();
      RunStep(*job, lock);
      worker.in_step.Release();
    } else {
      Sleep(worker, lock);
    }
  }
}

// The last worker to fall asleep sets an alarm for the next job. Until then the others see to it.
void Pool::Sleep(Worker& worker, Lock& lock) {
  const Instant due = in_use_ ? NextDue() : kNever;
  const auto sees_to_it = [&](const Worker& other) { return &other != &worker && other.looks_at <= due; };
  const Instant alarm = std::ranges::any_of(workers_, sees_to_it) ? kNever : due;
  worker.sleeps = true;
  worker.looks_at = alarm;
  lock.unlock();
  loop_mover_.FetchIfWishedHere();
  worker.wake.AcquireUntil(alarm);
  lock.lock();
  worker.sleeps = false;
}

Pool::Job* Pool::MostUrgent(Instant now) const {
  Job* found = nullptr;
  for (Job* const job : jobs_) {
    if (job->is_free() && job->due_ <= now && (!found || job->deadline() < found->deadline())) found = job;
  }
  return found;
}

Instant Pool::NextDue() const {
  Instant due = kNever;
  for (const Job* const job : jobs_) due = job->is_free() ? std::min(due, job->due_) : due;
  return due;
}

// A job that has more to do goes behind the others.
void Pool::RunStep(Job& job, Lock& lock) {
  job.behind_since_ = std::min(job.behind_since_, std::exchange(job.due_, kNever));
  job.running_since_ = Now();
  const bool works_alone =
      std::ranges::all_of(workers_, [](const Worker& worker) { return worker.looks_at == kNever; });
  UnlockAndWake(lock, works_alone ? 0 : CallForJobs(job.running_since_));
  const Instant next = job.step_(), now = Now();
  lock.lock();
  job.running_since_ = kNever;
  job.due_ = std::min(job.due_, std::max(next, now));
  if (next > now) job.behind_since_ = kNever;
}

// One more worker is needed if a job's patience has run out, or will have before any worker looks for work.
Pool::WorkerSet Pool::CallForJobs(Instant now) {
  if (!in_use_) return 0;
  Instant first_deadline = kNever, first_look = kNever;
  int unserved = 0;
  for (const Job* const job : jobs_) {
    if (!job->is_free()) continue;
    first_deadline = std::min(first_deadline, job->deadline());
    unserved += job->deadline() <= now ? 1 : 0;
  }
  for (const Worker& worker : workers_) {
    first_look = std::min(first_look, worker.looks_at);
    unserved -= worker.looks_at <= now && worker.looks_at > now - kLongestWakeUp ? 1 : 0;
  }
  return Call(unserved > 0 || first_deadline < first_look ? 1 : 0, now);
}

// Always the first that sleep, whose caches are the warmest.
Pool::WorkerSet Pool::Call(size_t count, Instant now) {
  WorkerSet called = 0;
  for (size_t number = 0; number < workers_.size() && count > 0; ++number) {
    if (!std::exchange(workers_[number].sleeps, false)) continue;
    workers_[number].looks_at = now;
    called |= WorkerSet{1} << number;
    --count;
  }
  return called;
}

void Pool::UnlockAndWake(Lock& lock, WorkerSet called) {
  lock.unlock();
  for (; called != 0; called &= called - 1) workers_[std::countr_zero(called)].wake.Release();
}

bool Pool::Hangs(Instant now) {
  if (!hangs_ && now < looked_for_hang_at_ + kLookForHangEvery) return false;
  looked_for_hang_at_ = now;
  const Lock lock(mutex_);
  uint64_t steps = 0;
  bool is_any_wanted = false;
  Duration longest{};
  for (Worker& worker : workers_) {
    steps += worker.steps;
    is_any_wanted = is_any_wanted || worker.looks_at <= now;
    longest = std::max(longest, worker.progress.StoodStillFor(now, worker.steps, worker.in_step.is_taken()));
  }
  hangs_ = std::max(longest, progress_.StoodStillFor(now, steps, is_any_wanted)) >= kernel::kHungAfter;
  return hangs_;
}

Duration Pool::Progress::StoodStillFor(Instant now, uint64_t new_count, bool should_move) {
  if (std::exchange(count, new_count) != new_count || at == kNever) at = now;
  if (!should_move) at = kNever;
  return now - std::min(at, now);
}

}  // namespace hitless::host
