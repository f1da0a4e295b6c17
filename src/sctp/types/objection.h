#pragma once

#include "base/bytes.h"
#include "wire/types.h"

namespace hitless::sctp {

// Why we send an ABORT (RFC 9260, 3.3.10).
struct Objection {
  wire::CauseCode code;
  ByteView information;
};

}  // namespace hitless::sctp
