#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "node/packet_queue.h"
#include "sctp/context/work_pace.h"

namespace hitless::node {

// The packets that may end an association which holds much: an ABORT, a SHUTDOWN COMPLETE, and the cookie of a
// restart. They are taken at the engine's WorkPace, from each peer in turn. All other packets overtake them, as they
// might have in the network.
class CostlyPackets {
 public:
  // Of a packet and its repeats.
  struct Name {
    uint32_t tag = 0;
    uint8_t chunk_type = 0;
    const sctp::PeerAccount* peer = nullptr;  // It is only compared.

    friend bool operator==(const Name&, const Name&) = default;
    template <typename H>
    friend H AbslHashValue(H hash, const Name& name) {
      return H::combine(std::move(hash), name.tag, name.chunk_type, name.peer);
    }
  };

  // Nothing for a packet that is not costly.
  static std::optional<Name> NameOf(const sctp::Store& store, const sctp::Datagram& datagram);

  bool empty() const { return round_.empty(); }
  // Returns false if there is no room for it.
  bool Push(AwakeTime awake, const Name& name, const sctp::Datagram& datagram, sctp::Arrival arrival);
  PacketQueue::Entry Pop();

 private:
  struct Waiting {
    Name name;
    PacketQueue::Entry entry;
  };
  struct OfPeer {
    std::deque<Waiting> packets;
    size_t bytes = 0;
  };

  absl::flat_hash_map<const sctp::PeerAccount*, OfPeer> by_peer_;
  std::deque<const sctp::PeerAccount*> round_;
  absl::flat_hash_set<Name> names_;
  size_t bytes_ = 0;
};

}  // namespace hitless::node
