#include "pair/heartbeat.h"

namespace hitless::pair {

const char* ToString(Role role) {
  switch (role) {
    case Role::kJoining:
      return "joining";
    case Role::kCatchingUp:
      return "catching-up";
    case Role::kStandby:
      return "standby";
    case Role::kPrimary:
      return "primary";
    case Role::kRetired:
      return "retired";
  }
  return "unknown";
}

}  // namespace hitless::pair
