#pragma once

#include "sctp/handshake/acceptor.h"
#include "sctp/handshake/early_inits.h"
#include "sctp/handshake/initiator.h"

namespace hitless::sctp {

// Checks each packet, and finds whom it is for (RFC 9260, 6.8 and 8.5).
class Dispatcher {
 public:
  Dispatcher(Context& context, AssociationTable& association_table, Initiator& initiator)
      : context_(context),
        association_table_(association_table),
        initiator_(initiator),
        acceptor_(context, association_table) {}

  void OnPacket(const Datagram& datagram, Arrival arrival);
  void OnProtocolUnreachable(const Datagram& quoted);

 private:
  auto Contain(const Incoming& incoming, auto&& handshake) -> decltype(handshake());
  void Dispatch(Incoming& incoming);
  void RetryEarlyInits();
  void OnUnknownTag(const Incoming& incoming);
  void OnRejected(const Tcb& tcb, const Route& route, const Ending& ending);
  void Deliver(const Tcb& tcb, const Incoming& incoming);
  bool IsFirstProbe(const Tcb& tcb, const Incoming& incoming) const;
  void LearnFrom(const Tcb& tcb, const Incoming& incoming);
  GateMark& CookieAckTurnOf(const Tcb& tcb) { return cookie_ack_turns_[tcb.id.value % cookie_ack_turns_.size()]; }

  Context& context_;
  AssociationTable& association_table_;
  Initiator& initiator_;
  Acceptor acceptor_;
  EarlyInits early_inits_;
  // Of the latest COOKIE ACK of the associations whose ids fall on each. Another's is later, and so errs on the safe
  // side.
  std::vector<GateMark> cookie_ack_turns_ = std::vector<GateMark>(4096);
};

}  // namespace hitless::sctp
