#include "sctp/sweeps/absence_sweep.h"

namespace hitless::sctp {

Instant AbsenceSweep::Step() {
  constexpr size_t kVisitsPerStep = 256;
  constexpr size_t kVisitsForAClose = 8;
  constexpr Duration kBetweenSteps = 1ms;
  constexpr Duration kBetweenRounds = 500ms;
  if (context_.common.absent.empty()) return next_step_ = kNever;
  if (next_step_ > context_.now) return next_step_;
  association_table_.Settle();
  for (size_t visits = 0; visits < kVisitsPerStep;) {
    const Tcb* const tcb = context_.store.table().After(walked_);
    walked_ = tcb != nullptr ? tcb->id : AssociationId{};
    if (tcb == nullptr) return next_step_ = context_.now + kBetweenRounds;
    const size_t held = tcb->outbound.sends().size() + tcb->held.chunks().size();
    visits += Visit(*tcb) ? kVisitsForAClose + held / kVisitsForAClose : 1;
  }
  return next_step_ = context_.now + kBetweenSteps;
}

// A client's port is drawn at random, and may happen to be a well-known one.
uint16_t AbsenceSweep::ServersPortOf(const Tcb& tcb) const {
  const uint16_t ours = tcb.identity.local_port;
  const bool listens = context_.store.orders().listening.contains(ours) ||
                       std::ranges::count(context_.config.listeners, ours, &Listener::port) > 0;
  return listens ? ours : tcb.identity.peer_port;
}

bool AbsenceSweep::Visit(const Tcb& tcb) {
  const AbsentApplications& absent = context_.common.absent;
  const bool is_untold = tcb.state == State::kEstablished || tcb.state == State::kShutdownPending;
  if (!is_untold || !absent.Covers(tcb.application, Protocol::kWithoutWatchdog)) return false;
  const uint16_t port = ServersPortOf(tcb);
  if (!absent.Covers(tcb.application, tcb.protocol != Protocol::kUnknown ? tcb.protocol : ProtocolOfPort(port)))
    return false;
  context_.exclusive().absent.NoteClosed(tcb.application, port);
  if (tcb.state == State::kEstablished) {
    association_table_.Attend(tcb).Shutdown();
  } else if (HasStoppedReading(tcb)) {
    constexpr std::string_view kWhy = "the application is gone";
    association_table_.Close(
        tcb, {CloseReason::kApplicationAborted, kWhy, Objection{wire::CauseCode::kUserInitiatedAbort, AsBytes(kWhy)}});
  }
  return true;
}

// Such a peer may still take each probe of its closed window.
bool AbsenceSweep::HasStoppedReading(const Tcb& tcb) {
  constexpr uint64_t kChunksOfProgress = 64;
  constexpr Duration kPatience = 4s;
  const Tsn acknowledged = tcb.outbound.position().acknowledged;
  const Wait from_now{acknowledged + kChunksOfProgress, context_.now + kPatience};
  Wait& wait = waits_.try_emplace(tcb.id, from_now).first->second;
  if (acknowledged >= wait.goal) wait = from_now;
  return context_.now >= wait.until;
}

}  // namespace hitless::sctp
