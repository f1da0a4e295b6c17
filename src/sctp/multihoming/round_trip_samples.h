#pragma once

#include "sctp/context/context.h"

namespace hitless::sctp {

// Whether the information in a heartbeat to that address is laid out as usrsctp's is. A NAT does not hide that.
bool HasUsrsctpLayout(ByteView info, const IpAddress& sent_to);

// usrsctp takes its whole handshake, with every INIT that was lost, for the round trip to the address that it dialled.
// At a timeout it then resends nothing that is younger than three times that, until some twenty samples have set it
// right. We cannot see the lost INITs. So its first heartbeat to another address is answered many times more, as if it
// had gone to the dialled one. See journal/bug-slow-handshake-spoils-round-trips.md.
//
// Call it with a lone heartbeat. It does nothing unless that has usrsctp's layout, and is such a first one.
// `data_at_dialled` is when the peer's latest DATA came, if that was to the dialled address.
// `cookie_ack_turn` is no earlier than that of its COOKIE ACK, or zero if we have sent none.
void GiveRoundTripSamples(Context& context, const Tcb& tcb, const Incoming& incoming, Instant data_at_dialled,
                          GateMark cookie_ack_turn);

// The peer would count a long wait of ours as part of the round trip, so this moves the time in each sample of the
// packet forward. Returns false if the packet is better dropped. See journal/bug-late-samples-lengthen-the-timeout.md.
bool DiscountWait(std::span<uint8_t> packet, Duration waited);

}  // namespace hitless::sctp
