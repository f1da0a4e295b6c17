#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>

#include "sidecar/system.h"

namespace hitless::exec {

// One epoll for the whole sidecar. Each descriptor is known by its source and a number.
class Poller {
 public:
  enum class Source : uint32_t { kGateway, kSignals, kDoor, kCaller, kPipe, kFence, kProcess, kDescendant };

  static Source SourceOf(const epoll_event& event) { return static_cast<Source>(event.data.u64 >> 32); }
  static uint32_t NumberOf(const epoll_event& event) { return static_cast<uint32_t>(event.data.u64); }

  void Watch(int descriptor, Source source, uint32_t number = 0, uint32_t events = EPOLLIN) {
    epoll_event event{events, {.u64 = uint64_t{static_cast<uint32_t>(source)} << 32 | number}};
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
      epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event);
    }
  }
  void Forget(int descriptor) { epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr); }

  std::span<const epoll_event> Wait(Instant until) {
    const Instant now = Now();
    const timespec timeout{0, (std::clamp<Instant>(until, now, now + 999ms) - now) / 1ns};
    const int count = epoll_pwait2(epoll_.get(), events_.data(), events_.size(), &timeout, nullptr);
    return std::span(events_).first(std::max(count, 0));
  }

 private:
  Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  std::array<epoll_event, 256> events_;
};

}  // namespace hitless::exec
