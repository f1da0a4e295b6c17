#include "sctp/association/closer.h"

#include "wire/sack.h"

namespace hitless::sctp {

void Closer::Enter(State state) {
  context_.recorder.Record(StateChanged{tcb_.id, state});
  retransmit_at_ = kNever;
}

void Closer::Begin() {
  if (tcb_.state == State::kEstablished) Enter(State::kShutdownPending);
}

void Closer::OnShutdown() {
  if (tcb_.state < State::kShutdownReceived) Enter(State::kShutdownReceived);
  Remind();
}

Outcome Closer::OnShutdownAck(const Route& reply_route, Bundler& bundler) {
  const bool crossed = tcb_.state == State::kShutdownReceived && tcb_.outbound.all_acknowledged();
  if (!tcb_.has_said_goodbye() && !crossed) return OnUnaskedShutdownAck();
  const auto complete = [&](const Route& route) {
    bundler.EndPacket();  // RFC 9260, 6.10: it travels alone.
    bundler.AddChunk(route, wire::ChunkType::kShutdownComplete);
  };
  complete(reply_route);
  // We may be unable to reach the peer's source address, and will then know no other to answer its repeats at. A
  // successor does not know which of the others works.
  for (const Path& path : paths_.all()) {
    const Route route = paths_.RouteOf(path);
    const bool leads_elsewhere = route.remote != reply_route.remote && &path == paths_.BestTo(path.destination);
    if (leads_elsewhere && paths_.IsUsable(path) && paths_.IsConfirmed(path)) complete(route);
  }
  return Ending{CloseReason::kShutdown};
}

// A stray one is discarded. A peer that insists has had a SHUTDOWN which a WAL has forgotten, and would wait for
// the end for as long as we answer its heartbeats.
Outcome Closer::OnUnaskedShutdownAck() {
  constexpr uint8_t kInsistence = 4;
  if (++unasked_acks_ < kInsistence) return std::nullopt;
  constexpr std::string_view kWhy = "the peer answers a SHUTDOWN that we do not remember";
  return Ending{CloseReason::kGatewayFailed, kWhy, Objection{wire::CauseCode::kProtocolViolation, AsBytes(kWhy)}};
}

Outcome Closer::OnShutdownComplete() const {
  if (tcb_.state != State::kShutdownAckSent) return std::nullopt;
  return Ending{CloseReason::kShutdown};
}

// There is no T5-shutdown-guard. A peer that is still sending, perhaps into a closed window, must lose nothing.
void Closer::Remind() {
  if (tcb_.state == State::kShutdownSent) paths_.OnPeerHeard();
  // The timer of a SHUTDOWN ACK runs on, or a peer that asks often enough would keep our answer on a dead path for
  // ever.
  if (tcb_.state != State::kShutdownAckSent) retransmit_at_ = kNever;
  reminded_ = true;
}

void Closer::ExpireTimer() {
  if (deadline() > context_.now) return;
  retransmit_at_ = kNever;
  paths_.OnTimeout(paths_.Best());
  paths_.OnPeerSilent();
}

void Closer::Flush(Bundler& bundler, Tsn acknowledged) {
  if (tcb_.state == State::kEstablished || !tcb_.outbound.all_acknowledged()) return;
  if (tcb_.state == State::kShutdownPending) Enter(State::kShutdownSent);
  if (tcb_.state == State::kShutdownReceived) Enter(State::kShutdownAckSent);
  if (!std::exchange(reminded_, false) && retransmit_at_ != kNever) return;

  const Path& path = paths_.Best();
  if (tcb_.state == State::kShutdownSent) {
    const wire::Shutdown shutdown{Wrap(acknowledged)};
    shutdown.Write(bundler.Add(paths_.RouteOf(path), wire::ChunkType::kShutdown, wire::Shutdown::kSize));
  } else {
    bundler.AddChunk(paths_.RouteOf(path), wire::ChunkType::kShutdownAck);
    const Path* const other = also_at_ ? paths_.BestTo(*std::exchange(also_at_, std::nullopt)) : nullptr;
    if (other && other != &path && paths_.IsConfirmed(*other))
      bundler.AddChunk(paths_.RouteOf(*other), wire::ChunkType::kShutdownAck);
  }
  retransmit_at_ = std::min(retransmit_at_, context_.now + paths_.DestinationOf(path).rto.value());
}

}  // namespace hitless::sctp
