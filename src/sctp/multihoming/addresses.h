#pragma once

#include "sctp/config.h"

namespace hitless::sctp {

// That side's service address of the given family, if it has one.
const IpAddress* ServiceAddress(const Config& config, Side side, Family family);

// The side whose service address this is.
std::optional<Side> SideOf(const Config& config, const IpAddress& address);

// Not the wildcard, a multicast group or the broadcast address.
bool IsUnicast(const IpAddress& address);
bool IsWildcard(const IpAddress& address);

// Whether an address that the peer at `source` claims could lead to that peer from here.
bool IsInScope(const Config& config, const IpAddress& claimed, const IpAddress& source);

}  // namespace hitless::sctp
