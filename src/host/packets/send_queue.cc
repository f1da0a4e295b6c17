#include "host/packets/send_queue.h"

#include <algorithm>
#include <bit>

#include "host/system/socket.h"

namespace hitless::host {
namespace {

// Enough that the busiest peer keeps up, though it is served only once in a round.
constexpr size_t kPacketsPerPeerInRound = 3 * kMaxPacketsAtOnce;

// Each has a socket of its own, and a system call ends where the socket changes. Order holds only between two
// addresses.
void GroupByOwnAddress(std::span<const OutgoingPacket*> packets) {
  while (!packets.empty()) {
    const auto is_from_first = [local = packets.front()->datagram.route.local](const OutgoingPacket* packet) {
      return packet->datagram.route.local == local;
    };
    const auto other = std::ranges::find_if_not(packets, is_from_first);
    packets = {std::stable_partition(other, packets.end(), is_from_first), packets.end()};
  }
}

}  // namespace

void SendQueue::Add(const OutgoingPacket& packet) {
  const ByteView content = packet.datagram.packet;
  if (open_.empty() || open_.back().part || !open_.back().packets->HasRoom(content.size()))
    open_.push_back({spares_.Take(content.size())});
  PacketBatch<OutgoingPacket>& batch = *open_.back().packets;
  batch.entries.emplace_back(packet).datagram.packet = batch.Keep(content);
  ++open_packets_;
}

void SendQueue::AddPart(const sctp::SharedPackets& packets, PeerQueueSet peers, const OutgoingPacket& blank) {
  size_t count = 0;
  for (PeerQueueSet left = peers; left != 0; left &= left - 1)
    count += packets->count_by_peer_queue[std::countr_zero(left)];
  if (count > 0) open_.push_back({.part = Part{packets, peers, blank}});
  open_packets_ += count;
}

bool SendQueue::Submit() {
  if (open_.empty()) return backlog_ > 0;
  const std::lock_guard lock(mutex_);
  std::move(open_.begin(), open_.end(), std::back_inserter(submitted_));
  open_.clear();
  backlog_ += std::exchange(open_packets_, 0);
  return true;
}

SendOutcome SendQueue::Serve(bool in_gso_batches, const std::function<bool(uint32_t opening)>& too_late,
                             absl::FunctionRef<bool()> may_have_dropped) {
  if (backlog_ == 0) return {};
  if (round_.empty()) {
    SortByPeer();
    PlanRound(in_gso_batches);
  }
  const std::span unsent = std::span(round_).subspan(sent_of_round_);
  const OutgoingPacket& first = *unsent.front();
  const SendOutcome outcome = SendSome(
      unsent, in_gso_batches, [&] { return too_late(first.opening); }, MarkSocketOf(first));
  if (may_have_dropped()) return {};
  if ((sent_of_round_ += outcome.taken) == round_.size()) {
    round_.clear();
    sent_of_round_ = 0;
    FreeSentBatches();
  }
  backlog_ -= outcome.taken;
  return outcome;
}

// A mark in each message costs the kernel a copy and a check of our privilege. To set one also makes a connected socket
// forget its route, which the kernel would check after each packet and never use.
uint32_t SendQueue::MarkSocketOf(const OutgoingPacket& packet) {
  if (!packet.owns_socket) return 0;
  uint32_t& mark = marks_of_sockets_[packet.socket];
  if (mark != packet.mark && SetOption(packet.socket, SOL_SOCKET, SO_MARK, static_cast<int>(packet.mark)))
    mark = packet.mark;
  return mark;
}

void SendQueue::UnpackPart(Batch& batch) {
  const sctp::PacketList& list = *batch.part->list;
  const auto for_each_of_ours = [&](auto&& visit) {
    for (size_t index = 0; index < list.datagrams.size(); ++index) {
      if (batch.part->peers >> list.peer_queues[index] & 1) visit(list.datagrams[index]);
    }
  };
  for_each_of_ours([](const sctp::Datagram& datagram) { PrefetchLine(&datagram); });
  batch.packets = spares_.Take(0);
  for_each_of_ours(
      [&](const sctp::Datagram& each) { batch.packets->entries.emplace_back(batch.part->blank).datagram = each; });
}

void SendQueue::SortByPeer() {
  {
    const std::lock_guard lock(mutex_);
    arrived_.swap(submitted_);
  }
  for (Batch& batch : arrived_) {
    if (batch.part) UnpackPart(batch);
    for (const OutgoingPacket& packet : batch.packets->entries) {
      const unsigned number = PeerQueueOf(packet.datagram.route.remote);
      peer_queues_[number].packets.push_back(&packet);
      peer_queues_[number].batches.push_back(first_batch_ + batches_.size());
      filled_ |= PeerQueueSet{1} << number;
    }
    batches_.push_back(std::move(batch));
  }
  arrived_.clear();
}

void SendQueue::PlanRound(bool in_gso_batches) {
  for (PeerQueueSet left = filled_; left != 0; left &= left - 1) {
    const int number = std::countr_zero(left);
    PeerQueue& queue = peer_queues_[number];
    const size_t count = std::min(queue.packets.size(), kPacketsPerPeerInRound);
    round_.insert(round_.end(), queue.packets.begin(), queue.packets.begin() + count);
    queue.packets.erase(queue.packets.begin(), queue.packets.begin() + count);
    queue.batches.erase(queue.batches.begin(), queue.batches.begin() + count);
    if (queue.packets.empty()) filled_ &= ~(PeerQueueSet{1} << number);

    for (std::span unsorted = std::span(round_).last(count); in_gso_batches && !unsorted.empty();) {
      const std::span some = unsorted.first(std::min(unsorted.size(), kMaxPacketsAtOnce));
      SortForGsoBatches(some);
      unsorted = unsorted.subspan(some.size());
    }
  }
  if (in_gso_batches) GroupByOwnAddress(round_);
}

// Between rounds only the peers' queues point into the batches, and each one's first packet is its oldest.
void SendQueue::FreeSentBatches() {
  uint64_t first_needed = first_batch_ + batches_.size();
  for (PeerQueueSet left = filled_; left != 0; left &= left - 1) {
    first_needed = std::min(first_needed, peer_queues_[std::countr_zero(left)].batches.front());
  }
  for (; first_batch_ < first_needed; ++first_batch_, batches_.pop_front())
    spares_.Give(std::move(batches_.front().packets));
}

}  // namespace hitless::host
