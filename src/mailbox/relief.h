#pragma once

#include "mailbox/unconsumed.h"

namespace hitless::mailbox {

// While one worker cannot yield, the number of seats cannot change, since that number defines its share. So the workers
// that can yield take turns at the seats of those that have gone. Each leaves its own seat vacant in exchange.
struct Relief {
  static constexpr Duration kTurn = 500ms;

  enum class Step : uint8_t {
    kWorking,
    kYielding,
    kMoving,  // It has yet to receive its new share, which takes long with a large table.
  };

  Step step = Step::kWorking;  // of the worker whose turn is the latest
  WorkerId worker;
  Instant until = kLongAgo;
  OldestMessage waiting;  // at the vacant seats
};

}  // namespace hitless::mailbox
