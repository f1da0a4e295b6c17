#include "sctp/multihoming/learning.h"

#include "sctp/multihoming/round_trip_samples.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {
namespace {

// A peer answers to any of our addresses. It shows that it has confirmed one, or is about to, only by what it sends
// there unasked, or in the handshake: nothing is left of a packet that held only a COOKIE ECHO.
bool ShowsAddressInUse(const wire::Chunks& chunks) {
  using enum wire::ChunkType;
  return chunks.empty() || chunks.Find(kData) || chunks.Find(kHeartbeat) || chunks.Find(kCookieAck);
}

}  // namespace

bool IsFirstProbe(const Context& context, const Tcb& tcb, const Incoming& incoming) {
  if (!tcb.steering.offered || !incoming.is_lone_heartbeat()) return false;
  const auto side = SideOf(context.config, incoming.route.local);
  return side && !tcb.steering.HasReached(*side);
}

void LearnFrom(Context& context, const Tcb& tcb, const Incoming& incoming) {
  const Route& route = incoming.route;
  if (!tcb.addresses.IndexOf(route.remote)) return;
  // RFC 6951, 5.4: only now that the tag has been checked. A replayed packet may be from before the port changed.
  if (tcb.UdpPortOf(route.local, route.remote) != route.remote_udp_port && !incoming.replayed()) {
    context.recorder.Record(AddressesChanged{tcb.id, tcb.WithUdpPortOf(route)});
  }
  const auto side = SideOf(context.config, route.local);
  Steering steering = tcb.steering;
  if (side && !steering.HasReached(*side) && ShowsAddressInUse(incoming.chunks))
    steering.sides_reached |= 1 << Index(*side);
  steering.is_usrsctp |= incoming.is_lone_heartbeat() && HasUsrsctpLayout(incoming.chunks.front().value(), route.local);
  if (steering != tcb.steering) context.recorder.Record(SteeringChanged{tcb.id, steering});
}

}  // namespace hitless::sctp
