#pragma once

#include <absl/container/inlined_vector.h>

#include "sctp/types/config.h"

namespace hitless::sctp {

using LocalAddresses = absl::InlinedVector<IpAddress, 2 * kMaxAddressesOfSide>;

// The service addresses that an association names: those of `chosen`, or all if it is empty. `first` leads, if it is
// among them. A peer tries them in about this order, so each differs from the one before in machine and network if it
// can.
LocalAddresses Arrange(const Config& config, std::span<const IpAddress> chosen, const IpAddress& first);

// Those of `ours` that are of use to a peer which has `theirs`, and shakes hands with `used`. Stacks keep the private
// addresses out of an association that has none yet. usrsctp does so by dropping what it sends to them, but it still
// spends a timeout on each. So they are left out, unless a machine would have no address of that family.
LocalAddresses InScopeOfPeer(const Config& config, std::span<const IpAddress> ours, const IpAddress& used,
                             std::span<const IpAddress> theirs);

// That side's service address of the given family, if it has exactly one.
const IpAddress* OnlyAddress(const Config& config, Side side, Family family);

// What to call one of our addresses inside a chunk, where no NAT translates it.
const IpAddress& AsPeersSee(const Config& config, const IpAddress& ours);

bool ShareSubnet(const Config& config, const IpAddress& ours, const IpAddress& other);
int CommonPrefixLength(const IpAddress& one, const IpAddress& other);

// The side whose service address this is.
std::optional<Side> SideOf(const Config& config, const IpAddress& address);
// Whether it is a service address of either side, as the machines or as the peers see it.
bool IsOurs(const Config& config, const IpAddress& address);

bool IsPrivate(const IpAddress& address);  // RFC 1918
bool IsIpv6LinkLocal(const IpAddress& address);
// Not the wildcard, a multicast group or the broadcast address.
bool IsUnicast(const IpAddress& address);
bool IsWildcard(const IpAddress& address);

// Whether an address that the peer at `source` claims could lead to that peer from here.
bool IsInScope(const Config& config, const IpAddress& claimed, const IpAddress& source);

}  // namespace hitless::sctp
