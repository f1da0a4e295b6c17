#pragma once

#include "sctp/types/objection.h"
#include "sctp/types/user.h"
#include "wire/packet.h"

namespace hitless::sctp {

// A finding that an association is over. It is returned upwards, so that nothing is destroyed while it is in use.
struct Ending {
  CloseReason reason = CloseReason::kShutdown;
  std::string_view why;                  // for the log
  std::optional<Objection> objection;    // to send in an ABORT
  bool state_in_doubt = false;           // the peer may know of more than we remember
  std::optional<Objection> peers_cause;  // in the ABORT that it sent
  bool unconfirmed = false;              // see MayBeMissing::confirmation

  static Ending Aborted(const wire::Chunk& abort, std::string_view why) {
    Ending ending{CloseReason::kPeerAborted, why};
    if (const auto causes = wire::Causes::Parse(abort.value()); causes && !causes->empty()) {
      ending.peers_cause = Objection{causes->front().type(), causes->front().value()};
    }
    return ending;
  }
  // A peer that has forgotten the association answers alike, whether it had completed its close or given it up.
  static Ending ForgottenShutdown() { return {.reason = CloseReason::kShutdown, .unconfirmed = true}; }
  static Ending Violation(std::string_view why) {
    return {CloseReason::kProtocolViolation, why, Objection{wire::CauseCode::kProtocolViolation, AsBytes(why)}};
  }
};

// Nothing, if the association goes on.
using Outcome = std::optional<Ending>;

}  // namespace hitless::sctp
