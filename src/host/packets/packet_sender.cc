#include "host/packets/packet_sender.h"

#include <fmt/format.h>

#include <cstring>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

constexpr Duration kSendingPerTurn = 1ms;
constexpr size_t kWorthHandingOver = 8;
constexpr size_t kMaxBacklog = 256 * 1024;

}  // namespace

void PacketSender::Queue(const OutgoingPacket& packet) {
  if (backlog() >= kMaxBacklog) return Note({.lost = 1, .error = ENOBUFS});
  unflushed_.Add(packet);
  ++queued_;
}

bool PacketSender::Flush() {
  // Only one of the pool and this thread has packets at any time, or they could overtake each other.
  const bool hand_over = unflushed_.size() >= kWorthHandingOver || (!unflushed_.empty() && pool_.backlog() > 0);
  if (hand_over && pool_.has_threads() && under_way_.empty()) pool_.Submit(unflushed_);
  if (under_way_.empty()) std::swap(under_way_, unflushed_);
  for (const Instant until = Now() + kSendingPerTurn; !under_way_.empty();) {
    Note(under_way_.SendSlice());
    if (Now() >= until) break;
  }
  return !under_way_.empty() || !unflushed_.empty();
}

void PacketSender::Note(const PacketList::Outcome& outcome) {
  if (outcome.lost == 0) return;
  lost_ += outcome.lost;
  log_.Write(Severity::kWarning, "packet_not_sent",
             fmt::format("The kernel refused a packet to a peer: {}.", std::strerror(outcome.error)));
}

}  // namespace hitless::host
