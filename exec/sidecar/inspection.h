#pragma once

#include "hitless/client.h"
#include "sidecar/socket.h"

namespace hitless::exec {

// Asks the gateway how the association stands, and keeps that in its `figures`. The sidecar waits for the answer, but
// only briefly. Returns whether it has come. `gateway` is null once the program has handed over.
bool Inspect(client::Client* gateway, Association& association);

// Learns which of the socket's peers that list this address have answered there. Returns whether one may still be about
// to, since it has only just come or the gateway has not said.
bool MayYetBeProven(client::Client* gateway, const Socket& socket, const Endpoint& peer);
// Whether the gateway says that the candidate's peer has answered at none of the addresses that a connect names.
bool HasOnlyListed(client::Client* gateway, Association& candidate, const Association& connecting);

}  // namespace hitless::exec
