#pragma once

#include "sctp/state/store.h"

namespace hitless::sctp {

// All that a standby says for itself. If the packet is a valid, lone HEARTBEAT of an association in `store`, builds
// the answer in `buffer`.
std::optional<Datagram> AnswerHeartbeat(const Store& store, const Datagram& datagram, Bytes& buffer);

}  // namespace hitless::sctp
