#include "host/packets/packet_sender.h"

#include <fmt/format.h>

#include <bit>
#include <cstring>

#include "host/kernel/lapse.h"

namespace hitless::host {
namespace {

constexpr size_t kMaxBacklog = 256 * 1024;

constexpr Duration kBusyWithin = 10ms;
constexpr size_t kMostWaiting = 12;

// Reading goes first: a packet that is not read is lost, whereas a backlog of output makes the engine bundle more.
constexpr Duration kPatienceOfSending = 300us;

}  // namespace

PacketSender::PacketSender(Pool& pool, EventLog& log, FenceClock fence_clock)
    : log_(log), fence_clock_(fence_clock), queues_(pool.threads()) {
  for (SendQueue& queue : queues_)
    jobs_.emplace_back(pool, kPatienceOfSending, [this, &queue] { return SendSome(queue); });
}

void PacketSender::Queue(const OutgoingPacket& packet) {
  const sctp::Datagram& datagram = packet.datagram;
  if (most_backlog_ >= kMaxBacklog) return Note({.lost = 1, .error = ENOBUFS});
  ++most_backlog_;
  ++queued_;
  const unsigned number = PeerQueueOf(datagram.route.remote);
  const PeerQueueSet bit = PeerQueueSet{1} << number;
  const bool may_wait = datagram.may_wait && wait_for_company_ > 0s;
  if (may_wait && !(hurried_ & bit) && peer_queues_[number].waiting.size() < kMostWaiting) {
    peer_queues_[number].waiting.push_back(packet);
    Append(peer_queues_[number].bytes, datagram.packet);
    with_waiting_ |= bit;
    return;
  }
  if (with_waiting_ & bit) StopWaiting(number);
  hurried_ |= bit;
  queues_[QueueOf(number)].Add(packet);
}

void PacketSender::QueueAll(const sctp::SharedPackets& packets, absl::FunctionRef<OutgoingPacket(unsigned)> blank_for) {
  const size_t count = packets->datagrams.size();
  if (most_backlog_ >= kMaxBacklog) return Note({.lost = count, .error = ENOBUFS});
  most_backlog_ += count;
  queued_ += count;
  while (with_waiting_ != 0) StopWaiting(std::countr_zero(with_waiting_));
  const unsigned queues = queue_count();
  for (unsigned queue = 0; queue < queues; ++queue) {
    PeerQueueSet its_peers = 0;
    for (unsigned number = queue; number < kPeerQueues; number += queues) its_peers |= PeerQueueSet{1} << number;
    queues_[queue].AddPart(packets, its_peers, blank_for(queue));
  }
}

void PacketSender::StopWaiting(unsigned number) {
  PeerQueue& peer_queue = peer_queues_[number];
  ByteView bytes = peer_queue.bytes;
  for (OutgoingPacket& packet : peer_queue.waiting) {
    ByteView& content = packet.datagram.packet;
    content = bytes.first(content.size());
    bytes = bytes.subspan(content.size());
    queues_[QueueOf(number)].Add(packet);
  }
  peer_queue.waiting.clear();
  peer_queue.bytes.clear();
  peer_queue.due = kNever;
  with_waiting_ &= ~(PeerQueueSet{1} << number);
}

Instant PacketSender::Flush(Instant now) {
  const Instant deadline = StopWaitsThatAreOver(now);
  for (unsigned number = 0; number < queue_count(); ++number) {
    if (queues_[number].Submit() && !IsLeaseInDoubt()) jobs_[number].Wake();
  }
  most_backlog_ = backlog();
  return deadline;
}

// A thread that is held up in its call may outlast the lease. A repeat costs a peer nothing, but DATA that the fence
// has dropped may wait for our timeout.
Instant PacketSender::SendSome(SendQueue& queue) {
  const Instant fence = fence_;
  if (IsLeaseInDoubt()) return kNever;
  Note(queue.Serve(
      in_gso_batches_, [this](uint32_t opening) { return IsLeaseLost() || opening != opening_; },
      [&] { return fence_clock_() >= fence && !IsLeaseLost(); }));
  return queue.backlog() > 0 ? kLongAgo : kNever;
}

// The count changes first, so that no packet of the last opening sees the new deadline.
void PacketSender::set_fence(Instant deadline) {
  if (IsLeaseLost() && fence_clock_() - kernel::kBriefLapse < deadline) ++opening_;
  fence_ = deadline;
}

// A loop that is a few milliseconds late lets its lease lapse, and the fence would drop what is being sent. That is no
// ordinary loss: usrsctp whose INIT ACK, or first HEARTBEAT ACK, went missing is slow at a failover long afterwards.
bool PacketSender::IsLeaseInDoubt() const {
  const Instant now = fence_clock_(), fence = fence_;
  return now + kernel::kLeaseMargin >= fence && now - kernel::kBriefLapse < fence;
}

// The kernel's fence would drop them, but a host need not have one.
bool PacketSender::IsLeaseLost() const { return fence_clock_() - kernel::kBriefLapse >= fence_.load(); }

Instant PacketSender::StopWaitsThatAreOver(Instant now) {
  for (; hurried_ != 0; hurried_ &= hurried_ - 1) peer_queues_[std::countr_zero(hurried_)].hurried_at = now;
  Instant deadline = kNever;
  for (PeerQueueSet left = with_waiting_; left != 0; left &= left - 1) {
    const auto number = static_cast<unsigned>(std::countr_zero(left));
    PeerQueue& peer_queue = peer_queues_[number];
    if (peer_queue.due == kNever)
      peer_queue.due = now - peer_queue.hurried_at < kBusyWithin ? now + wait_for_company_ : now;
    if (peer_queue.due <= now) StopWaiting(number);
    // Under load a turn comes before this, and none need be made for it.
    if (peer_queue.due != kNever) deadline = std::min(deadline, peer_queue.due + 1ms);
  }
  return deadline;
}

void PacketSender::Note(const SendOutcome& outcome) {
  if (outcome.lost > 0) {
    lost_ += outcome.lost;
    const std::string way =
        outcome.route ? fmt::format("from {} to {}", outcome.route->local.ToString(), outcome.route->remote.ToString())
                      : "to a peer";
    log_.Write(Severity::kWarning, "packet_not_sent",
               fmt::format("The kernel refused a packet {}: {}.", way, std::strerror(outcome.error)));
  }
  taken_ += outcome.taken;
}

}  // namespace hitless::host
