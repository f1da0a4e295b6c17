#include "sctp/multihoming/steerer.h"

#include <fmt/core.h>

#include "sctp/multihoming/addresses.h"
#include "wire/init.h"

namespace hitless::sctp {
namespace {

constexpr size_t kLargestRequest = 112;
constexpr uint8_t kMostDoublings = 6;

// A request has at most one parameter of each type, so the type will do.
uint32_t CorrelationOf(wire::ParameterType type) { return static_cast<uint32_t>(type); }

struct Refusals {
  bool set_primary = false;
  bool invitation = false;
};

Refusals RefusalsIn(const wire::Asconf& ack) {
  Refusals refusals;
  for (const wire::Parameter response : ack.parameters) {
    if (response.type() != wire::ParameterType::kErrorIndication) continue;
    const uint32_t correlation = wire::AsconfParameter::Parse(response).value_or(wire::AsconfParameter{}).correlation;
    const bool of_invitation = correlation == CorrelationOf(wire::ParameterType::kDeleteAddress) ||
                               correlation == CorrelationOf(wire::ParameterType::kAddAddress);
    (of_invitation ? refusals.invitation : refusals.set_primary) = true;
  }
  return refusals;
}

}  // namespace

const IpAddress* Steerer::AddressOf(Side side) const {
  return ServiceAddress(context_.config, side, tcb_.addresses.list.front().ip.family());
}

Instant Steerer::NextInvitationAt() const {
  const Side mate = Other(context_.config.side);
  return Invitations::AreNeeded(tcb_, mate) && AddressOf(mate) ? invitations_.due_at(context_.mate_serves_since)
                                                               : kNever;
}

Instant Steerer::NextRequestAt() const {
  const Side our_side = context_.config.side;
  if (!tcb_.steering.offered) return kNever;
  const Instant earliest = context_.started + context_.startup.steer_after;
  const Instant at = tcb_.steering.peer_primary == our_side ? NextInvitationAt() : earliest;
  return at == kNever || AddressOf(our_side) ? at : kNever;
}

void Steerer::Flush(Bundler& bundler) {
  const Steering& steering = tcb_.steering;
  // A predecessor's request is finished first, since the peer may have seen its serial number.
  if (!steering.requested) {
    if (NextRequestAt() > context_.now) return;
    BeginRequest();
  }
  if (retransmit_at_ <= context_.now) {
    // Unlike RFC 5061, 5.1 B2, this never counts against the association: steering is not worth losing one for.
    paths_.OnTimeout(paths_.Best());
    timeouts_ = std::min<uint8_t>(timeouts_ + 1, kMostDoublings);
    retransmit_at_ = kNever;
  }
  const IpAddress* const primary = AddressOf(*steering.requested);
  if (retransmit_at_ != kNever || !primary) return;
  WriteRequest(bundler, *primary);
  // The peer may be rejecting our AUTH chunk, and with it the rest of the packet (RFC 4895, 6.3). After a restart,
  // usrsctp always does.
  if (std::exchange(unanswered_, true)) bundler.EndPacket();
  // A heartbeat's answer undoes the path's backing off, so a peer that ignores only ASCONF needs its own.
  const Duration rto = paths_[paths_.Best()].rto.value();
  retransmit_at_ = context_.now + std::max(rto, std::min(rto * (1 << timeouts_) / 2, tcb_.group.rto_max));
}

void Steerer::BeginRequest() {
  if (NextInvitationAt() <= context_.now) {
    invitation_ = invitations_.Make(context_.mate_serves_since);
    ++context_.counters.invitations;
  }
  Steering requesting = tcb_.steering;
  context_.counters.set_primary_requests += requesting.peer_primary != context_.config.side;
  requesting.requested = context_.config.side;
  requesting.peer_primary.reset();
  context_.recorder.Record(SteeringChanged{tcb_.id, requesting});
}

void Steerer::WriteRequest(Bundler& bundler, const IpAddress& primary) {
  using enum wire::ParameterType;
  using enum Invitations::Kind;
  wire::Writer& writer = bundler.Add(paths_.RouteTo(paths_.Best()), wire::ChunkType::kAsconf, kLargestRequest);
  const auto ask = [&](wire::ParameterType type, const IpAddress& address) {
    writer.NestParameter(type, [&] {
      writer.Put32(CorrelationOf(type));
      wire::WriteAddress(writer, address);
    });
  };
  const IpAddress* const mate = AddressOf(Other(context_.config.side));
  writer.NestChunk(wire::ChunkType::kAsconf, 0, [&] {
    writer.Put32(tcb_.steering.serial.value);
    wire::WriteAddress(writer, primary);
    ask(kSetPrimary, primary);  // First, since nothing may be done after a refusal.
    if (invitation_ == kDeleteAndAdd) ask(kDeleteAddress, *mate);
    if (invitation_ != kNone) ask(kAddAddress, *mate);
  });
}

Outcome Steerer::OnAck(const wire::Asconf& ack) {
  const Steering& steering = tcb_.steering;
  if (ack.serial < steering.serial || !steering.offered) return std::nullopt;
  if (ack.serial != steering.serial || !steering.requested) {  // RFC 5061, 5.3 F0
    return Ending{CloseReason::kProtocolViolation, "an ASCONF was acknowledged that was never sent",
                  Objection{wire::CauseCode::kIllegalAsconfAck}};
  }
  paths_.OnAnswer(paths_.Best());
  const Refusals refusals = RefusalsIn(ack);
  if (invitation_ != Invitations::Kind::kNone) invitations_.OnAnswered(context_.now, refusals.invitation);
  greeting_due_ = invitation_ == Invitations::Kind::kDeleteAndAdd;
  Conclude(!refusals.set_primary);
  return std::nullopt;
}

void Steerer::OnUnrecognized() {
  if (tcb_.steering.requested) Conclude(false);
}

void Steerer::Conclude(bool obeyed) {
  Steering steering = tcb_.steering;
  steering.offered = obeyed;
  steering.peer_primary = obeyed ? steering.requested : std::nullopt;
  steering.requested.reset();
  steering.serial = steering.serial.next();
  context_.recorder.Record(SteeringChanged{tcb_.id, steering});
  retransmit_at_ = kNever;
  timeouts_ = 0;
  unanswered_ = false;
  invitation_ = Invitations::Kind::kNone;
  if (obeyed) return;
  context_.log.Write(Severity::kWarning, "set_primary_refused",
                     fmt::format("The peer of {} will not change its primary path.", NameOf(tcb_)));
}

}  // namespace hitless::sctp
