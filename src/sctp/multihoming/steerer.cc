#include "sctp/multihoming/steerer.h"

#include <fmt/core.h>

#include "sctp/types/addresses.h"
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

Steerer::Steerer(Context& context, const Tcb& tcb, Paths& paths)
    : context_(context), tcb_(tcb), paths_(paths), invitations_(context.now) {
  const Side side = tcb.steering.requested.value_or(tcb.steering.peer_primary.value_or(context.config.side));
  const Path* const path = paths.BestFrom(side);
  if (path && SideOf(context.config, tcb.local_addresses.front()) != side) target_ = path->local;
}

// A path from the address that the peer should write to. One timeout may be one lost packet, and does not move it.
const Path* Steerer::Wanted() const {
  const auto works = [&](const Path* path) { return path && paths_.IsUsable(*path) && path->errors < 2; };
  const Path* const current = paths_.BestOf([&](const Path& path) { return path.local == target_; });
  if (works(current) && paths_.IsOwn(*current)) return current;
  const Path* const own = paths_.BestFrom(context_.config.side);
  if (works(own)) return own;
  if (works(current)) return current;
  if (paths_.StateOf(paths_.Best()) == PathState::kActive) return &paths_.Best();
  return current && paths_.IsUsable(*current) ? current : own;
}

// usrsctp obeys Set-Primary for a private address that it takes to be out of scope, and then sends nothing. So without
// proof that is risked only for a peer which has a private address itself, and is writing to nobody.
bool Steerer::MaySteerTo(uint8_t local) const {
  const Config& config = context_.config;
  if (!IsPrivate(AsPeersSee(config, tcb_.local_addresses[local])) || UsesPrivateAddresses(config, tcb_)) return true;
  return !context_.MatesAddressIsUsable() && HasPrivateAddress(tcb_.addresses);
}

bool Steerer::HasFoundUsAtAdoptedAddress() const {
  const Common& common = context_.common;
  const auto has_answered = [&](const Path& path) {
    return path.local == target_ && !paths_.IsOwn(path) && path.answered_at >= common.mates_address_moved_at;
  };
  return common.holds_mates_address && common.mate_serves_since == kNever &&
         std::ranges::any_of(paths_.all(), has_answered);
}

Instant Steerer::NextInvitationAt() const {
  const Side mate = Other(context_.config.side);
  return Invitations::AreNeeded(tcb_, mate) && paths_.BestFrom(mate)
             ? invitations_.due_at(context_.common.mate_serves_since)
             : kNever;
}

Instant Steerer::NextRequestAt() const {
  const Path* const wanted = tcb_.steering.offered ? Wanted() : nullptr;
  if (!wanted) return kNever;
  const bool is_there = tcb_.steering.peer_primary == wanted->side && target_ == wanted->local;
  if (is_there) return NextInvitationAt();
  if (!MaySteerTo(wanted->local)) return kNever;
  const Startup& startup = context_.startup;
  return context_.started +
         std::max(startup.steer_after, HasFoundUsAtAdoptedAddress() ? startup.steer_from_adopted_after : 0s);
}

void Steerer::Flush(Bundler& bundler) {
  const Steering& steering = tcb_.steering;
  // A predecessor's request is finished first, since the peer may have seen its serial number.
  if (!steering.requested) {
    if (NextRequestAt() > context_.now) return;
    BeginRequest();
  }
  if (deadline() <= context_.now) {
    // Unlike RFC 5061, 5.1 B2, this never counts against the association: steering is not worth losing one for.
    paths_.OnTimeout(paths_.Best());
    timeouts_ = std::min<uint8_t>(timeouts_ + 1, kMostDoublings);
    retransmit_at_ = kNever;
  }
  if (retransmit_at_ != kNever) return;
  WriteRequest(bundler);
  // The peer may be rejecting our AUTH chunk, and with it the rest of the packet (RFC 4895, 6.3). After a restart,
  // usrsctp always does.
  if (std::exchange(unanswered_, true)) bundler.EndPacket();
  // A heartbeat's answer undoes the path's backing off, so a peer that ignores only ASCONF needs its own.
  const Duration rto = paths_.DestinationOf(paths_.Best()).rto.value();
  retransmit_at_ = context_.now + std::max(rto, std::min(rto * (1 << timeouts_) / 2, tcb_.group.rto_max));
}

void Steerer::BeginRequest() {
  if (NextInvitationAt() <= context_.now) {
    invitation_ = invitations_.Make(context_.common.mate_serves_since);
    ++context_.counters.invitations;
  }
  Steering requesting = tcb_.steering;
  const Path& wanted = *Wanted();
  context_.counters.set_primary_requests += requesting.peer_primary != wanted.side || target_ != wanted.local;
  target_ = wanted.local;
  requesting.requested = wanted.side;
  requesting.peer_primary.reset();
  context_.recorder.Record(SteeringChanged{tcb_.id, requesting});
}

void Steerer::WriteRequest(Bundler& bundler) {
  using enum wire::ParameterType;
  using enum Invitations::Kind;
  const IpAddress& primary = tcb_.local_addresses[target_];
  const Path& path = paths_.Best();
  wire::Writer& writer = bundler.Add(paths_.RouteOf(path), wire::ChunkType::kAsconf, kLargestRequest);
  const auto ask = [&](wire::ParameterType type, const IpAddress& address) {
    writer.NestParameter(type, [&] {
      writer.Put32(CorrelationOf(type));
      wire::WriteAddress(writer, AsPeersSee(context_.config, address));
    });
  };
  // Nobody may delete the address that the request comes from, nor should we the one that we ask for.
  const bool may_invite = paths_.IsOwn(path) && tcb_.steering.requested == context_.config.side;
  const Path* const mate = may_invite ? paths_.BestFrom(Other(context_.config.side)) : nullptr;
  writer.NestChunk(wire::ChunkType::kAsconf, 0, [&] {
    writer.Put32(tcb_.steering.serial.value);
    wire::WriteAddress(writer, AsPeersSee(context_.config, primary));
    // First, since nothing may be done after a refusal. A peer that is only invited stays where it has dialled.
    if (target_ != 0 || MaySteerTo(target_)) ask(kSetPrimary, primary);
    if (mate && invitation_ == kDeleteAndAdd) ask(kDeleteAddress, tcb_.local_addresses[mate->local]);
    if (mate && invitation_ != kNone) ask(kAddAddress, tcb_.local_addresses[mate->local]);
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
