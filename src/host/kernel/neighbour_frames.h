#pragma once

#include "host/kernel/identity.h"

// ARP and IPv6 neighbour discovery, as we send them ourselves.
namespace hitless::host::kernel {

struct Frame {
  Mac destination;
  uint16_t ethertype = 0;
  Bytes payload;
};

// Tells the whole segment that `address` is at `mac`, overriding whatever it knew.
Frame Announcement(const IpAddress& address, const Mac& mac);
// Asks who has `address`, without teaching anyone where a service address is.
Frame Probe(const IpAddress& address, const Mac& own);

uint16_t EthertypeOfDiscovery(Family family);
// Where an answer to a probe names the address that it claims.
size_t OffsetOfClaim(Family family);
bool Claims(ByteView payload, const IpAddress& address);
// Where such a claim says that the address is; zeros if it does not.
Mac MacNamedIn(ByteView payload, Family family);

}  // namespace hitless::host::kernel
