#include "node/keep_alive.h"

#include "sctp/standby.h"

namespace hitless::node {

KeepAlive::Answer KeepAlive::OnPacket(const sctp::Datagram& datagram) {
  if (!is_active_ || context_.membership.fence() < context_.watch.now() + context_.config.pair.lease_reserve()) {
    return Answer::kNone;
  }
  Answer kind = Answer::kHeartbeatAck;
  std::optional<sctp::Datagram> answer = sctp::AnswerHeartbeat(store_, datagram, buffer_);
  if (!answer) {
    kind = Answer::kCookieAck;
    answer = sctp::ReassureSender(store_, datagram, buffer_);
  }
  if (!answer) return Answer::kNone;
  egress_.Transmit(*answer);
  ++context_.counters.signs_of_life;
  return kind;
}

}  // namespace hitless::node
