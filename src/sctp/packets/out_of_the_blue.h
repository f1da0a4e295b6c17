#pragma once

#include "sctp/context/context.h"

namespace hitless::sctp {

// Deals with a packet that belongs to no association, and does not begin one (RFC 9260, 8.4).
void AnswerOutOfTheBlue(Context& context, const Incoming& incoming);

}  // namespace hitless::sctp
