#pragma once

#include <atomic>
#include <deque>

#include "host/packets/gso_batches.h"
#include "host/packets/packet_batch.h"
#include "host/system/claim.h"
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
  // For the loop. Add copies the packet, and Submit lets the other threads see all that were added.
  void Add(const OutgoingPacket& packet);
  void Submit();
  // As Add for each packet to those peers, but it keeps only a reference.
  void AddPart(const sctp::SharedPackets& packets, PeerQueueSet peers, const OutgoingPacket& blank);

  // For any thread. It makes one system call, unless there is nothing to send or another thread is at it.
  std::optional<SendOutcome> Serve(bool in_gso_batches, const std::function<bool(uint32_t opening)>& too_late);
  // If another thread has been in the middle of that for long, it finishes in real time. For the loop.
  void HurryClaimant();

  size_t backlog() const { return backlog_; }  // submitted
  bool is_being_served() const { return claim_.is_taken(); }
  uint64_t times_served() const { return served_; }

 private:
  struct Part {
    sctp::SharedPackets list;
    PeerQueueSet peers = 0;
    OutgoingPacket blank;
  };
  struct Batch {
    SpareBatches<OutgoingPacket>::Batch packets;  // For a part, the claimant makes these.
    std::optional<Part> part;
  };
  struct PeerQueue {
    std::deque<const OutgoingPacket*> packets;
    std::deque<uint64_t> batches;  // the number of each packet's
  };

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
  std::atomic<uint64_t> served_ = 0;
  Claim claim_;

  // The claimant's.
  alignas(kCacheLine) std::vector<Batch> arrived_;
  std::deque<Batch> batches_;  // that the peers' queues or the round point into
  uint64_t first_batch_ = 0;   // its number
  std::array<PeerQueue, kPeerQueues> peer_queues_;
  PeerQueueSet filled_ = 0;
  std::vector<const OutgoingPacket*> round_;
  size_t sent_of_round_ = 0;
};

}  // namespace hitless::host
