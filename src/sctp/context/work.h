#pragma once

#include "base/time.h"

// What the work that a packet causes is reckoned to cost, on the loop and after it: in the log, the application and
// the threads that send. The core has no clock to measure by, and only the proportions need be right.
namespace hitless::sctp::work {

inline constexpr Duration kPacket = 1us;
inline constexpr Duration kByte = 1ns;
inline constexpr Duration kChunk = 100ns;
inline constexpr Duration kChunkTaken = 1us;
inline constexpr Duration kMessage = 2us;
inline constexpr Duration kSignature = 2us;
inline constexpr Duration kPacketSent = 5us;
inline constexpr Duration kOpeningOrClosing = 10us;
inline constexpr Duration kAsconf = 4us;
inline constexpr Duration kRenumbering = 10us;       // of the peer's addresses
inline constexpr Duration kOutstandingChunk = 12ns;  // for each walk over them
inline constexpr Duration kRetransmission = 2us;

}  // namespace hitless::sctp::work
