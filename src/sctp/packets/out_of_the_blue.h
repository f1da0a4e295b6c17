#pragma once

#include "sctp/context/context.h"

namespace hitless::sctp {

// Deals with a packet that belongs to no association, and does not begin one (RFC 9260, 8.4).
void AnswerOutOfTheBlue(Context& context, const Incoming& incoming);

// Whether the packet is of an association that this primary has ended itself, while it may have a successor. The
// barrier may then never pass, and no dial would restart that association. Its ABORT needs no more than our first did.
bool HasMissedOurAbort(const Context& context, const Incoming& incoming);

}  // namespace hitless::sctp
