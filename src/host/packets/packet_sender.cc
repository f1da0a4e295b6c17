#include "host/packets/packet_sender.h"

#include <fmt/format.h>

#include <bit>
#include <cstring>

#include "host/system/clock.h"

namespace hitless::host {
namespace {

constexpr Duration kSendingPerTurn = 1ms;
constexpr unsigned kLanesWorthHandingOver = 4;
constexpr size_t kPacketsWorthHandingOver = 32;
constexpr size_t kMaxBacklog = 256 * 1024;

// A peer measures the round trip by our SACKs, and after a failure it resends only what is older than that.
constexpr Duration kLongestWait = 4ms;
constexpr Duration kBusyWithin = 10ms;
constexpr size_t kMostWaiting = 12;

}  // namespace

void PacketSender::Queue(const OutgoingPacket& packet, bool may_wait) {
  if (backlog() >= kMaxBacklog) return Note({.lost = 1, .error = ENOBUFS});
  const unsigned number = LaneOf(packet.envelope.destination.address());
  PacketList& packets = lanes_[number].packets;
  packets.Add(packet);
  ++queued_;
  ++unsubmitted_;
  filled_ |= LaneSet{1} << number;
  if (!may_wait || packets.size() >= kMostWaiting) hurried_ |= LaneSet{1} << number;
}

Instant PacketSender::Flush(Instant now) {
  WeighLoad(now);
  const Instant deadline = SubmitWhatIsDue(now);
  const bool few =
      pool_.lanes_unserved() < kLanesWorthHandingOver && pool_.backlog() < kPacketsWorthHandingOver && pool_.asleep();
  if (few || !pool_.has_threads()) {
    for (const Instant until = Now() + kSendingPerTurn; pool_.ServeOne();) {
      if (Now() >= until) return now;
    }
  } else {
    pool_.WakeOneIfNeeded();
  }
  return deadline;
}

// Trains save nothing at the rated load, and they puzzle whoever watches with tcpdump. They are for twice that and
// more.
void PacketSender::WeighLoad(Instant now) {
  constexpr Duration kPeriod = 150ms;
  constexpr uint64_t kHeavy = 15'000;
  const bool heavy = queued_ - queued_by_then_ >= kHeavy;
  if (!heavy && now < weighed_since_ + kPeriod) return;
  pool_.set_in_trains(heavy);
  weighed_since_ = now;
  queued_by_then_ = queued_;
}

Instant PacketSender::SubmitWhatIsDue(Instant now) {
  Instant deadline = kNever;
  for (LaneSet left = filled_; left != 0; left &= left - 1) {
    const auto number = static_cast<unsigned>(std::countr_zero(left));
    Lane& lane = lanes_[number];
    const bool hurried = (hurried_ >> number & 1) != 0;
    if (hurried) lane.hurried_at = now;
    if (lane.due == kNever) lane.due = now - lane.hurried_at < kBusyWithin ? now + kLongestWait : now;
    if (hurried || lane.due <= now) {
      unsubmitted_ -= lane.packets.size();
      pool_.Submit(number, lane.packets);
      filled_ &= ~(LaneSet{1} << number);
      lane.due = kNever;
    }
    // Under load a turn comes before this, and none need be made for it.
    if (lane.due != kNever) deadline = std::min(deadline, lane.due + 1ms);
  }
  hurried_ = 0;
  return deadline;
}

void PacketSender::Note(const SendOutcome& outcome) {
  if (outcome.lost == 0) return;
  // With two networks that is how we learn which of our addresses reach a peer. A path that worked is reported as down.
  if (outcome.error == ENETUNREACH) return;
  lost_ += outcome.lost;
  log_.Write(Severity::kWarning, "packet_not_sent",
             fmt::format("The kernel refused a packet to a peer: {}.", std::strerror(outcome.error)));
}

}  // namespace hitless::host
