#pragma once

#include <string>

#include "wire/tlv.h"

namespace hitless::wire {

// One line for a log or a trace, such as "2905>5000 tag=0000beef SACK(cumulative=7 window=1500 2-3) HEARTBEAT".
// Takes any bytes at all.
std::string PrintPacket(ByteView packet);

std::string PrintChunk(const Chunk& chunk);

}  // namespace hitless::wire
