#include "host/system/claim.h"

#include <sched.h>
#include <unistd.h>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

// Not pthread_setschedparam, whose lock a thread would still hold as it falls back and loses its core.
bool Schedule(pid_t thread, int policy) {
  const sched_param lowest = {.sched_priority = policy == SCHED_FIFO ? 1 : 0};
  return sched_setscheduler(thread, policy | SCHED_RESET_ON_FORK, &lowest) == 0;
}

int PolicyOf(pid_t thread) { return sched_getscheduler(thread) & ~SCHED_RESET_ON_FORK; }

}  // namespace

bool Claim::Take() {
  thread_local const pid_t self = gettid();
  pid_t nobody = kNobody;
  if (!holder_.compare_exchange_strong(nobody, self)) return false;
  taken_at_ = Now();
  return true;
}

void Claim::Release() { EndHurry(holder_.exchange(kNobody)); }

void Claim::HurryIfOlderThan(Duration age) {
  const pid_t holder = holder_;
  if (holder == kNobody || hurried_ != kNobody || Now() - age < taken_at_.load()) return;
  if (PolicyOf(0) != SCHED_FIFO || PolicyOf(holder) != SCHED_OTHER || !Schedule(holder, SCHED_FIFO)) return;
  hurried_ = holder;
  if (holder_ != holder) EndHurry(holder);  // It may have let go too early to see that.
}

void Claim::EndHurry(pid_t thread) {
  if (pid_t expected = thread; hurried_.compare_exchange_strong(expected, kNobody)) Schedule(thread, SCHED_OTHER);
}

}  // namespace hitless::host
