#pragma once

#include "base/bytes.h"
#include "base/names.h"

namespace hitless::mailbox {

// Numbers an application's deliveries from 1, without gaps, within a lineage.
using DeliveryNumber = Strong<struct DeliveryNumberTag, uint64_t>;

// One bid to own a mailbox, drawn at random by the library and drawn again once it is deposed. Zero is nobody.
using InstanceId = Strong<struct InstanceIdTag, uint64_t>;

inline constexpr size_t kMaxApplicationName = 255;
inline constexpr size_t kMaxCheckpointSize = 64 * kKiB;

// A library that bids again, having had no answer, takes the next name. These bits count its tries.
inline constexpr uint64_t kTriesInInstance = 0xffff;

inline bool IsEarlierTry(InstanceId one, InstanceId other) {
  return one < other && (one.value | kTriesInInstance) == (other.value | kTriesInInstance) && one != InstanceId{};
}

}  // namespace hitless::mailbox
