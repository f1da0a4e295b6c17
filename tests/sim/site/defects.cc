#include "site/defects.h"

#include "peer/packet.h"
#include "replication/barrier.h"

namespace hitless::sim {
namespace {

Defect planted = Defect::kNone;
node::Environment* running = nullptr;

bool SkipsGate(const sctp::Datagram& datagram) {
  if (planted != Defect::kSackBeforeCommit && planted != Defect::kDataBeforeCommit) return false;
  const Packet packet = *Packet::Parse(datagram.packet);
  const bool sack = packet.Has(ChunkType::kSack);
  const bool data = packet.Has(ChunkType::kData);
  return planted == Defect::kSackBeforeCommit ? sack && !data : data && !sack;
}

}  // namespace

void PlantDefect(Defect defect, node::Environment& environment) {
  planted = defect;
  running = &environment;
}

std::optional<pair::ArbiterReply> ForgeReply(Defect defect, const pair::ArbiterRequest& request) {
  if (defect != Defect::kPromotionWithoutSwap || !request.replacement || request.is_trial()) return std::nullopt;
  if (request.replacement->reason != pair::Reason::kTakeover ||
      request.replacement->epoch == request.expected.record->epoch) {
    return std::nullopt;
  }
  return pair::ArbiterReply{
      request.id, pair::Reading{request.expected.arbiter, request.expected.revision + 1, request.replacement}};
}

void RealGateHold(replication::OutputGate*, const replication::Output&) asm("__real_" GATE_HOLD);
void GateHold(replication::OutputGate* gate, const replication::Output& output) asm("__wrap_" GATE_HOLD);
void GateHold(replication::OutputGate* gate, const replication::Output& output) {
  const auto* to_peer = std::get_if<replication::ToPeer>(&output);
  if (to_peer && SkipsGate(to_peer->datagram)) return running->SendPacket(to_peer->datagram);
  RealGateHold(gate, output);
}

void RealBarrierHold(replication::Barrier*, const sctp::Datagram&, Instant) asm("__real_" BARRIER_HOLD);
void BarrierHold(replication::Barrier* barrier, const sctp::Datagram& datagram,
                 Instant now) asm("__wrap_" BARRIER_HOLD);
void BarrierHold(replication::Barrier* barrier, const sctp::Datagram& datagram, Instant now) {
  if (planted == Defect::kUngatedAbort) return running->SendPacket(datagram);
  RealBarrierHold(barrier, datagram, now);
}

}  // namespace hitless::sim
