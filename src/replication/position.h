#pragma once

#include "base/strong.h"

namespace hitless::replication {

// Counts the turns in which a primary recorded facts. A successor goes on from the last that it has.
using LogIndex = Strong<struct LogIndexTag, uint64_t>;

// Counts the batches of one follower, from 1. Followers differ, because each has its own snapshot mixed in.
using Position = Strong<struct PositionTag, uint64_t>;

}  // namespace hitless::replication
