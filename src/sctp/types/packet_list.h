#pragma once

#include <numeric>

#include "base/shared_bytes.h"
#include "sctp/containers/prefetch.h"
#include "sctp/types/datagram.h"

namespace hitless::sctp {

// A host keeps each peer's packets in order, in one of so many queues.
inline constexpr unsigned kPeerQueues = 64;

// Neighbouring addresses never share one.
inline unsigned PeerQueueOf(const IpAddress& peer) {
  return std::accumulate(peer.octets.begin(), peer.octets.end(), 0U) % kPeerQueues;
}

// Packets that go from a shard's thread through the gate to the sending threads, by reference, so that the loop reads
// none of them. They are all from one address and over one transport, and none needs fragments or is perishable.
struct PacketList {
  // Its bytes must lie in `bytes` by the time that the list is passed on.
  void Add(const Datagram& datagram) {
    const unsigned peer_queue = PeerQueueOf(datagram.route.remote);
    PushForOtherThread(datagrams, datagram);
    peer_queues.push_back(static_cast<uint8_t>(peer_queue));
    ++count_by_peer_queue[peer_queue];
    size += sizeof datagram + datagram.packet.size();
  }

  // `room` must become `bytes`, or a part of that.
  void AddCopy(Datagram datagram, SharedBytes& room) {
    uint8_t* const copy = Extend(room, datagram.packet.size());
    std::memcpy(copy, datagram.packet.data(), datagram.packet.size());
    datagram.packet = {copy, datagram.packet.size()};
    Add(datagram);
  }
  void Reserve(size_t packets) {
    datagrams.reserve(packets);
    peer_queues.reserve(packets);
  }

  IpAddress local;
  Transport transport = Transport::kUdp;
  bool is_untried = false;  // These two are as in each of them.
  bool may_wait = false;
  std::vector<Datagram> datagrams;
  std::vector<uint8_t> peer_queues;  // of each, so that a sending thread reads only its own
  std::array<uint32_t, kPeerQueues> count_by_peer_queue{};
  size_t size = 0;  // in memory
  SharedBytes bytes;
};
using SharedPackets = std::shared_ptr<const PacketList>;

// For one that another core has written.
inline void PrefetchPacket(const Datagram& datagram) {
  const ByteView bytes = datagram.packet;
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) PrefetchLine(&bytes[at]);
  if (!bytes.empty()) PrefetchLine(&bytes.back());
}

}  // namespace hitless::sctp
