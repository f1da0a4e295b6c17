#pragma once

#include "mailbox/unconsumed.h"

namespace hitless::mailbox {

// While one worker cannot yield, the number of seats cannot change, since that number defines its share. So the workers
// that can yield take turns at the seats of those that have gone. Each leaves its own seat vacant in exchange.
struct Relief {
  static constexpr Duration kTurn = 500ms;
  static constexpr Duration kLongestMove = 10s;

  enum class Step : uint8_t {
    kWorking,
    kYielding,
    kMoving,  // It has yet to receive its new share, or to be given all of its messages.
  };

  Step step = Step::kWorking;  // of the worker whose turn is the latest
  WorkerId worker;
  Instant until = kLongAgo;
  std::deque<uint32_t> vacant;  // the seats, in the order of their turns
  OldestMessage waiting;        // at the first of those

  void Enter(Step next, Instant deadline) { std::tie(step, until) = std::pair(next, deadline); }
  // The seat that was first has had its turn, or needs none.
  void Rotate(uint32_t now_vacant) {
    vacant.pop_front();
    vacant.push_back(now_vacant);
    waiting = {};
  }
};

}  // namespace hitless::mailbox
