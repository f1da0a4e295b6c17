#pragma once

#include <cstdint>

namespace hitless::pair {

// What other programs leave a node of its cores. The node's own load plays no part in it: an overloaded primary keeps
// its role, because its mate would do no better.
enum class Processor : uint8_t {
  kBusy,     // or not known
  kFree,     // The cores have time to spare.
  kStarved,  // Other programs fill them, and have kept the node's threads waiting.
};

}  // namespace hitless::pair
