// What the application's record adds to the reference peer's format. drill/judge/README.md says how it is read.
#pragma once

#include "formats.h"

namespace hitless::drill {

// First in a tenure's file. `id` names the tenure. It continues from the checkpoint of the tenure `due_ns` (0 if of
// none) at that one's commit `size`. A worker has its generation in `protocol`.
inline constexpr peer::Kind kResumed{64};
// `id` counts the tenure's commits from 1. This one covers everything recorded since the last.
inline constexpr peer::Kind kCommitAsked{65};
// Commit `id`, and those before it, have taken effect.
inline constexpr peer::Kind kCommitConfirmed{66};
// A spool is announced, whose checkpoint is of the commit that `due_ns` and `size` name, as in kResumed.
inline constexpr peer::Kind kSpooled{67};
// The gateway has lost its state, with any associations that the application had not heard of yet.
inline constexpr peer::Kind kStateLost{68};
// A worker has been given an association whose checkpoint is of the commit that `due_ns` and `size` name.
inline constexpr peer::Kind kInherited{69};
// Last in a worker's file: it has received Deposed. It may get the same share again, in the same generation.
inline constexpr peer::Kind kDeposed{70};

// A message's payload protocol identifier is 1 + (association + 7 * id) modulo this.
inline constexpr uint32_t kProtocolModulus = 65521;

// With kReceived: the library says that an earlier tenure may have seen the message.
inline constexpr uint8_t kMaybeSeen = 128;
// With kReceived: it is from a spool that turned up after another, so later ones of its stream may have come first.
inline constexpr uint8_t kFromLateSpool = 32;
// With kLost: the library says that inbound messages may be missing.
inline constexpr uint8_t kInboundMayBeMissing = 128;
// With kLost: the library says that it cannot list an earlier instance's sends.
inline constexpr uint8_t kSendsMayBeMissing = 64;

}  // namespace hitless::drill
