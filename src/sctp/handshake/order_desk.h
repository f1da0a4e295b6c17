#pragma once

#include "sctp/handshake/dialer.h"

namespace hitless::sctp {

// Takes applications' requests to listen, to connect and to hold a dial down, and checks them against the permits.
class OrderDesk {
 public:
  OrderDesk(Context& context, AssociationTable& association_table, Initiator& initiator, Dialer& dialer)
      : context_(context), association_table_(association_table), initiator_(initiator), dialer_(dialer) {}

  Answer Take(const std::string& application, const Order& order);

 private:
  Answer Listen(const std::string& application, uint16_t port, const Tuning& tuning);
  Answer StopListening(const std::string& application, uint16_t port);
  Answer Connect(const std::string& application, const Order& order);
  Answer HoldDial(const DialHold& hold, bool held);
  const Permit* FindPermit(const std::string& application, const Order& order) const;
  bool IsOthers(const std::string& application, uint16_t port) const;
  bool HasOthersOrder(const std::string& application, uint16_t port) const;
  bool IsTaken(const Dial& dial) const;
  std::optional<uint16_t> DrawPort(Dial dial, const Permit& permit);

  Context& context_;
  AssociationTable& association_table_;
  Initiator& initiator_;
  Dialer& dialer_;
};

}  // namespace hitless::sctp
