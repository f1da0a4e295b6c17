#include "node/keep_alive.h"

#include "sctp/standby.h"
#include "wire/packet.h"

namespace hitless::node {

KeepAlive::Answer KeepAlive::OnPacket(const sctp::Datagram& datagram) {
  if (context_.membership.fence() < context_.watch.now() + context_.config.pair.lease_reserve()) {
    return Answer::kNone;
  }
  Answer kind = Answer::kHeartbeatAck;
  std::optional<sctp::Datagram> answer = sctp::AnswerHeartbeat(store_, datagram, buffer_);
  if (!answer) {
    kind = Answer::kCookieAck;
    answer = sctp::ReassureSender(store_, datagram, buffer_);
  }
  if (!answer || (kind == Answer::kCookieAck && !IsDue(datagram))) return Answer::kNone;
  egress_.Transmit(*answer);
  ++context_.counters.signs_of_life;
  return kind;
}

bool KeepAlive::IsDue(const sctp::Datagram& datagram) {
  constexpr Duration kBetweenSigns = 100ms;
  if (is_gate_shut_) return true;
  if (!sctp::MayFollowTimeout(store_, datagram)) return false;
  if (context_.watch.now() >= reassured_since_ + kBetweenSigns) {
    reassured_since_ = context_.watch.now();
    reassured_.clear();
  }
  return reassured_.insert(wire::CommonHeader::Read(datagram.packet).tag.value).second;
}

}  // namespace hitless::node
