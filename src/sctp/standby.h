#pragma once

#include "sctp/state/store.h"
#include "sctp/types/evidence.h"

namespace hitless::sctp {

// Asks the cache for the associations of these packets.
void Expect(const Store& store, std::span<const Datagram> datagrams);

// What the packet proves; nothing if it is not even SCTP.
std::optional<Evidence> Examine(const Store& store, const Datagram& datagram);

// The only kind of packet that a standby can answer.
bool IsLoneHeartbeat(const Datagram& datagram);
// A lone one that would make no fact: the store knows that the peer uses that machine, and from which UDP port.
bool IsHeartbeatWithoutNews(const Config& config, const Store& store, const Datagram& datagram);

bool HasData(const Datagram& datagram);
// Whether the packet's first DATA chunk is one that the store lacks.
bool HasNewData(const Store& store, const Datagram& datagram);
// Whether its DATA could be what a peer resends at a timeout: the oldest that we have not acknowledged.
bool MayFollowTimeout(const Store& store, const Datagram& datagram);
// Whether it has nothing but DATA and acknowledgements that the store has had.
bool IsStale(const Store& store, const Datagram& datagram);

// All that a standby says for itself. If the packet is a valid, lone HEARTBEAT of an association in `store`, builds
// the answer in `buffer`.
std::optional<Datagram> AnswerHeartbeat(const Store& store, const Datagram& datagram, Bytes& buffer);
// If the packet is valid, has DATA and no COOKIE ECHO, and is of an established association, builds a
// COOKIE ACK in `buffer`. The peer has had one before, or it would not send DATA by itself.
std::optional<Datagram> ReassureSender(const Store& store, const Datagram& datagram, Bytes& buffer);

}  // namespace hitless::sctp
