#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>

#include "host/packets/gso_batches.h"
#include "host/packets/packet_batch.h"
#include "sctp/types/packet_list.h"

namespace hitless::host {

using sctp::kPeerQueues;
using sctp::PeerQueueOf;
using PeerQueueSet = uint64_t;

// The packets for some of the peers, between the loop and the kernel. It has sockets of its own, and any one thread at
// a time may serve it.
//
// The loop only appends to a batch. Whoever serves the queue sorts the packets into a queue for each peer, and goes
// round those, so that each peer's packets leave together and in order, and a backlog for one peer holds up no other
// for long.
class SendQueue {
 public:
  // For the loop. Add copies the packet, and Submit lets the other threads see all that were added. It returns whether
  // any wait.
  void Add(const OutgoingPacket& packet);
  bool Submit();
  // As Add for each packet to those peers, but it keeps only a reference.
  void AddPart(const sctp::SharedPackets& packets, PeerQueueSet peers, const OutgoingPacket& blank);

  // For any one thread at a time. It makes one system call, unless there is nothing to send. If the fence
  // `may_have_dropped` those packets, they stay in the queue.
  SendOutcome Serve(
      bool in_gso_batches, const std::function<bool(uint32_t opening)>& too_late,
      absl::FunctionRef<bool()> may_have_dropped = [] { return false; });

  size_t backlog() const { return backlog_; }  // submitted

 private:
  struct Part {
    sctp::SharedPackets list;
    PeerQueueSet peers = 0;
    OutgoingPacket blank;
  };
  struct Batch {
    SpareBatches<OutgoingPacket>::Batch packets;  // For a part, Serve makes these.
    std::optional<Part> part;
  };
  struct PeerQueue {
    std::deque<const OutgoingPacket*> packets;
    std::deque<uint64_t> batches;  // the number of each packet's
  };

  uint32_t MarkSocketOf(const OutgoingPacket& packet);  // Returns the mark that the socket then has.
  void UnpackPart(Batch& batch);
  void SortByPeer();
  void PlanRound(bool in_gso_batches);
  void FreeSentBatches();

  // The loop's.
  std::vector<Batch> open_;
  size_t open_packets_ = 0;

  alignas(kCacheLine) Mutex mutex_;
  std::vector<Batch> submitted_;
  SpareBatches<OutgoingPacket> spares_;
  std::atomic<size_t> backlog_ = 0;

  // For whoever serves it.
  alignas(kCacheLine) std::vector<Batch> arrived_;
  std::deque<Batch> batches_;  // that the peers' queues or the round point into
  uint64_t first_batch_ = 0;   // its number
  std::array<PeerQueue, kPeerQueues> peer_queues_;
  PeerQueueSet filled_ = 0;
  std::vector<const OutgoingPacket*> round_;
  size_t sent_of_round_ = 0;
  absl::flat_hash_map<int, uint32_t> marks_of_sockets_;
};

}  // namespace hitless::host
