#pragma once

#include <map>

#include "caller.h"

namespace hitless::rogue {

// Asks the drill's application to send the message back.
inline constexpr uint32_t kEchoPlease = 1;

struct Misdeed {
  unsigned associations;  // none for a stranger's, which is given one caller that never dials
  // Sends one packet, or none if there is nothing to do just now. `count` numbers the calls for that caller.
  void (*step)(Caller& caller, uint64_t count, Instant now);
};

// By name. drill/README.md says what each does.
const std::map<std::string, Misdeed>& Misdeeds();

}  // namespace hitless::rogue
