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

// A budget has a reserve beyond it. Half of that is kept for filling holes, which is what frees memory.
bool IsSpent(size_t budget, size_t used, bool fills_hole) {
  const size_t half_reserve = std::max(budget / 8, kReassemblyAllowance);
  return Remainder(used, budget) >= (fills_hole ? 2 : 1) * half_reserve;
}

}  // namespace

size_t ReceiveWindow::Room() const {
  const size_t used =
      tcb_.unread.bytes + tcb_.held.bytes() - std::min(tcb_.held.fragment_bytes(), kReassemblyAllowance);
  return std::min(Remainder(tcb_.group.receive_window, used), std::max(SharedRoom(), Remainder(kGuaranteedRoom, used)));
}

// What the node's budget and the peer's leave. Unless it has a limit, a peer may hold as much as stays free.
size_t ReceiveWindow::SharedRoom() const {
  const size_t free = Remainder(context_.config.receive_memory, context_.store.inbound_bytes());
  const size_t own = tcb_.account->inbound_bytes();
  const std::optional<size_t>& limit = tcb_.peer.limits.receive_memory;
  return limit ? std::min(free, Remainder(*limit, own)) : Remainder(free, own) / 2;
}

// Between the window and the ceiling lies the reserve, for chunks that fill holes and for window probes.
size_t ReceiveWindow::Ceiling() const { return 2 * (tcb_.group.receive_window + kReassemblyAllowance); }

// The peer's budget here does not shrink as others fill the node, or it could be left unable to fill its holes.
bool ReceiveWindow::IsAtCeiling(bool fills_hole) const {
  const size_t node_budget = context_.config.receive_memory;
  const size_t peer_budget = tcb_.peer.limits.receive_memory.value_or(node_budget / 2);
  const size_t holding = tcb_.unread.bytes + tcb_.held.bytes();
  // The guarantee is for a peer whose messages wait to be read, not for one that opens associations to use it up.
  if (holding < kGuaranteedRoom) return IsSpent(peer_budget, tcb_.account->held_bytes, fills_hole);
  return holding >= Ceiling() || IsSpent(node_budget, context_.store.inbound_bytes(), fills_hole) ||
         IsSpent(peer_budget, tcb_.account->inbound_bytes(), fills_hole);
}

bool ReceiveWindow::IsClogged() const {
  return !tcb_.held.empty() && (tcb_.held.bytes() >= Ceiling() || tcb_.held.chunks().size() >= kMaxHeldChunks);
}

uint32_t ReceiveWindow::Advertise() {
  advertised_ = IsAtCeiling() ? 0 : static_cast<uint32_t>(Room());
  credit_ = std::max(credit_, advertised_);
  context_.narrow_windows -= std::exchange(narrow_, advertised_ < tcb_.group.receive_window / 2);
  context_.narrow_windows += narrow_;
  return static_cast<uint32_t>(std::min<size_t>(advertised_, context_.window_limit));
}

// Each update at least doubles the window, which avoids a silly window and a stream of updates alike.
bool ReceiveWindow::DeservesUpdate() const {
  const size_t doubled = std::max<size_t>(2 * size_t{advertised_}, kTypicalPacket);
  return narrow_ && !IsAtCeiling() && Room() >= std::min<size_t>(tcb_.group.receive_window / 2, doubled);
}

bool ReceiveWindow::SpendCredit(size_t size) {
  if (size > credit_ || IsAtCeiling()) return false;
  credit_ -= size;
  return true;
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
