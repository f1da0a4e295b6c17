#pragma once

#include "sctp/context/ending.h"
#include "sctp/multihoming/invitations.h"
#include "sctp/multihoming/paths.h"
#include "sctp/packets/bundler.h"
#include "wire/asconf.h"

namespace hitless::sctp {

// Asks the peer to make an address of our side its primary, or one of the mate's while none of ours reaches it (RFC
// 5061, 5.1 and 5.4). The same request carries any invitation to the mate's address. That part is no fact: a successor
// repeats the request without it, and the peer carries out whichever version it sees first. An address that the peer
// has used is never deleted: that strands messages in Linux, and the mate will want it back.
class Steerer {
 public:
  Steerer(Context& context, const Tcb& tcb, Paths& paths);

  Outcome OnAck(const wire::Asconf& ack);
  // The peer has reported that it does not know the chunk after all.
  void OnUnrecognized();
  // Sends an unanswered request again without waiting for its timer.
  void Repeat() { retransmit_at_ = kNever; }
  // Whether the peer should now hear from the mate's address. With the address, usrsctp deletes the UDP port that it
  // had learnt for it (RFC 6951, 5.4).
  bool PollGreeting() { return std::exchange(greeting_due_, false); }

  void Flush(Bundler& bundler);
  Instant deadline() const {
    return tcb_.steering.requested ? context_.common.lateness.Extend(retransmit_at_) : NextRequestAt();
  }

 private:
  Instant NextInvitationAt() const;
  Instant NextRequestAt() const;
  void BeginRequest();
  void WriteRequest(Bundler& bundler);
  void Conclude(bool obeyed);
  const Path* Wanted() const;
  bool HasFoundUsAtAdoptedAddress() const;
  bool MaySteerTo(uint8_t local) const;

  Context& context_;
  const Tcb& tcb_;
  Paths& paths_;
  Invitations invitations_;
  Instant retransmit_at_ = kNever;                           // T-4
  Invitations::Kind invitation_ = Invitations::Kind::kNone;  // in the request that is unanswered
  uint8_t target_ = 0;  // the local address that the peer was last asked to use, or probably uses
  uint8_t timeouts_ = 0;
  bool unanswered_ = false;  // we have sent the request at least once
  bool greeting_due_ = false;
};

}  // namespace hitless::sctp
