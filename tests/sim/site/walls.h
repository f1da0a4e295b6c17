#pragma once

#include <map>
#include <set>

#include "peer/packet.h"
#include "peer/paths.h"

namespace hitless::sim {

// What a peer's Wall knows: which of the gateway's addresses the peer has written to.
class PeersWall {
 public:
  bool LetsOut(Wall wall, const IpAddress& to, const Packet& packet) {
    if (wall == Wall::kOnlyDialled && packet.Has(ChunkType::kInit)) written_to_ = {to};
    if (wall != Wall::kOnlyDialled) written_to_.insert(to);
    return written_to_.contains(to);
  }
  bool LetsIn(Wall wall, const IpAddress& from) const { return wall == Wall::kNone || written_to_.contains(from); }

 private:
  std::set<IpAddress> written_to_;
};

// A gateway machine's firewall, which drops what Linux's connection tracking calls invalid. Only a handshake or a
// heartbeat opens a connection. One of our own heartbeats must also be answered first.
class ConnectionTracking {
 public:
  void OnSent(const IpAddress& local, uint16_t peer_port, const Packet& packet) {
    if (packet.Has(ChunkType::kInit)) connections_[{local, peer_port}] = State::kOpen;
    if (packet.Has(ChunkType::kHeartbeat)) connections_.try_emplace({local, peer_port}, State::kAsked);
  }
  bool LetsIn(const IpAddress& local, uint16_t peer_port, const Packet& packet) {
    const auto found = connections_.find({local, peer_port});
    const bool answers = found != connections_.end() && packet.Has(ChunkType::kHeartbeatAck);
    if (answers || packet.Has(ChunkType::kInit) || packet.Has(ChunkType::kHeartbeat)) {
      connections_[{local, peer_port}] = State::kOpen;
      return true;
    }
    return found != connections_.end() && found->second == State::kOpen;
  }

 private:
  enum class State : uint8_t { kAsked, kOpen };

  std::map<std::pair<IpAddress, uint16_t>, State> connections_;
};

}  // namespace hitless::sim
