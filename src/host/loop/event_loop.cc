#include "host/loop/event_loop.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

namespace hitless::host {

EventLoop::EventLoop() : control_set_(epoll_create1(EPOLL_CLOEXEC)), whole_set_(epoll_create1(EPOLL_CLOEXEC)) {
  HITLESS_ASSERT(control_set_.valid() && whole_set_.valid());
  for (const int set : {control_set_.get(), whole_set_.get()}) {
    epoll_event event = {.events = EPOLLIN | EPOLLET};
    HITLESS_ASSERT(epoll_ctl(set, EPOLL_CTL_ADD, alarm_.get(), &event) == 0);
  }
  tasks_watch_ = std::make_unique<Watch>(*this, Urgency::kControl, [this] { RunTasks(); });
}

EventLoop::~EventLoop() = default;

bool EventLoop::Wait(Instant deadline, Urgency heed) {
  constexpr Duration kOfferAgainAfter = 10ms;
  const Instant now = Now();
  std::erase_if(refused_, [this](Watch* watch) { return Add(*watch); });
  if (!refused_.empty()) deadline = std::min(deadline, now + kOfferAgainAfter);
  ready_.clear();
  {
    const std::lock_guard lock(mutex_);
    if (std::ranges::any_of(rung_, [&](const Watch* watch) { return watch->urgency_ <= heed; })) deadline = now;
    if (deadline > now) sleeps_heeding_ = heed;
  }
  const Duration left = std::max(deadline, now) - now;
  const timespec timeout = {.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
  std::array<epoll_event, 64> events;
  const int count = epoll_pwait2((heed == Urgency::kControl ? control_set_ : whole_set_).get(), events.data(),
                                 static_cast<int>(events.size()), deadline == kNever ? nullptr : &timeout, nullptr);
  HITLESS_ASSERT(count >= 0 || errno == EINTR);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.ptr) ready_.push_back(static_cast<Watch*>(event.data.ptr));
  }
  const std::lock_guard lock(mutex_);
  sleeps_heeding_.reset();
  std::ranges::copy_if(rung_, std::back_inserter(ready_), [&](const Watch* watch) { return watch->urgency_ <= heed; });
  return !ready_.empty();
}

bool EventLoop::Dispatch(Duration budget, const std::function<void()>& between) {
  budget_ = budget;
  size_t controls = 0;
  for (Watch* const watch : ready_) {
    if (!watch || watch->urgency_ != Urgency::kControl) continue;
    Call(*watch);
    ++controls;
  }
  if (between && controls > 0 && controls < ready_.size()) between();
  // The first source of load is always served, and each takes its turn at being first.
  ++rotation_;
  const Instant until = Now() + budget;
  bool loaded = false;
  for (size_t i = 0; i < ready_.size(); ++i) {
    Watch* const watch = ready_[(i + rotation_) % ready_.size()];
    if (!watch || watch->urgency_ != Urgency::kLoad) continue;
    Call(*watch);
    loaded = true;
    if (Now() >= until) break;
  }
  ready_.clear();
  return loaded;
}

void EventLoop::Post(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  if (drops_tasks_) return;
  tasks_.push_back(std::move(task));
  lock.unlock();
  tasks_watch_->Ring();
}

void EventLoop::DropTasks() {
  std::vector<std::function<void()>> dropped;  // They are destroyed outside the lock.
  const std::lock_guard lock(mutex_);
  drops_tasks_ = true;
  dropped.swap(tasks_);
}

void EventLoop::Call(Watch& watch) {
  if (watch.is_rung_) {
    const std::lock_guard lock(mutex_);
    watch.is_rung_ = false;
    std::erase(rung_, &watch);
  }
  handler_began_ = Now();
  is_routine_ = false;
  watch.handler_();
  has_news_ = has_news_ || !is_routine_;
}

bool EventLoop::Control(int operation, Watch& watch) {
  if (watch.descriptor_ < 0) return true;
  epoll_event event = {.events = watch.wants_writable_ ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.ptr = &watch}};
  const auto control = [&](const FileDescriptor& set) {
    if (epoll_ctl(set.get(), operation, watch.descriptor_, &event) == 0) return true;
    HITLESS_ASSERT(operation == EPOLL_CTL_ADD ? errno == ENOMEM || errno == ENOSPC : errno == ENOENT);
    return false;
  };
  return control(whole_set_) && (watch.urgency_ != Urgency::kControl || control(control_set_));
}

bool EventLoop::Add(Watch& watch) {
  if (Control(EPOLL_CTL_ADD, watch)) return true;
  Control(EPOLL_CTL_DEL, watch);  // One of the two sets may have taken it.
  return false;
}

void EventLoop::Forget(Watch& watch) {
  if (std::erase(refused_, &watch) == 0) HITLESS_ASSERT(Control(EPOLL_CTL_DEL, watch));
  std::ranges::replace(ready_, &watch, nullptr);
  const std::lock_guard lock(mutex_);
  std::erase(rung_, &watch);
}

void EventLoop::RunTasks() {
  std::unique_lock lock(mutex_);
  const std::vector<std::function<void()>> tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const auto& task : tasks) task();
}

Watch::Watch(EventLoop& loop, int descriptor, Urgency urgency, std::function<void()> handler)
    : loop_(loop), descriptor_(descriptor), urgency_(urgency), handler_(std::move(handler)) {
  if (!loop_.Add(*this)) loop_.refused_.push_back(this);
}

void Watch::Ring() {
  std::unique_lock lock(loop_.mutex_);
  if (is_rung_.exchange(true)) return;
  loop_.rung_.push_back(this);
  if (loop_.sleeps_heeding_ < urgency_) return;
  loop_.sleeps_heeding_.reset();
  const int alarm = loop_.alarm_.get();
  lock.unlock();
  eventfd_write(alarm, 1);
}

void Watch::WantWritable(bool wanted) {
  if (std::exchange(wants_writable_, wanted) == wanted) return;
  loop_.Control(EPOLL_CTL_MOD, *this);
}

}  // namespace hitless::host
