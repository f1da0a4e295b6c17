#include "sctp/steerer.h"

#include <fmt/core.h>

#include "sctp/addresses.h"
#include "wire/init.h"

namespace hitless::sctp {
namespace {

constexpr size_t kLargestRequest = 56;
constexpr uint8_t kMostDoublings = 6;

}  // namespace

const IpAddress* Steerer::AddressOf(Side side) const {
  return ServiceAddress(context_.config, side, tcb_.addresses.list.front().ip.family());
}

void Steerer::Flush(Bundler& bundler) {
  const Steering& steering = tcb_.steering;
  const Side our_side = context_.config.side;
  if (!steering.offered || (!steering.requested && steering.peer_primary == our_side)) return;
  if (retransmit_at_ <= context_.now) {
    // Unlike RFC 5061, 5.1 B2, this never counts against the association: steering is not worth losing one for.
    paths_.OnTimeout(paths_.Best());
    timeouts_ = std::min<uint8_t>(timeouts_ + 1, kMostDoublings);
    retransmit_at_ = kNever;
  }
  // A predecessor's request is finished first, unchanged, since the peer may have seen its serial number.
  const IpAddress* const address = AddressOf(steering.requested.value_or(our_side));
  if (retransmit_at_ != kNever || !address) return;
  if (!steering.requested) {
    Steering requesting = steering;
    requesting.requested = our_side;
    requesting.peer_primary.reset();
    context_.recorder.Record(SteeringChanged{tcb_.id, requesting});
    ++context_.counters.set_primary_requests;
  }

  const size_t path = paths_.Best();
  wire::Writer& writer = bundler.Add(paths_.RouteTo(path), wire::ChunkType::kAsconf, kLargestRequest);
  writer.NestChunk(wire::ChunkType::kAsconf, 0, [&] {
    writer.Put32(steering.serial.value);
    wire::WriteAddress(writer, *address);
    writer.NestParameter(wire::ParameterType::kSetPrimary, [&] {
      writer.Put32(steering.serial.value);  // as the correlation id
      wire::WriteAddress(writer, *address);
    });
  });
  // A heartbeat's answer undoes the path's backing off, so a peer that ignores only ASCONF needs its own.
  const Duration rto = paths_[path].rto.value();
  retransmit_at_ = context_.now + std::max(rto, std::min(rto * (1 << timeouts_) / 2, tcb_.group.rto_max));
}

Outcome Steerer::OnAck(const wire::Asconf& ack) {
  const Steering& steering = tcb_.steering;
  if (ack.serial < steering.serial || !steering.offered) return std::nullopt;
  if (ack.serial != steering.serial || !steering.requested) {  // RFC 5061, 5.3 F0
    return Ending{CloseReason::kProtocolViolation, "an ASCONF was acknowledged that was never sent",
                  Objection{wire::CauseCode::kIllegalAsconfAck}};
  }
  paths_.OnAnswer(paths_.Best());
  Conclude(!ack.parameters.Find(wire::ParameterType::kErrorIndication));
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
  if (obeyed) return;
  context_.log.Write(Severity::kWarning, "set_primary_refused",
                     fmt::format("The peer of {} will not change its primary path.", NameOf(tcb_)));
}

}  // namespace hitless::sctp
