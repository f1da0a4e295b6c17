#pragma once

#include "sctp/packets/bundler.h"
#include "wire/asconf.h"

namespace hitless::sctp {

// Carries out the peer's authenticated ASCONF and answers it (RFC 5061, 5.2 to 5.4).
// It may be `behind_another` in its packet. Returns whether the TCB's addresses changed.
bool AnswerAsconf(Context& context, const Tcb& tcb, const wire::Asconf& asconf, const Route& from, bool behind_another,
                  Bundler& bundler);

}  // namespace hitless::sctp
