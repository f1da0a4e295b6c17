#pragma once

#include "sctp/context/context.h"

namespace hitless::sctp {

enum class Admission { kGranted, kBlocked, kPeerIsFull };

// That of the peer with this address. Null if it has none.
PeerAccount* AccountOf(const Context& context, const IpAddress& address);
// Whether that peer has as many associations as it may.
bool IsPeerFull(const Context& context, const IpAddress& address, bool is_backend);

// Whether the operator, and the peer's own limit, allow an association in either direction. The first of `addresses`
// is the one that the handshake uses, and none is one that the peer has merely listed. One that `replaces` another
// takes no more room. It allocates nothing.
Admission Admit(const Context& context, std::span<const IpAddress> addresses, uint16_t peer_port, uint16_t local_port,
                bool replaces = false, bool is_backend = false);

}  // namespace hitless::sctp
