#include "sctp/receiving/receive_window.h"

namespace hitless::sctp {
namespace {

// Fragments worth this much are not counted against the window, so the largest message passes the smallest window.
constexpr size_t kReassemblyAllowance = kMaxMessageSize + kMaxMessageSize / 4;
// Each association may hold this much even when others have used up the node's memory.
constexpr size_t kGuaranteedRoom = 4 * kKiB;
constexpr size_t kMaxHeldChunks = 2 * ReceivedTsns::kMaxAhead;
constexpr size_t kTypicalPacket = 1500;

size_t Remainder(size_t total, size_t used) { return total - std::min(total, used); }

}  // namespace

size_t ReceiveWindow::Room() const {
  const size_t used = tcb_.unread + tcb_.held.bytes() - std::min(tcb_.held.fragment_bytes(), kReassemblyAllowance);
  const size_t node_room = Remainder(context_.config.receive_memory, context_.store.inbound_bytes());
  return std::min(Remainder(tcb_.group.receive_window, used), std::max(node_room, Remainder(kGuaranteedRoom, used)));
}

// Between the window and the ceiling lies the reserve, for chunks that fill holes and for window probes.
size_t ReceiveWindow::Ceiling() const { return 2 * (tcb_.group.receive_window + kReassemblyAllowance); }

// The node has a reserve beyond its budget too. Half of it is kept for filling holes, which is what frees memory.
bool ReceiveWindow::IsAtCeiling(bool fills_hole) const {
  const size_t holding = tcb_.unread + tcb_.held.bytes();
  if (holding < kGuaranteedRoom) return false;
  const size_t budget = context_.config.receive_memory;
  const size_t over_budget = Remainder(context_.store.inbound_bytes(), budget);
  const size_t half_reserve = std::max(budget / 8, kReassemblyAllowance);
  return holding >= Ceiling() || over_budget >= (fills_hole ? 2 : 1) * half_reserve;
}

bool ReceiveWindow::IsClogged() const {
  return tcb_.held.bytes() >= Ceiling() || tcb_.held.chunks().size() >= kMaxHeldChunks;
}

uint32_t ReceiveWindow::Advertise() {
  advertised_ = IsAtCeiling() ? 0 : static_cast<uint32_t>(Room());
  credit_ = std::max(credit_, advertised_);
  context_.narrow_windows -= std::exchange(narrow_, advertised_ < tcb_.group.receive_window / 2);
  context_.narrow_windows += narrow_;
  return advertised_;
}

// Each update at least doubles the window, which avoids a silly window and a stream of updates alike.
bool ReceiveWindow::DeservesUpdate() const {
  const size_t doubled = std::max<size_t>(2 * size_t{advertised_}, kTypicalPacket);
  return narrow_ && !IsAtCeiling() && Room() >= std::min<size_t>(tcb_.group.receive_window / 2, doubled);
}

bool ReceiveWindow::Admit(Tsn tsn, size_t size) {
  const ReceivedTsns& received = tcb_.inbound.received;
  const bool fills_hole = tsn < received.highest();
  if (IsAtCeiling(fills_hole)) return false;
  if (credit_ == 0 && !fills_hole && Room() == 0) {
    // Of each refused packet, one chunk is the next in line. Now and then, that whole packet is let in.
    if (tsn != received.highest().next() || ++refusals_ < kRefusalsPerProbe) return false;
    ++context_.counters.window_probes_accepted;
    refusals_ = 0;
    credit_ = static_cast<uint32_t>(tcb_.max_fragment_size());
  }
  credit_ = static_cast<uint32_t>(Remainder(credit_, size));
  return true;
}

}  // namespace hitless::sctp
