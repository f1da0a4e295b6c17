#include "host/loop/event_loop.h"

#include <span>

namespace hitless::host {

EventLoop::EventLoop() : control_set_(epoll_create1(EPOLL_CLOEXEC)), whole_set_(epoll_create1(EPOLL_CLOEXEC)) {
  HITLESS_ASSERT(control_set_.valid() && whole_set_.valid());
  tasks_watch_ = std::make_unique<Watch>(*this, tasks_.descriptor(), Urgency::kControl, [this] { RunTasks(); });
}

EventLoop::~EventLoop() = default;

bool EventLoop::Wait(Instant deadline, Urgency heed) {
  constexpr Duration kOfferAgainAfter = 10ms;
  const Instant now = Now();
  std::erase_if(refused_, [this](Watch* watch) { return Add(*watch); });
  if (!refused_.empty()) deadline = std::min(deadline, now + kOfferAgainAfter);
  const Duration left = std::max(deadline, now) - now;
  const timespec timeout = {.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
  const int count = epoll_pwait2((heed == Urgency::kControl ? control_set_ : whole_set_).get(), ready_.data(),
                                 static_cast<int>(ready_.size()), deadline == kNever ? nullptr : &timeout, nullptr);
  HITLESS_ASSERT(count >= 0 || errno == EINTR);
  ready_count_ = static_cast<size_t>(std::max(count, 0));
  return ready_count_ > 0;
}

bool EventLoop::Dispatch(Duration budget, const std::function<void()>& between) {
  budget_ = budget;
  size_t controls = 0;
  for (size_t i = 0; i < ready_count_; ++i) {
    const auto* watch = static_cast<Watch*>(ready_[i].data.ptr);
    if (!watch || watch->urgency_ != Urgency::kControl) continue;
    Call(*watch);
    ++controls;
  }
  if (between && controls > 0 && controls < ready_count_) between();
  // The first source of load is always served, and each takes its turn at being first.
  ++rotation_;
  const Instant until = Now() + budget;
  bool loaded = false;
  for (size_t i = 0; i < ready_count_; ++i) {
    const auto* watch = static_cast<Watch*>(ready_[(i + rotation_) % ready_count_].data.ptr);
    if (!watch || watch->urgency_ != Urgency::kLoad) continue;
    Call(*watch);
    loaded = true;
    if (Now() >= until) break;
  }
  ready_count_ = 0;
  return loaded;
}

void EventLoop::Call(const Watch& watch) {
  handler_began_ = Now();
  watch.handler_();
}

bool EventLoop::Control(int operation, Watch& watch) {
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
  for (epoll_event& event : std::span(ready_).first(ready_count_)) {
    if (event.data.ptr == &watch) event.data.ptr = nullptr;
  }
}

void EventLoop::RunTasks() {
  std::vector<std::function<void()>> tasks;
  tasks_.Take(tasks);
  for (const auto& task : tasks) task();
}

Watch::Watch(EventLoop& loop, int descriptor, Urgency urgency, std::function<void()> handler)
    : loop_(loop), descriptor_(descriptor), urgency_(urgency), handler_(std::move(handler)) {
  if (!loop_.Add(*this)) loop_.refused_.push_back(this);
}

void Watch::WantWritable(bool wanted) {
  if (std::exchange(wants_writable_, wanted) == wanted) return;
  loop_.Control(EPOLL_CTL_MOD, *this);
}

}  // namespace hitless::host
