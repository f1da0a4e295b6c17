#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <mutex>

#include "host/config/config.h"
#include "host/loop/event_loop.h"
#include "host/system/clock.h"
#include "scratch_folder.h"

namespace hitless::host {

class RecordingLog : public EventLog {
 public:
  void Write(Severity, std::string_view event, std::string_view message) override {
    const std::lock_guard lock(mutex_);
    text_ += fmt::format("{}: {}\n", event, message);
  }
  bool Has(std::string_view words) {
    const std::lock_guard lock(mutex_);
    return text_.find(words) != std::string::npos;
  }

 private:
  std::mutex mutex_;
  std::string text_;
};

// Both machines' configurations, on loopback addresses that no other test process has, and a loop to run them on.
class LoopbackPair : public testing::Test {
 protected:
  static IpAddress Address(int host) {
    return *IpAddress::Parse(fmt::format("127.{}.{}.{}", 1 + getpid() / 256 % 254, getpid() % 256, host));
  }

  Config ConfigOf(Side side) {
    Config config = {.pair = "test", .run_dir = folders_[Index(side)].path()};
    config.machines = {{.name = "a", .link = Address(1), .management = Address(3)},
                       {.name = "b", .link = Address(2), .management = Address(4)}};
    config.node.pair.side = config.node.sctp.side = side;
    config.node.sctp.addresses = {{{Address(5)}, {Address(6)}}};
    return config;
  }

  [[nodiscard]] bool RunUntil(const std::function<bool()>& done) {
    for (const Instant give_up = Now() + 5s; !done();) {
      if (Now() > give_up) return false;
      loop_.Wait(Now() + 1ms, Urgency::kLoad);
      loop_.Dispatch();
    }
    return true;
  }

  std::array<ScratchFolder, 2> folders_;
  RecordingLog log_;
  EventLoop loop_;
};

}  // namespace hitless::host
