#pragma once

#include <fmt/core.h>

#include <array>

#include "base/event_log.h"
#include "flow/policy.h"

namespace hitless::flow {

// Logs when a lasting overload begins and when it ends. A burst is not worth a line.
class OverloadLog {
 public:
  // In every turn.
  void Note(AwakeTime awake, std::optional<Bottleneck> bottleneck, EventLog& log) {
    if (state_ != State::kCalm && awake - held_back_at_ >= (state_ == State::kLogged ? kOverAfter : kLongestLull)) {
      if (std::exchange(state_, State::kCalm) == State::kLogged) {
        log.Write(Severity::kInfo, "overload_over",
                  fmt::format("Messages no longer wait. They did for {} s.", (held_back_at_ - began_at_) / 1s));
      }
    }
    if (!bottleneck) return;
    held_back_at_ = awake;
    if (state_ == State::kCalm) {
      state_ = State::kHoldingBack;
      began_at_ = awake;
    }
    if (state_ == State::kLogged || awake - began_at_ < kLasting) return;
    state_ = State::kLogged;
    log.Write(Severity::kWarning, "overloaded",
              fmt::format("The load is too much for {}. Messages wait at the peers and in the applications.",
                          kNames.at(static_cast<size_t>(*bottleneck))));
  }

  bool is_overloaded(AwakeTime awake) const { return awake < held_back_at_ + kLasting; }

 private:
  enum class State { kCalm, kHoldingBack, kLogged };

  static constexpr std::array kNames = {"this machine's cores", "the link or the standby", "the disks"};
  static constexpr Duration kLasting = 1s;
  static constexpr Duration kLongestLull = 300ms;
  static constexpr Duration kOverAfter = 5s;

  State state_ = State::kCalm;
  AwakeTime began_at_ = kLongAgoAwake;
  AwakeTime held_back_at_ = kLongAgoAwake;
};

}  // namespace hitless::flow
