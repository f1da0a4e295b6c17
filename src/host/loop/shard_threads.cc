#include "host/loop/shard_threads.h"

#include <bit>

#include "host/system/clock.h"

namespace hitless::host {

ShardThreads::ShardThreads(size_t threads) : helpers_(threads) {
  for (size_t number = 0; number < threads; ++number) {
    helpers_[number].thread = std::thread([this, number] { Help(number); });
    pthread_setname_np(helpers_[number].thread.native_handle(), "shards");
  }
}

ShardThreads::~ShardThreads() {
  stopping_ = true;
  for (Helper& helper : helpers_) helper.wake.Release();
  for (Helper& helper : helpers_) helper.thread.join();
}

void ShardThreads::Run(size_t tasks, absl::FunctionRef<void(size_t)> task) {
  // A loop that slept would have to wait for its core again, and the others have begun only a little later than it has.
  constexpr Duration kLongestSpin = 200us;
  task_ = &task;
  unfinished_ = tasks - 1;
  unclaimed_ = (1U << tasks) - 2;
  for (size_t number = 0; number < std::min(tasks - 1, helpers_.size()); ++number) {
    if (!helpers_[number].is_called.exchange(true)) helpers_[number].wake.Release();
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
  Helper& helper = helpers_[number];
  for (helper.wake.Acquire(); !stopping_; helper.wake.Acquire()) {
    helper.is_called = false;
    if (unclaimed_ == 0) continue;
    const std::lock_guard lock(helper.at_work);
    Work(number + 1);
  }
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
