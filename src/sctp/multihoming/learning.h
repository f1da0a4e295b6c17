#pragma once

#include "sctp/context/context.h"

namespace hitless::sctp {

// Records what a packet with the association's tag shows of the peer's UDP port, and of our addresses that it uses.
void LearnFrom(Context& context, const Tcb& tcb, const Incoming& incoming);

// Such a heartbeat is answered twice. If the answer were lost we could not tell, and until its next probe, which can be
// a minute away, the peer would not obey Set-Primary.
bool IsFirstProbe(const Context& context, const Tcb& tcb, const Incoming& incoming);

}  // namespace hitless::sctp
