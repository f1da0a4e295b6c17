#include "host/loop/shard_threads.h"

#include <sys/resource.h>
#include <sys/syscall.h>

#include <bit>

#include "host/system/clock.h"
#include "host/system/process.h"

namespace hitless::host {
namespace {

// As in sched_setattr(2), for which the C library has no declaration.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 1;  // SCHED_FLAG_RESET_ON_FORK
  int32_t niceness = 0;
  uint32_t priority = 0;
  Duration slice{};
  Duration deadline{};
  Duration period{};
};

// A turn waits for the slowest of its threads, whereas the gateway's other threads have queues. So a thread that works
// on turns outranks those, if the gateway is favoured at all. From Linux 6.12 its shorter slice also gets it a core as
// soon as it wakes. See journal/commits-beside-shards.md.
void OutrankIoThreads() {
  thread_local bool has_tried = false;
  if (has_tried || (sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) != SCHED_OTHER) return;
  has_tried = true;
  SchedulingAttributes attributes{.niceness = kArbitersNiceness + 2, .slice = 1500us};
  if (getpriority(PRIO_PROCESS, 0) == kGatewaysNiceness) syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

ShardThreads::ShardThreads(size_t threads)
    : helpers_(threads), threads_("shards", threads, std::bind_front(&ShardThreads::Help, this)) {}

void ShardThreads::Run(size_t tasks, absl::FunctionRef<void(size_t)> task) {
  // A loop that slept would have to wait for its core again, and the others have begun only a little later than it has.
  constexpr Duration kLongestSpin = 200us;
  OutrankIoThreads();
  task_ = &task;
  unfinished_ = tasks - 1;
  unclaimed_ = (1U << tasks) - 2;
  for (size_t number = 0; number < std::min(tasks - 1, helpers_.size()); ++number) {
    if (!helpers_[number].is_called.exchange(true)) threads_.Wake(number);
  }
  task(0);
  Work(tasks - 1);
  for (const Instant until = Now() + kLongestSpin; unfinished_ > 0 && Now() < until;) {
  }
  for (Helper& helper : helpers_) {
    if (unfinished_ == 0) return;
    const std::lock_guard wait(helper.at_work);
  }
}

void ShardThreads::Help(size_t number) {
  OutrankIoThreads();
  Helper& helper = helpers_[number];
  helper.is_called = false;
  if (unclaimed_ == 0) return;
  const std::lock_guard lock(helper.at_work);
  Work(number + 1);
}

void ShardThreads::Work(size_t preferred) {
  for (uint32_t open = unclaimed_; open != 0; open = unclaimed_) {
    const size_t task = (open >> preferred & 1) != 0 ? preferred : std::countr_zero(open);
    if ((unclaimed_.fetch_and(~(1U << task)) >> task & 1) == 0) continue;
    (*task_)(task);
    --unfinished_;
  }
}

}  // namespace hitless::host
