#include "delay_line.h"

namespace hitless::drill {
namespace {

constexpr std::size_t kMostInFlight = 1'000'000;

}  // namespace

void DelayLine::Push(Frame frame, Time now) {
  if (Happens(conditions_.loss_percent)) return;
  if (Happens(conditions_.duplicate_percent)) Enqueue(frame, now);
  Enqueue(std::move(frame), now);
}

std::vector<TimedFrame> DelayLine::PopDue(Time now) {
  std::vector<TimedFrame> due;
  while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
    auto next = in_flight_.extract(in_flight_.begin());
    due.push_back({next.key(), std::move(next.mapped())});
  }
  return due;
}

std::optional<DelayLine::Time> DelayLine::NextDue() const {
  if (in_flight_.empty()) return std::nullopt;
  return in_flight_.begin()->first;
}

bool DelayLine::Happens(double percent) { return std::bernoulli_distribution(percent / 100)(random_); }

void DelayLine::Enqueue(Frame frame, Time now) {
  if (in_flight_.size() == kMostInFlight) {
    ++overflows_;
    return;
  }
  const double jitter_ms = conditions_.jitter_ms * std::uniform_real_distribution(-1.0, 1.0)(random_);
  const std::chrono::duration<double, std::milli> delay(std::max(0.0, conditions_.delay_ms + jitter_ms));
  in_flight_.emplace(now + std::chrono::duration_cast<Time::duration>(delay), std::move(frame));
}

}  // namespace hitless::drill
