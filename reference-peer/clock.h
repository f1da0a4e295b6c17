#pragma once

#include <algorithm>
#include <chrono>
#include <ctime>
#include <optional>

namespace hitless::peer {

using namespace std::chrono_literals;
using Time = std::chrono::nanoseconds;

// The clock that the peer shares with whoever reads its record.
class Clock {
 public:
  explicit Clock(clockid_t id) : id_(id) {}

  Time Now() const { return Local() + offset_.value_or(0ns); }

  // Every reading is stale by the time it arrives, so the largest offset is the truest.
  void Learn(Time reading) { offset_ = std::max(offset_.value_or(Time::min()), reading - Local()); }

 private:
  Time Local() const {
    timespec now;
    clock_gettime(id_, &now);
    return std::chrono::seconds(now.tv_sec) + Time(now.tv_nsec);
  }

  clockid_t id_;
  std::optional<Time> offset_;
};

}  // namespace hitless::peer
