#pragma once

#include <vector>

#include "base/bytes.h"

namespace hitless::wire {

// Under heavy load several SCTP packets pass through the kernel as one UDP datagram, which is cut up only on its way
// out. A capture sees it whole, and is not told where the cuts will be, but the packets' checksums show that.
//
// Returns the frames that `frame` will become, or none if it will stay as it is. Its IP header is at `ip_at`.
std::vector<Bytes> UncoupleGsoBatch(ByteView frame, size_t ip_at);

}  // namespace hitless::wire
