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
  Evidence PollEvidence() { return std::exchange(evidence_, Evidence::kNone); }  // of that packet
  void OnProtocolUnreachable(const Datagram& quoted);

 private:
  auto Contain(const Incoming& incoming, auto&& handshake) -> decltype(handshake());
  void Dispatch(Incoming& incoming);
  void RetryEarlyInits();
  void OnUnknownTag(const Incoming& incoming);
  void OnRejected(const Tcb& tcb, const Route& route, const Ending& ending, bool through_mate = false);
  void SettleSendsBefore(const Incoming& incoming);
  const Tcb* FindByTag(const Incoming& incoming) const;
  void NoteSender(const Tcb& tcb, const Incoming& incoming);
  void DeliverRest(const Tcb& tcb, const Incoming& incoming);

  Context& context_;
  AssociationTable& association_table_;
  Initiator& initiator_;
  Acceptor acceptor_;
  EarlyInits early_inits_;
  Evidence evidence_ = Evidence::kNone;
};

}  // namespace hitless::sctp
