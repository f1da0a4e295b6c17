#include "world/run.h"

#include <cstdio>

namespace hitless::sim {

void Run::At(Instant when, Action action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  actions_[slot] = std::move(action);
  heap_.push_back({std::max(when, now_), events_set_++, slot});
  std::push_heap(heap_.begin(), heap_.end());
}

void Run::Until(Instant end) {
  while (!heap_.empty() && heap_.front().when <= end) {
    std::pop_heap(heap_.begin(), heap_.end());
    const Event event = heap_.back();
    heap_.pop_back();
    now_ = event.when;
    fingerprint_ = fingerprint_ * 31 + now_.time_since_epoch().count();
    free_slots_.push_back(event.slot);
    const Action action = std::move(actions_[event.slot]);
    action();
  }
  now_ = end;
}

void Run::Count(std::string_view event, uint64_t times) {
  auto found = coverage_.find(event);
  if (found == coverage_.end()) found = coverage_.emplace(event, 0).first;
  found->second += times;
}

uint64_t Run::times(std::string_view event) const {
  const auto found = coverage_.find(event);
  return found == coverage_.end() ? 0 : found->second;
}

void Run::Print(std::string_view who, std::string_view text) const {
  fmt::print("{:10.3f} {:<8} {}\n", Milliseconds(now_.time_since_epoch()), who, text);
  std::fflush(stdout);  // An assertion may be next.
}

void Alarm::NoLaterThan(Instant when) {
  when = std::max(when, run_.now());
  if (when >= due_) return;
  due_ = when;
  run_.At(when, [this] {
    if (due_ != run_.now()) return;
    due_ = kNever;
    ring_();
  });
}

}  // namespace hitless::sim
